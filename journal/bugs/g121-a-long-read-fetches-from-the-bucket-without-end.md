# G121: a long read of one series fetches from the bucket without end

Area: Storage, backups and imports

Harm: Crashes and hangs

Cause: Work without a bound

**This bug is open.**

## Known issue

A long read of one series fetches from the bucket without end. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang (a read that never ends, and gigabytes from the bucket for each try)
- **Takes:** plain use, with no fault: a `--cache-size` of the advised 2 MiB for each partition and day
- **Promise:** "While a partition has a majority, you get such an answer within 10 seconds" (G7). The cache is data that can be recomputed (B18). docs/storage.md: "Allow it at least 2 MiB for each partition and day that dashboards look back over".
- **Shown:** 2 of 2 runs. The control, with twice the cache: 0 of 1, in 0.4 s.

One node has a healthy bucket, 32 daily blocks and a cache of 64 MiB. `count_over_time(b[32d])` reads one series that was scraped every second, 22 MiB in all. It runs for 60 s, fetches **12 GiB** from the bucket, and gets 422 `max_query_seconds`, which advises fewer series.

With a cache under the advice any series will do. At 15 s, 70 days and 64 MiB, three tries in a row failed, and fetched 123 GiB in 126,000 requests. So a 13 months' graph over daily blocks needs a cache of several hundred MiB, and nothing says that the cache is the cause. The default is a tenth of the free disk. Each round also evicts every other tenant's pieces.

## The cause

Sure. `reader.readSeries` (shard/read.go) reads all of a series' blocks in one attempt. After any miss, `settle` (shard/history.go) fetches the pieces, and `restart` throws away all that was read. So it ends only when every piece of every block is in the cache at the same moment. Here that is three for each block: two of samples, and one of borrowed times. The cache evicts the oldest (`makeRoom`), which are those that the next attempt needs first. Nothing bounds the attempts, or notices that there is no progress.

## The same mistake elsewhere

By reading: `searchIndexes` (shard/find.go) starts a block's index again after each miss, which is quadratic, and endless for an index larger than the cache. `ReadBack` and rules use `readSeries` too, so a late write or a 30-day rule over such a series should never succeed.

Keep the points of the blocks that have been read, or pin a read's pieces, or fall back to `Block.Stream` as `cachedReader` does.
