# What is paged after a recovery?

Date: 2027-01-08. Status: current, but the doubt of two windows, and a report without its team's labels, [have been replaced](pages-that-read-a-hole.md).

**Problem.** `tidemark recover` may lose points, and with `--reset` also the record of what has paged. Rules then page for absences that never were ([L56](bugs/l56-rules-page-for-lost-points.md)), and repeat every page since their last edit ([W91](bugs/w91-a-reset-partition-repeats-old-pages.md)).
Both pages prove that such a spell cannot be told from a true and new one. But both proofs allow only two answers, a page or silence.

**Invariant.** Each spell that a run without the recovery would page is paged, or is listed in a `TidemarkRecovered`. No rule's alert is left firing.

| Option | Result |
|---|---|
| Withhold the alerts over the lost time | Built twice before. It missed 42 pages in one run, and the narrower one 6 and 4. |
| Note in the catalog how far each partition has paged | Built before. It lost a page in four ways. |
| Send the report as Tidemark's other notices are sent | Not built. Those follow from what a node knows now, so a restart could lose the list. |
| **Hold the pages in the outbox, and make the report a page** | The report is committed in the entry that takes the pages out, and is delivered by the same code. |

A lane learns of a recovery from the answer that might show its hole, and logs that in the same entry as its result. So no page can slip out first, and a healthy cluster logs and asks nothing more.

## What we guessed wrong

- **That only a spell which began before the recovery is in doubt.** On real nodes `count_over_time(pulse[3s]) < 3` paged. It began as the first new points came into its range.
- **That the doubt should then last for the group's longest range,** up to a minute. The story `recover`, with seed 56, missed 15 pages that way, some of which began 40 s after the cluster was whole again. It now lasts for two windows. Seeds 56 and 57 then held every promise.
- **That a listed spell needs no word.** Alertmanager may have it firing from before the loss, for six hours more. So the last spell of each alert is sent as resolved.
  At first that waited for the group's windows, and an older test showed that it then never came during a hold. An early pass now suffices.
- **That there can be one report.** A tenant's groups live on several partitions, and Alertmanager keeps only the last annotations of a label set. So each partition reports by itself, with a label of its own. They come together, and the usual routes make one notification of them.

## What it costs

[A later design](pages-that-read-a-hole.md) gave the report its team's labels, and holds long ranges too.

A true breach during the outage reaches the team as a line of a critical report, and not by its own route. One that still fires is paged up to 90 s of windows after the recovery, or eleven minutes if its group cannot get that far.
A range of over a minute can still page for lost points, with an annotation that says so only if it began in time. A report that a second reset forgets fires until it lapses.
Until an upgrade is finalized, pages go out as before.

## The tests

`TestAResetAmidFaultsLosesNoPage` is the oracle. The simulated Alertmanager reads the reports, and its pages and lists together must equal the pages of a run without faults.
`TestPointsThatARecoveryLostAreNotTakenForAnAbsence` uses real nodes.

## What is left

These are the author's doubts. They come from reasoning, unless a run is named.

- A report is critical even if all that it lists is silenced or of low severity. It has no team's labels, and resolves after a turn. The UI does not show that a page is held.
- An alert that fired at a reset is never resolved if its points are all lost, or its replay ends over 24 hours before the recovery.
- A start from old disks and a restored loss hold pages too. Neither was run.
- The oracle accepts a page or a listing, so only single tests forbid a repeat. It has no side lanes, moves or pagers. Notices and excused gaps were not tried beside held pages.
