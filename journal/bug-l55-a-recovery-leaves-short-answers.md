# L55: after `recover`, answers called themselves complete without the lost points

It was listed as the exception X22.

## How it showed

One node of three was down for eight seconds, in which a host went on writing. The other two were then lost. After `recover --accept-loss` an answer lacked those points and called itself complete, and a "no data" alert fired for the host, which had never missed a point.

## The cause

Nothing recorded that a partition had been recovered. Its log went on as if nothing had been written while the kept replica was away.

## The fix

`recover` appends an entry to each partition that it revives or resets. The partition keeps the span from its least watermark to the recovery, also in its snapshots, and a scan's reply reports it.

**Answers** are marked if they reach back to the recovery, and not only if they touch the span: a backfill that was acknowledged in the span may have had any timestamp, up to ten minutes ahead. The mark ends with the retention, or when the operator sets `loss_accepted_until`.
That is a tenant setting, so it needs no new route or call, and a node with an old catalog errs towards the mark.

**Rules** do not wait, and accepting the loss changes nothing for them. To a rule the span is a trouble whose points never come. So it uses what early passes use: the nodes list the series with a gap in the span, and the rule's analysis says which outputs those could change.
Only these alerts are withheld, until the rule's range and two minutes have passed the gap. A recording rule that is in doubt gets the same gap as one that [needs a lost block](bug-w32-the-hole-of-a-lost-block-pages.md).

Two simpler ways were not built. A lost block makes its windows wait for the operator, which here would stop every rule of a tenant. And to pass over the whole span would lose each page of the outage, which may be hours, though the senders have kept all its points.

## The tests

`TestPointsThatARecoveryLostAreNotTakenForAnAbsence`, a slow test in `test/cluster`, is the first case, and failed on both counts before the fix. It also moves the mark to new replicas, and accepts the loss. `TestAPartitionThatWasResetMarksItsAnswers` is beside it.
`recovery_test.go` in `query` has the bounds of the mark, and that in `ruler` has the kinds of rule, early passes, and the pages that must still come. The older tests of recoveries [accept the loss](changed-fault-tests.md#accepting-the-loss-after-a-recovery) first.

## What it cost

Cluster version 5, for a kind of entry, two fields of the snapshot, one of a scan's reply and a setting. Before that is finalized the bug is as it was.
A recovery has one more step. Until it is taken, all history of the tenants concerned is marked, even if nothing was lost, and remote reads of it fail. Such answers are never cached.
A "no data" page for a host that really died in the span comes two minutes and its range after the recovery. Rules read the span again to look for gaps: about 16 times during a backlog if they find some, and in each window if they read recorded series. That was not measured.

What is left is [L56](bug-l56-a-breach-beside-lost-points.md), which this fix brought, and [L57](bug-l57-a-long-range-sees-lost-points.md). A node that `recover` only tells [to stop waiting](../docs/runbook.md) for a silent one revives no partition, and marks nothing.

## What failed first

A series was in doubt from its first gap until the recovery, so one lost minute kept a breach from paging a quarter of an hour later. Gaps that a rule has left behind are now forgotten.
Then a reader of a recorded total paged 40 s late, because it remembered as a gap what its recorder had yet to write.
On real nodes an alert still fired, because the ruler cut the span off at the partition's clock, which had not moved yet.

## How it was attacked

No second reader has attacked it yet.
