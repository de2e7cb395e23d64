# L56: rules page for points that a recovery has lost

Area: Joining, replacing and recovering

**Fixed in cluster version 9, for short ranges.** An absence that is over once its group has caught up is [listed in one report](../one-report-after-a-recovery.md). A range of over a minute still paged for lost points, which was [L374](l374-a-long-range-over-lost-points.md). The argument below allows only a page or silence, and overlooks that.

## How it showed

In the first case of [L55](l55-a-recovery-leaves-short-answers.md), a "no data" alert fired for a host that had never missed a point.

## The cause

Rules go by the points that are there, and are not told of a recovery.

## What was tried

Commit f460ee20 had each partition keep the span from its least watermark to the recovery. Rules treated that as a trouble whose points never come: the nodes listed the series with a gap in it, as for an early pass, and the alerts that those could change
neither fired nor resolved until their range and two minutes had passed the gap. Rules with `absent` or `unless` were withheld for the whole span. It passed the first case, and its own tests.

The second checker's story `recover`, with seed 55, then failed with 42 missed pages. Some were due a minute before the loss, and some 45 s after the recovery. By reading, a host that really stops for a while in the span looks just like lost points,
and the faults before the loss had kept the watermark, and so the span's start, far back. With that half undone, the same story and seed held every promise.

## The narrower attempt

Commit 3044f08d is the first fix again, narrowed in four ways.

- The span begins at the kept replica's last tick, less the tenant's lateness.
- A rule that compares single points with a number is never withheld, since each breach was measured.
- Rules with `absent` or `unless` are withheld only for the series that have a gap.
- A range is in doubt only while it covers the gap, without the two minutes more.

It passed the first case, and a breach soon after lost points now paged. The story `recover` was then run once for each of three seeds, on a crowded machine.

| Seed | With the attempt | Without it |
|---|---|---|
| 55 | Every promise held | Not run again |
| 56 | 6 missed pages, and 4 with a wrong start, which count as false | No missed or false page |
| 57 | 4 missed pages, and 2 resolutions at a wrong time | Every promise held |

Seed 55 seems to have passed by luck: in its record, no host's absence begins between the loss and the recovery. With the other two, hosts that had really stopped were not paged for.
`TestARealAbsenceBeforeARecoveryPages`, in that commit, shows it without chance. A host stops for ten minutes while the cluster stands still for thirty, and loses no point. Its page never comes, though it does when rules are not told of the span.
So the attempt was undone. It had not been put behind a cluster version, and the simulations were not run on it.

Two of these runs also lacked a partition for a while, in marked answers. With the attempt and seed 57 that was just after a node had logged a stalled disk. Without it and with seed 56, it began when a node was killed 2 s after the third had joined,
and lasted until 8 s after that node was back. Some writes got 503 then. That one is [L84](l84-a-late-handover-is-repeated.md).

A second reader ran seeds 56 and 57 again without the attempt, and with the nodes' folders in memory. The earlier run of seed 56 without it had met other faults than the run with it, since the clock decides how many come before the recovery.
This time both seeds met the same faults in the same order as with the attempt, and every promise held. So the missed pages, the wrong starts and the wrong resolutions in the table came only with the attempt.
The answers that lacked partition 10, with seed 57, did not come again either. That run's folder is gone, so their cause is not proved. A stalled disk fits them, and they were marked or refused.

## Why no fix keeps both promises

Take a host whose points the lost nodes acknowledged without the survivor, and one that really stopped for the same time. The survivor's disk is the same, and so is all that either host sends later. The first must not be paged for, and the second must.
No rule can tell them apart, so each fix trades false pages for pages that never come.

The remaining idea, to leave out a replica that was up until the others were lost, was not built. A survivor that was cut off while the others went on has seen the same silence as one whose peers have died.
We keep the false pages. They come just after an operator has run `recover`, who can silence them beforehand. A missed page would go unnoticed.

## The tests

`TestPointsThatARecoveryLostAreNotTakenForAnAbsence`, a slow test in `test/cluster`, showed it, and now finds both alerts listed.

## How it was attacked

The report has not been attacked. A second reader ran seeds 56 and 57 again without the attempt, as told above. Nobody else has checked the argument that no fix is possible.
