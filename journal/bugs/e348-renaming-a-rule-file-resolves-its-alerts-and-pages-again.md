# E348: renaming a rule file resolves its firing alerts, and then pages for them again

Area: Rules and the pager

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

## The fix

A rule with the same name, labels and expression in another place is the *heir* of one that has gone.

- The heir's first window takes its alerts' starts from the `ALERTS_FOR_STATE` of the old place's last window, so pending alerts keep theirs too. It waits up to 30 s for that window to be written.
- The old pages are not resolved until the heir has had a window. Its page then takes them over, as a twin's does. The catalog keeps the old revision until then.
- A rule that is taken out of a group that stays has its resolutions kept for a second, in case the same command puts it into another.

A rule that was gone for longer than its two intervals and the lateness begins anew.

## What was tried

In 490ac521 the heir's page began when the alert had first fired. `TestARuleThatKeepsMovingLeavesItsAlertAsItIsAtEveryAlertmanager` then had old spells paging 700 s after its last fault, and the fix was taken out with the cause unknown.
The cause: a page that has waited for its Alertmanager is shown for as long as it has fired, so each move repeated the whole spell.

Starting the page with the heir's first window passed that test. But in one partition the page then queued behind the old one, which it did not overlap, and the alert was resolved after all. Starting it just early enough to overlap added 25 to 95 s to each move, and failed that test again.
So the page starts with the first window, and has a time of its own from which it takes over. That field needs cluster version 12. Until then a move within one partition still resolves.

## The tests

`TestAnAlertLastsThroughAMoveOfItsRule` and `TestAPendingAlertKeepsItsStartThroughAMoveOfItsRule`.
