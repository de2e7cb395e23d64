# L55: after `recover`, answers called themselves complete without the lost points

Area: Joining, replacing and recovering

It was listed as the exception X22.

## How it showed

One node of three was down for eight seconds, in which a host went on writing. The other two were then lost. After `recover --accept-loss` an answer lacked those points and called itself complete, and a "no data" alert fired for the host, which had never missed a point.

## The cause

Nothing recorded that a partition had been recovered. Its log went on as if nothing had been written while the kept replica was away.

## The fix

`recover` appends an entry to each partition that it revives or resets. The partition keeps its time, also in its snapshots, and a scan's reply reports it.

**Answers** are marked if they reach back to the recovery, however long before it they end: a backfill that was acknowledged without the kept replica may have had any timestamp, up to ten minutes ahead. The mark ends with the retention, or when the operator sets `loss_accepted_until`.
That is a tenant setting, so it needs no new route or call, and a node with an old catalog errs towards the mark.

**Rules** are not told, since a marked answer would stop all of a tenant's rules until the operator acts. So they still page for the lost points, which is [L56](l56-rules-page-for-lost-points.md).

## The tests

`TestAnAnswerThatARecoveryLeftShortSaysSo`, a slow test in `test/cluster`, is the first case, which failed before the fix. It also moves the mark to new replicas, and accepts the loss. `TestAPartitionThatWasResetMarksItsAnswers` is beside it.
`recovery_test.go` in `query` has the bounds of the mark. The older tests of recoveries [accept the loss](../changed-fault-tests.md#accepting-the-loss-after-a-recovery) first.

## What it cost

Cluster version 5, for a kind of entry, a field of the snapshot, one of a scan's reply and a setting. Before that is finalized the bug is as it was.
A recovery has one more step. Until it is taken, all history of the tenants concerned is marked, even if nothing was lost, and remote reads of it fail. Answers that reach back to a recovery are never cached.
A node that `recover` only tells [to stop waiting](../../docs/runbook.md) for a silent one revives no partition, and marks nothing.

## What failed first

The half of the fix that was for rules. See [L56](l56-rules-page-for-lost-points.md).

## How it was attacked

A second reader took the mark out, and the two slow tests failed. With it, every test of a recovery or a reset in `test/cluster` passed under the race detector, and so did the stories `recover-behind`, `recover-stale`, `recover-choice` and `recover-reset`.

On one node with a partition reset, instant and range queries, subqueries, `@`, series, labels and their values, and the cardinality were all marked. They still were after a resharding and a restart, and no longer once the command that `recover` prints had been run.
The resharding and a backup were not held up. Rules are the only other callers of the engine, and are exempt: in the slow tests they record and fire while the marks stand. Nothing is left of the half that was undone.

It found four things.

- A backup left the mark behind, which is [L75](l75-a-backup-drops-the-mark.md).
- `recover-reset` no longer checked what a restore fills in, which is [C16](c16-a-story-that-read-only-marked-answers.md).
- No test failed without the guard of the cache. `TestARefreshedPanelStaysMarkedForARecovery` now does.
- `tidemark export` is a remote read, so it keeps trying until the loss is accepted, or for 30 minutes. Its error names the setting. The guide now says so, and that a tenant's own value hides that of `_default`.
