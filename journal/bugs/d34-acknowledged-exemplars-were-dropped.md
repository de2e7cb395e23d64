# D34: an acknowledged request lost the exemplars that were not stored within a second

Area: Storage, backups and imports

## How it showed

It was documented, as [exception X27](../exceptions-for-the-rest.md#x27-what-an-acknowledged-request-can-lose). We played it on real processes: with two nodes of three killed, a request with one exemplar got 204, and when they were back a complete answer lacked it. A healthy node also kept only 961 of one request's 2,500 exemplars, though the tenant had room for all.

The brief does not name exemplars. But it says that a write is never acknowledged and then dropped under overload, and allows carrying on without data only if that can be recomputed. No sender repeats an exemplar, and only remote write 2.0 was told.

## The cause

It was [a choice](../other-formats.md), so that no alert would wait for the sake of a trace's ID. The exemplars got one attempt of a second, and one log entry of 1 MiB.

## The fix

The intake tries for as long as it would for points, and then answers 503. The retry stores neither a point nor an exemplar twice. A request's exemplars go into as many entries as they need, up to the tenant's `exemplar_bytes`.

A sender may now hang up during that wait, and then delete the series. So the intake looks whether it is still there before it sends or confirms a call, as it does for points since [Z19](z19-abandoned-write.md).

## The tests

`TestAnExemplarThatIsSentWhileItsPartitionIsDownIsNotLost` and `TestAllTheExemplarsOfALargeRequestAreKeptIfTheTenantHasRoom` in `test/cluster` are the two cases, and failed with a program that lacked the fix. `TestARequestIsRefusedUnlessItsExemplarsAreStored` in `intake` checks that the 503 comes in time, and holds the watermark.

`TestALateExemplarStaysDeleted`, which [had to change](../changed-fault-tests.md#a-late-exemplar-whose-sender-has-hung-up), and `TestAnExemplarIsNotSentAgainOnceItsSenderHasHungUp` fail if the intake never looks for its sender. `TestNoCallIsSentForASenderThatHasHungUp` in `partition/remote` fails if it looks only when it is asked.

The three floods of exemplars passed, and so did the fault runs with `--items` of seeds 20 and 25.

## What it cost

Availability. While a tenant's first partition has no leader, its requests with exemplars wait, and get 503 after 8 s, even if all their points are in other partitions. The sender's later points queue behind them, and the tenant's alerts about missing data wait for the retry. A tenant that does not want that can set `exemplar_bytes` to 0. Requests without exemplars do no more work.

## What failed first

By reading, the first version looked for the sender only when the leader asked. A leader need not ask about a call that has only just been made, so a second attempt could have followed a deletion.

## How it was attacked

A second reader found [D35](d35-waiting-exemplars-took-uncounted-memory.md), which the wait had caused, and [D36](d36-a-wrong-clock-dropped-exemplars.md), which the fix had left. Both are fixed.

On three real nodes they sent requests with a point and an exemplar, each until it was acknowledged and then once more. Every exemplar was stored exactly once.

| Case | Refused | Longest wait |
|---|---|---|
| The link from the intake to the leader is cut for 15 s | None | 2.6 s |
| That node is paused, has a full disk, or is killed | None | 1.5 s |
| One, two and then three nodes are upgraded from 0.1.0, with writes to each node | None | 0.1 s |
| The tenant is over `max_points_per_second` | 2, and then stored | 1.0 s |

With `exemplar_bytes` at 0, a request that had only an exemplar got 204 while its partition was stalled.

They found one more cost. The exemplars are sent after the points, so such a request waits for two commits, and an attempt is given up after 3 s. With 600 ms of delay on every link it took about 5 s, where a point alone took 2.5 s. With 900 ms a point alone got through once in two tries, after 3.7 s, and neither request with an exemplar did. That is [D37](d37-exemplars-behind-slow-commits.md), which has since been narrowed.
