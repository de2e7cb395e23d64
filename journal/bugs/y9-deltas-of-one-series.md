# Y9: deltas of two streams that became one series were acknowledged, and only one counted

Area: Queries, the UI and the commands

Fix: none

Harm: Lost data

Cause: Samples on their way in

**This is a limit that has no fix.** See [the verdict](#whether-it-has-a-fix).

## Known issue

Equal deltas of one series and time in two requests get 200 and count once, so a stock StatsD receiver undercounts unless `ignore_host` is set. They are the bytes of a retry, so the count has no fix. The sender and the answers get a warning.

## Answers warn

A repeat for which the leader knows of no failure is noted in the catalog like a rejection, with a cause of its own. Answers and rules that read the metric over that time then say that counts may be too low. The note is waited for, but for 3 s at most: a 503 would gain nothing, since after one the next repeat is expected.
`TestARepeatedDeltaWarnsItsSenderAndAnswers` in `test/cluster` shows it. See also [U301](u301-equal-datadog-counts-gave-no-warning.md).

## As it was closed

**Fixed for deltas that differ, and settled for those that do not.** Deltas are now stored as [tallies](../tallies-of-deltas.md). Those that differ in value, start time or nanoseconds add up, whichever leader takes them, and so do equal ones in one request.
The sections from "How it showed" on describe what cluster version 8 still does.

## Two histories

Take two histories. In one, a Collector exports the equal counts of two StatsD clients, each in a request of its own. In the other, it has one client, misses the answer to its request, and sends it again. The same bytes come from the same address.
The first must count twice and the second once, so no design gets both right, and the promise that a retry is stored once decides. The first history gets a warning in its answer, and the receiver's `ignore_host` avoids it.

Within one request the doubt is the same, but the odds are not: a Collector that batches makes equal resources of StatsD in every interval, and seldom has an export beside its retry. So equal deltas of one request add up, unless a resource that names one process is repeated to the byte ([Q13](q13-retry-in-one-batch.md)).

[The guarantees](../../docs/guarantees.md#1-an-acknowledged-sample-survives-and-is-stored-once) state both limits. `TestADeltaThatIsSentAgainToTheByteCountsOnce` in `test/cluster` asserts the first, and `testdata/formats/otlp` in `internal/intake/decode` the second.
`TestTheEqualDeltasOfTwoClientsBothCountInSeparateRequests` plays the history that loses, and is marked as expected to fail.

Second reading: agreed for both limits, since in each two histories send the same bytes and need different counts.
The second limit is a step back for one case: 8159ec6b counted a Collector's export once when a second Collector batched it with its retry. More attributes cannot mend that, because a Collector gives all its clients of StatsD the same `host.name`. Nor can the scope's name, because dropping an attribute makes any scope's resources alike.
The docs had no setting that avoids that case, and now say to batch deltas once. The warning was only in the sender's log, and now also has a metric and the alert `TidemarkDeltasRepeated`. Neither names the tenant, and answers still do not show it.

## The second reader's verdict

An outside test of the fixes to the intake agreed, for the count of byte-equal deltas in two requests: a lost answer behind a proxy leaves the same evidence, and needs 1 where two clients need 2. That does not cover queries' answers being unmarked, since the node has seen the doubtful repeat and could warn in both histories.

A later outside test read it again. Agreed for the count, by reading: byte-equal deltas in two requests need 2 from two clients and 1 from a retry, and nothing at the node tells which it was. The argument still does not cover answers being unmarked, since a warning would be right in both histories. That part has a fix left to try.

## How it showed

One OTLP request had the deltas 1 without `user`, 100 with `user=""`, and 10 with `user="a"`. It got 200, and `increase` was 11.

## The cause

An empty attribute is no label, so two streams became one series with two points in one millisecond. A shard keeps the first, as it must for retries. Dropping an attribute in the Collector does the same.

## The fix

The decoder adds up one request's deltas that have the same labels and millisecond, be they numbers or exponential histograms. A retry gives the same sums. A stream that has ended does not end a series to which another adds. A number and a histogram cannot be added, and get 400.

Refusing all such requests would have been honest, but senders do not retry a 400, so the deltas would have been lost all the same.

Streams that come in different requests cannot be added up, since a retry would then count twice. But the second is no longer acknowledged. Once a leader has applied a batch with deltas, it reads them back from its shard, and names each series that has another value at one of those times. The request gets 400 with `conflicting_deltas`, and its other points are stored. A retry has the same value, and gets 2xx as before. Reading after the entry is applied settles a race between two requests, since the log has by then decided which was first.

Applying the entry cannot do this itself, because the first value may be on disk or in the bucket. Storing the second delta a millisecond earlier would have made it count, at a time that nobody sent, and against the rule that the first value stays.

### Equal deltas

Two processes with the same labels, such as the workers of one server, now and then export in the same millisecond, and often both have a delta of 1. Reading back took the second for a retry. But their start times or nanoseconds differ, and a retry's do not.

So from cluster version 6 on, the decoder keeps a hash of those two times for each delta, its *origin*, and the intake [sends it ahead of the batch](../../docs/formats/forwarding.md). The leader remembers the first origin of each series and millisecond, and refuses an equal delta with another as it does an unequal one. It remembers only a delta whose value it has read back, or one that did not count could get the retry of the first refused. Deltas that were added up have the sum of their origins, so a retry may come in any order. A delta of 0 has none, since nothing is lost with it.

Origins are not stored. Deltas that meet in a millisecond are sent at about the same time, so a node's memory of its newest 200,000 to 400,000 serves, and neither the log nor a block has a new format. A leader that does not remember goes by the value, as before.

## The tests

`TestDeltasOfStreamsThatBecomeOneSeriesAllCount` in `test/cluster` is the first case, sent twice. A case in `testdata/formats/otlp` in `internal/intake/decode` has the other kinds. Both failed without the fix.

`TestDeltasOfOneSeriesAllCountWhateverTheirRequests` in `test/cluster` has two requests, and failed with the program of 16d2cac. `TestADeltaThatDoesNotCountIsRefusedAndARetryIsNot` and `TestOnlyOneOfSomeDeltasThatRaceIsAcknowledged` are in `internal/intake`. `TestADeltaConflictsWithAnotherValueWhereverThatIsStored` in `internal/shard` has the first value in memory, in a file, in a block, in a series that was forgotten, and deleted.

`TestAnEqualDeltaOfAnotherStreamIsRefusedAndARetryIsNot` and `TestOnlyOneOfSomeEqualDeltasThatRaceIsAcknowledged` in `internal/intake` failed without origins. `TestADeltaThatWasRefusedForItsValueDoesNotGetARetryRefused` changes the leaders in between.

The one run of the rolling upgrade that we made with this change failed. The machine's own clock stepped by 11 s while the first node was being exchanged, and by more later. That node then refused all writes, because its clock disagreed with the time that the older nodes had kept. That is [K28](k28-restart-after-a-step-of-all-clocks.md). That load has no deltas that we know of, and we did not run it again.

## What it cost

A request with deltas takes a hash table of its series. Other requests pay nothing.

Reading back needs cluster version 4, for a new outcome of a batch. It took 0.3 ms for 1,000 deltas, in one run on a shard with 50,000 series of deltas. Deltas that are over ten minutes old, or of a tenant with a deletion under way, need a search of all its series of deltas in that shard, which made it 5 ms. If the leader cannot read those times, as when the bucket is down, the request gets 503 although it is stored.

Origins take about 6 bytes for each delta on the way to the leader, 128 bytes of the memory for writes while the request lasts, and up to about 10 MiB on a node that leads deltas. We did not time them. A proxy that gives a retry another start time gets 400 for it, though the delta is stored.

A delta that gets 400 is not counted, and its sender does not retry it. An import that has other deltas for stored times is refused in the same way.

## What failed first

Nothing.

## What cluster version 8 leaves open

Two deltas of one series and millisecond in different requests still count once if their values, start times and nanoseconds are equal. `TestEqualDeltasOfOneSeriesAllCountWhateverTheirRequests` in `test/cluster` shows that.

No fix is possible for that test. In one history, a Collector has dropped the attribute that told two streams apart, and sends each in a request of its own. In the other, it has missed the answer to the first request and sends it again. The same bytes come from the same address. The first history must count 2 or be refused, and the second must count 1 and be acknowledged, or a stored retry would be reported as lost.

Equal deltas whose start times or nanoseconds differ also count once if the leader has changed between them, their tenant has [deleted series](q41-a-delta-after-a-deletion-got-400.md), or the node has taken over 200,000 deltas. Only storing the origins would mend that. We built that without a new format, in `77ad5986`: beside each delta the decoder wrote a hash of the two, as a delta of a second series, and the leader read it back. On a real node, an equal delta with another start time or 5 ns later then got 400, and a retry got 200. We took it back, for these reasons:

- It misses the usual cause. OpenTelemetry's Go SDK gave all three streams of one counter the same start time and the same time, to the nanosecond, in both exports that we looked at. Once an attribute is dropped, they are the bytes of the proof above. It helps only where two processes have the same labels, the same millisecond and the same value.
- The second delta still did not count. It was only refused.
- Every series of sums took two. A tenant with `max_series` of 100 got 503 for 70 of them, which it had been able to send, and a selector without a name counted twice as many series.

A field beside each point, in the log, the head and the blocks, would avoid the last of these and not the first. We have not built that. It would change every format that holds a point, to refuse a delta in the seconds around a change of leader, or from a sender that is far behind.

The same doubt has another side: [a retry in the same request](q13-retry-in-one-batch.md) counts twice unless it is whole, and two resources that are alike to the byte count once. No fix is possible for these either. Let a request have one resource with the points p and q, and the same resource again with p. A Collector sends that if it batches an export with the beginning of its retry, and then p must count once. It also does if it has dropped an attribute from an export of p, q and an equal point, divided that, and batched the parts again, and then p must count twice.

Before cluster version 4, and so until an upgrade from 0.1.0 is finalized, a second delta is acknowledged whatever its value, and does not count. The story `upgrade` [meets that](../promise-check-at-version-7.md#what-broke), and `TestBeforeFinalizingADeltaThatDoesNotCountIsRefused` in `internal/intake` shows it.
A leader of 0.1.0 does not read deltas back, and an intake of 0.1.0 does not know the outcome that says so. Nothing has been built for the time in which all nodes are new, since finalizing then ends it.

## How it was attacked

We tried times that differ only below a millisecond, stale markers before and after a value, histograms of different scales, and cumulative sums, which must not be added.

A second reader ran the first case again, and it passed. The fix made a retry in the same request count twice, which was [Q13](q13-retry-in-one-batch.md).

Reading back is newer. A second reader sent sums with awkward values, such as NaN and -0, stale markers, and exponential histograms whose scales and buckets change, from four days old to five minutes ahead. They sent them all again once they were in blocks, after a resharding, while leaders changed, after restarts, and to a cluster that was restored from a backup. Every retry got 200, and every request with other values for those times was refused. That is now `TestARetryOfDeltasIsNeverTakenForAConflict` in `test/cluster`. They did not run a real Collector.

Origins are newer still. A second reader took them out, and both tests failed. On three real nodes they sent 3,000 sums and as many classic histograms, and then nine overlapping parts of those through each node in turn. Every such retry got 200, and every equal delta with another start time got 400. The second checker's story `deltas` held, and so did the slow tests of OTLP's memory. After a deletion a delta got a false 400, which was [Q41](q41-a-delta-after-a-deletion-got-400.md). Their runs of the rolling upgrade are on the page of [P32](p32-a-pairs-rate-dips.md#how-it-was-attacked). Its load has no deltas, so nodes of two releases were checked only by reading.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands,** for the count. Neither OTLP nor Datadog's format has an id for a request. The connection is no evidence, since a Collector has one for all its clients and a proxy reuses its own. The delay is none either: a queue can hold a second export for as long as a backoff holds a retry.

A 400 for the repeat would report a stored retry as lost. The warning to the sender and in answers is true in both histories, and is built.
