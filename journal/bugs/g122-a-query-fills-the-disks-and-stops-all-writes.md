# G122: one query fills the disks with its cache, and stops all tenants' writes

Area: Storage, backups and imports

Harm: Crashes and hangs

Cause: Work without a bound

**This bug is open.**

## Known issue

One query fills the disks with its cache, and stops all tenants' writes. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang (no write is stored until an operator steps in, so alerts stop too)
- **Takes:** plain use, with the default `--cache-size`: disks that have filled to over 90% since their nodes started, and a query of history in the bucket
- **Promise:** "Other data may be recomputed, so carry on without it instead of waiting. Leave some slack" (B18, B19). "A tenant within its limits can write within 10 seconds" (G16), whatever its neighbours do.
- **Shown:** 3 of 3 runs. The control, which reads only the last hour: 0 of 1.

Three nodes have a healthy bucket, and disks of 750 MiB with 65 MiB free. Writes need 16, and succeed. The tenant `shop` asks for `sum(count_over_time(m[62d]))`.

At once **all three disks have 0 bytes free**, and each has 64 MiB of cache. The query is marked incomplete, with a warning that blames the bucket or damage. Every write of another tenant then gets 503: 45 of 45, until the script ended 45 s later. The cache stays, and the runbook says to "delete nothing in the data folder by hand".

The disks are small only to save room. The default is a tenth of what was free at the start, so by the code a disk of 1 TB with 90 GB free is as exposed. `TidemarkDiskFilling` is quiet there if the disk has stopped growing.

## The cause

Sure. The cache's size is fixed at the start (`cacheRoom`, blockstore/store.go:129). `fetchPiece` (blockstore/cache.go) writes a piece without looking at the free space, so it also takes the log's `Headroom`. `makeRoom` evicts only by that size, and only after a write has succeeded. Nothing evicts when the log reports `diskFull`. The retained blocks do give way (docs/storage.md), but the cache does not.

A replica that cannot write a piece refuses the read as `Unreadable`. The coordinator then asks the other two, so one query fills a majority.

## The same mistake elsewhere

**Run:** on disks that are already full, recent answers are complete, but each answer that needs an uncached block is marked, though the bucket is healthy. `Fetch` could pass the bytes on without keeping them, as `cachedReader` does for seals. That would end G121 too.

Let the cache shrink as the disk fills, well before the headroom.
