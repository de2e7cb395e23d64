# Y9: deltas of two streams that became one series were acknowledged, and only one counted

**Part of this bug is [open](#what-is-still-open).**

## How it showed

One OTLP request had the deltas 1 without `user`, 100 with `user=""`, and 10 with `user="a"`. It got 200, and `increase` was 11.

## The cause

An empty attribute is no label, so two streams became one series with two points in one millisecond. A shard keeps the first, as it must for retries. Dropping an attribute in the Collector does the same.

## The fix

The decoder adds up one request's deltas that have the same labels and millisecond, be they numbers or exponential histograms. A retry gives the same sums. A stream that has ended does not end a series to which another adds. A number and a histogram cannot be added, and get 400.

Refusing all such requests would have been honest, but senders do not retry a 400, so the deltas would have been lost all the same.

## The tests

`TestDeltasOfStreamsThatBecomeOneSeriesAllCount` in `test/cluster` is the first case, sent twice. A case in `testdata/formats/otlp` in `internal/intake/decode` has the other kinds. Both failed without the fix.

## What it cost

A request with deltas takes a hash table of its series. Other requests pay nothing.

Streams that come in different requests, with the same labels and millisecond, still count once. Nothing tells the second from a retry. [Sending data](../docs/sending.md#opentelemetry) says so.

## What failed first

Nothing.

## What is still open

Deltas of one series and millisecond in different requests are all acknowledged, and count once. `TestDeltasOfOneSeriesAllCountWhateverTheirRequests` in `test/cluster` shows that. If their values are equal, nothing tells the second from a retry. If they differ, a shard could refuse the second, which has not been tried. The same doubt has another side: [a retry in the same request](bug-q13-retry-in-one-batch.md) counts twice unless it is whole, and two resources that are alike to the byte count once.

## How it was attacked

We tried times that differ only below a millisecond, stale markers before and after a value, histograms of different scales, and cumulative sums, which must not be added.

A second reader ran the first case again, and it passed. The fix made a retry in the same request count twice, which was [Q13](bug-q13-retry-in-one-batch.md). Deltas in different requests are still open.
