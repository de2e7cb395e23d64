# W14: a new series of a known host was not awaited in that host's aggregate

Area: Late data

## How it showed

`sum by (host) (free) < 5` paged while the request with a new disk's series was being refused.

## The cause

A target's new series were taken to arrive with its old ones. But a Prometheus with several shards always sends them apart.

## The fix

A rule that aggregates single targets asks for their *siblings* too. A scraped series then counts as complete only as far as the series that have never been seen, while a request that could be its sender's is awaited.
A target that has always come alone, and reports for itself, waits only if the failed request was its own.

## The tests

`TestANewSeriesOfAKnownHostIsAwaited`. It fails without the fix. Its series [were given](../changed-fault-tests.md#a-stuck-sender-holds-wide-alerts) the labels of a scraped target.

## What it cost

Alerts such as `avg by (instance) (...)` on scraped targets are now as late in a fault as wider aggregates: up to a horizon after a node is lost, where they were on time. Alerts on single series are not affected.
During a fault, the scans of such rules list their series as lagging. It needs cluster version 3.

## What failed first

We first let every aggregate of one host wait. In the simulation, whose hosts all report for themselves, pages whose points had arrived then took 102 s after a node was lost, against a target of 25 s.
The next version also waited for a request whose retry had been stored, and `abandoned-opaque-uploads` missed its target of 20 s by 2.4.

## How it was attacked

One case is left, in [F15](f15-series-not-tied-to-their-sender.md). A target that reports for itself may split its series over requests, of which Tidemark refuses one without noting whose it was. Nothing tells that from the usual agent, which sends all in one.

A second reader ran the first form of the test again, whose series have only `host`. It still pages falsely, because it is that very case. So this bug is fixed for scraped targets, and the rest is open as F15.
