# G121: a long read of one series fetches from the bucket without end

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang (a read that never ends, and gigabytes from the bucket for each try)
- **Takes:** plain use, with no fault: a `--cache-size` of the advised 2 MiB for each partition and day
- **Promise:** "While a partition has a majority, you get such an answer within 10 seconds" (G7). The cache is data that can be recomputed (B18). docs/storage.md: "Allow it at least 2 MiB for each partition and day that dashboards look back over".
- **Shown:** 2 of 2 runs. The control, with twice the cache: 0 of 1, in 0.4 s.

One node has a healthy bucket, 32 daily blocks and a cache of 64 MiB. `count_over_time(b[32d])` reads one series that was scraped every second, 22 MiB in all. It runs for 60 s, fetches **12 GiB** from the bucket, and gets 422 `max_query_seconds`, which advises fewer series.

With a cache under the advice any series will do. At 15 s, 70 days and 64 MiB, three tries in a row failed, and fetched 123 GiB in 126,000 requests. So a 13 months' graph over daily blocks needs a cache of several hundred MiB, and nothing says that the cache is the cause. The default is a tenth of the free disk. Each round also evicts every other tenant's pieces.

## The cause

A read goes in attempts. After any miss it fetched the pieces, and began again. So it ended only when all its pieces were in the cache at one moment, and the cache evicts first what the next attempt needs first. The search of the blocks' indexes did the same.

## The fix

A read that misses a piece for the second time makes one last attempt, which waits for each piece as it comes to it (`internal/shard/misses.go`). That needs one piece in the cache at a time. It is slower, since it fetches them one after another, but reads that fit the cache are as before.

Pinning a read's pieces would have let queries take the disk without a bound.

## The test

`TestAReadThatNeedsMoreThanTheCacheHoldsEnds` in `internal/shard`.
