# A8: deltas count twice if a Collector batches an export with its own retry

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open in part.** The count has no fix, but [answers now warn](#the-warning). A review of the documents of 1a1dfa2e found it among our limits.

## Known issue

A Collector that batches another Collector's export with its retry has the deltas counted twice, with a warning. Batch deltas only in the first Collector that they pass.

## Two histories

A request has the same resource twice, to the byte, with a delta of 1 and nothing that names a process.

In one history, a Collector's StatsD receiver has two clients that each counted 1. It exports a resource for each, with the same times and attributes. The right count is 2.
In the other it has one client. It sends its export to a gateway, misses the answer and sends it again, and the gateway batches both. The right count is 1.

The same bytes come from the same gateway, and no request to Tidemark has failed. We count 2, since the first history recurs in every interval, and the second takes a fault. Where the resource names one process by its SDK or its instance, only the second is possible, and [it counts once](q13-retry-in-one-batch.md). [Y9](y9-deltas-of-one-series.md) is the same doubt between two requests.

## The second reader's verdict

An outside test of the fixes to the intake agreed, for a resource that is repeated to the byte and names no process. That does not cover one with `process.pid` and `host.name`, which tell the histories apart: by reading, `namesOneProcess` looks only at `telemetry.sdk.name` and `service.instance.id`. That part is now fixed, as `TestTheBatchedRetryOfAProcessThatItsHostAndPidNameCountsOnce` shows.

A later outside test read it again. Agreed, for a resource that is repeated to the byte and names no process. On a real node, one with `process.pid` and `host.name` now counts once, whether the pid is a number or a string. One with `process.pid` and `host.id` or `container.id` names a process as well, and still counts twice (T1427), which the argument does not cover.

## The test

`TestAnExportThatIsBatchedWithItsRetryCountsOnce` in `test/cluster` is marked as expected to fail.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands.** The request is all that arrives, and it is the same in both histories. A refusal would drop the ordinary export of every StatsD receiver with two equal clients, which is counted right today. A warning would be on all those right answers for ever, and would not make the wrong count right.

Where a resource names one process, it counts once, now also by `host.id` or `container.id` ([T1427](t1427-a-pid-with-a-host-id-counted-twice.md)).

## The warning

An outside review of f5a61808 overturned that verdict in part. The argument holds for the count. But the node sees the doubt: one resource twice, to the byte. From cluster version 12 it warns the sender, and the answers and rules that read those metrics, as it does for [Y9](y9-deltas-of-one-series.md). `TestEqualResourcesOfOneRequestAddUpAndAnswersWarn` in `internal/intake` shows it.

A StatsD receiver without the manual's `ignore_host` has a standing warning for that. Each resource with deltas is now hashed, which only those of one process were.
