# Q13: an export of deltas counted twice if its retry came in the same request

Area: Queries, the UI and the commands

## How it showed

A second reader of [Y9](y9-deltas-of-one-series.md) sent one request that held the same export twice, as a Collector does that batches an export with its retry. A delta of 100 was stored as 200.

## The cause

Y9's fix adds up all of a request's deltas that have the same labels and millisecond. Before it, the first stayed, which was right for a retry.

## The fix

A `ResourceMetrics` that repeats an earlier one of the request to the byte, nanoseconds included, is skipped.

Since [deltas are tallied](../tallies-of-deltas.md), that holds only for a resource with `telemetry.sdk.name` or `service.instance.id`.

Skipping equal points would be wrong. Where an attribute has been dropped, two streams of one export often have the same value and times, and both count.

## The tests

The last case of `testdata/formats/otlp` in `internal/intake/decode` has a retry and two such streams. It gave 202 without the fix, and now gives 102.

## What it cost

A request with deltas is hashed twice. Other requests pay nothing. If a Collector cuts the retry short at the end of its batch, that part is no longer the same bytes, and still counts twice, which is among what remains of Y9.

## What failed first

Nothing.

## How it was attacked

A second reader sent two resources that were alike to the byte, as those of two hosts can be once a Collector has dropped the host's name. Their deltas of 1 counted once, as they did before Y9's fix. Nothing in such a request tells them from an export and its retry, so that is among [what remains of Y9](y9-deltas-of-one-series.md#what-cluster-version-8-leaves-open).
