# E348: renaming a rule file resolves its firing alerts, and then pages for them again

Area: Rules and the pager

Harm: False pages

Cause: Delivery of pages

**This bug is open.**

## Known issue

Renaming a rule file resolves its firing alerts, and then pages for them again.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** plain use: `apply --prune` after a file or group is renamed, or a rule moves
- **Promise:** "A group that has only moved to another file counts as there" and "New groups go in before old ones go out" (docs/as-code.md). A resolution "has the true time" (PROMISES.md, R10).
- **Shown:** 3 of 3 runs. The control, which edits the file in place, passed 1 of 1.

A disk is full throughout. `misc.yml` becomes `disks.yml`, with the same text. The receiver is told "resolved" at once, and "firing" again a lateness, up to an interval and the `for` later. So an incident closes, and a new one opens.

Beside Prometheus, in one run each, these did the same, with gaps of 15 to 30 s. Prometheus sent nothing in any of them:

- a renamed file, or a renamed group, also without `for`;
- a rule that moved to another group of its file;
- the deletion of an earlier rule with the same name and labels.

The script has a `group_interval` of 2 s. With 5 minutes, a flush meets the gap less often, but always if `for` is as long. Prometheus leaves the alert standing for about four minutes, so a long `for` flaps there too.

## The cause

State is kept by group. `apply` sends a creation and a deletion, though `stockOfRules` (internal/cli/apply_prune.go) sees the move. The deletion resolves at once (R7), before the successor's first window, so internal/notify/namesake.go finds no namesake. Sure of the steps.

## The same mistake elsewhere

Hand a rule's state to an equal rule that appears in the same tenant. Among namesakes in one group, match by expression before position.

## A fix that was undone

In 490ac521, an equal rule's first window took its alerts' starts from the old place's `ALERTS_FOR_STATE`, and the old pages were not resolved until the heir had had a window. That passed the outside test.
But `TestARuleThatKeepsMovingLeavesItsAlertAsItIsAtEveryAlertmanager` then still had old spells paging and resolving 700 s after its last fault. The cause was not found, so the fix was taken out.

## The test

`TestAnAlertLastsThroughAMoveOfItsRule` is an expected failure.
