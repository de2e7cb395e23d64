# A36: after `recover` an alert pages again, or is never resolved

Area: Rules and the pager

Harm: False pages

Cause: Old disks and recoveries

**This bug is open.**

## Known issue

After `recover`, an alert ends and pages again, or restarts its `for`. At an outside Alertmanager, one whose samples were all lost in a `--reset` is not resolved, and lapses after six hours. A pager whose own partition is reset forgets its alerts, and may never resolve them.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: The resolution is fixable.

## What has been tried

The replay after a reset resolves an alert whose points are left. If they are all lost too, nothing in the partition names the alert, and it fires until it lapses: for six hours at an outside Alertmanager. At a pager that was up to seven days.

Its destination still has it, so this half can be fixed. That is built for a pager. An outside Alertmanager does not say which program or partition sent an alert. An annotation could say so, and a recovered
leader could list the alerts that have it. That is not built, and is no case of two histories.

## The fix for a pager

The invariant: a pager resolves an alert by itself only if each spell that keeps it firing began before a recovery of its partition, that partition no longer has the page, and no rule of that name there may yet reopen it.

Once a minute, a pager asks each partition from which it has a firing alert. One that was not recovered since answers with nothing. A rule may yet reopen an alert until it has been evaluated for 90 s beyond the recovery,
while it fails, while it has an alert that has been pending since then, and while the pager has yet to take one of its pages. So a breach that goes on is neither resolved nor paged again at a pager, even with a `for`.

Two other ways were weighed. The pager could end an alert that is no longer repeated, but repeats are not logged, and an outage would resolve everything.
The recovered leader could send a list of all that it has, but that needs a new kind of entry, and the leader does not know which tenants it has lost.

`TestAPagerEndsOnlyTheSpellsThatAResetPartitionDoesNotReopen` in `internal/ruler` plays six histories, each with late senders, failing queries, a failing log and a pager that is down.
One run with a real node reset one of two partitions. Of the 16 alerts of the tenant that kept its pager, 5 were resolved after 70 s and all after 140 s, and none paged again. It had no control without the fix.
A pager whose own partition is reset forgets its alerts, and so resolves only those that their rules tell it of again. The three other tenants of that run heard 2 or 3 resolutions each in those 140 s, which fits that.
A rule that fails for good keeps its old alerts firing until they lapse, as it would have without the recovery.

## Two histories

These are for the other half. An alert with `for: 5m` fires, a recovery loses ten minutes of its points, and the next points are in breach.

1. The breach went on throughout. The alert must not end or page again.
2. The breach ended in those minutes, and a new one began. It must page again, after its `for`.

The points that tell them apart are the ones that were lost.

## The marked test

`TestAnAlertWhosePointsAreLostInAResetIsResolved`, in `internal/ruler`, which has an outside Alertmanager.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed only where the alert's own points are lost. It covers neither the alert that is never resolved (as the page says) nor a loss of only the rule's state, where surviving points tell the histories apart.
