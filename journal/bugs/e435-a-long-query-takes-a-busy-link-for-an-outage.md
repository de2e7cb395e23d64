# E435: one long query takes a healthy bucket for dead, and so do all other tenants' queries

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (empty, incomplete answers while nothing has failed)
- **Takes:** plain use, where a node gets 100 Mbit/s from its bucket
- **Promise:** Of `complete`: "One failed, paused or lagging node never changes that, and neither does a slow query" (docs/querying.md). Answers are marked only for a bucket that is down (B9, X23).
- **Shown:** 3 of 3 runs. The control, with an unlimited link: 0 of 1.

One node reads one series from 45 uncached blocks, as a panel of 45 days does. The bucket answers every request with 206, and sends without a pause at 12.5 MB/s in all.

After 4 s the query has an empty result, marked "the bucket is not answering". It had 60 s. Another tenant's query for one tiny block is then marked too. With an unlimited link the first takes 0.5 s, and both are complete.

## The cause

`Store.Fetch` starts up to 64 fetches at once, and allowed the first 3 s. They share the link, so none ends until nearly all do. The timeout made all the node's readers fail at once.

## The fix

The bucket is judged by the time since it last sent this node 16 KiB of any block. A request's own 20 s likewise run from its last 16 KiB. The rest is left to the query's deadline.

## The test

`TestABusyLinkIsNoOutage` in `internal/blockstore`.
