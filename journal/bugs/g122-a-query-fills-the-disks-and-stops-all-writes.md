# G122: one query fills the disks with its cache, and stops all tenants' writes

Area: Storage, backups and imports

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

The cache's size was fixed at the start. A piece was written without a look at the free space, and nothing was evicted as the disk filled. A replica that could not write a piece refused the read, so the query went on to fill the other two.

## The fix

The cache takes at most a third of what would be free without it, beyond 2 GiB, as the retained blocks do. That is checked for each piece and once a second (`internal/blockstore/room.go`). A piece that finds no room stays in memory, among 32 at most, so a full disk makes no answer incomplete. G121's last attempt lets any read end with those.

A node with less than 2 GiB free now has only those 32 MiB of cache.

## The test

`TestTheCacheGivesWayAsTheDiskFills` in `internal/blockstore`.
