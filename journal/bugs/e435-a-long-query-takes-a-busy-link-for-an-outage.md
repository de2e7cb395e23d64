# E435: one long query takes a healthy bucket for dead, and so do all other tenants' queries

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

One long query takes a healthy bucket for dead, and so do all other tenants' queries. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (empty, incomplete answers while nothing has failed)
- **Takes:** plain use, where a node gets 100 Mbit/s from its bucket
- **Promise:** Of `complete`: "One failed, paused or lagging node never changes that, and neither does a slow query" (docs/querying.md). Answers are marked only for a bucket that is down (B9, X23).
- **Shown:** 3 of 3 runs. The control, with an unlimited link: 0 of 1.

One node reads one series from 45 uncached blocks, as a panel of 45 days does. The bucket answers every request with 206, and sends without a pause at 12.5 MB/s in all.

After 4 s the query has an empty result, marked "the bucket is not answering". It had 60 s. Another tenant's query for one tiny block is then marked too. With an unlimited link the first takes 0.5 s, and both are complete.

## The cause

`Store.Fetch` in internal/blockstore/cache.go starts up to 64 fetches of 1 MiB at once, and allows the first 3 s (`maxWait`). They share the link, so none ends until nearly all do. Bytes that arrive do not count as progress. The timeout calls `failFast` for the whole node, and `fetchPiece` does not lift that if a piece took over 3 s. Sure.

By arithmetic, 64 fetches need 180 Mbit/s to spare on each node, which no page says.

## The same mistake elsewhere

E431 is another false outage with the same spread. Judge the bucket by the time since its last byte, and leave the rest to the query's own deadline.
