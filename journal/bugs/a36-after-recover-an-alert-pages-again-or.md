# A36: after `recover` an alert pages again, or is never resolved

Area: Rules and the pager

Harm: False pages

**This bug is open.**

## Known issue

After `recover`, an alert ends and pages again, or restarts its `for`. One that fired at `--reset` is never resolved.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: The resolution is fixable.

## What has been tried

The replay after a reset resolves an alert whose points are left. If they are all lost too, nothing in the partition names the alert, and it fires until it lapses: for six hours at an outside Alertmanager, and up to seven days at a pager.

Its destination still has it, so this half can be fixed. It is not built. A pager would have to end the spells of a partition that was reset, once that has caught up without reopening them. An outside Alertmanager does not say which program or partition sent an alert.

## Two histories

These are for the other half. An alert with `for: 5m` fires, a recovery loses ten minutes of its points, and the next points are in breach.

1. The breach went on throughout. The alert must not end or page again.
2. The breach ended in those minutes, and a new one began. It must page again, after its `for`.

The points that tell them apart are the ones that were lost.

## The marked test

`TestAnAlertWhosePointsAreLostInAResetIsResolved`, in `internal/ruler`.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed only where the alert's own points are lost. It covers neither the alert that is never resolved (as the page says) nor a loss of only the rule's state, where surviving points tell the histories apart.
