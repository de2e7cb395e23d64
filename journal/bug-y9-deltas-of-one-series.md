# Y9: deltas of two streams that became one series were acknowledged, and only one counted

## How it showed

One OTLP request had the deltas 1 without `user`, 100 with `user=""`, and 10 with `user="a"`. It got 200, and `increase` was 11.

## The cause

An empty attribute is no label, so two streams became one series with two points in one millisecond. A shard keeps the first, as it must for retries. Dropping an attribute in the Collector does the same.

## The fix

The decoder adds up one request's deltas that have the same labels and millisecond, be they numbers or exponential histograms. A retry gives the same sums. A stream that has ended does not end a series to which another adds. A number and a histogram cannot be added, and get 400.

Refusing all such requests would have been honest, but senders do not retry a 400, so the deltas would have been lost all the same.

## The tests

`TestDeltasOfStreamsThatBecomeOneSeriesAllCount` in `test/cluster` is the first case, sent twice. The last case of `testdata/formats/otlp` in `internal/intake/decode` has the other kinds. Both failed without the fix.

## What it cost

A request with deltas takes a hash table of its series. Other requests pay nothing.

Streams that come in different requests, with the same labels and millisecond, still count once. Nothing tells the second from a retry. [Sending data](../docs/sending.md#opentelemetry) says so.

## What failed first

Nothing.

## How it was attacked

We tried times that differ only below a millisecond, stale markers before and after a value, histograms of different scales, and cumulative sums, which must not be added.

No second reader has attacked it yet.
