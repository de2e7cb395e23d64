# G147: an import merges the series of Thanos's blocks that differ only in a label which it leaves out

Area: Storage, backups and imports

Harm: Wrong answers

Cause: Tools

**This bug is open.**

## Known issue

An import merges the series of Thanos's blocks that differ only in a label which it leaves out. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** a rare case: the manual's `--label tenant_id=` on a folder with several of Thanos's tenants, or an external label that begins with two underscores
- **Promise:** An import "merges no series" (D19). "Thanos's blocks have their external labels in meta.json, and those are added. If that would merge two series, the import refuses" (docs/moving-from-prometheus.md).
- **Shown:** 2 of 2 runs, both ways. Control (the labels are kept): 0 of 1. The blocks are Tidemark's own exports, with Thanos's fields added to `meta.json`.

Two sources have the counter `orders_total{instance="localhost:9100"}` for the same hour. Their blocks differ in `tenant_id`, or in `__cluster__`. The import exits with 0 and says nothing. The two are one series, and a rate of 2 reads 33,554. It takes a deletion to undo.

## The cause

Sure. `Folder.DropExternalLabel` and `Thanos.externalLabels` in `internal/transfer/promdir/thanos.go` take the label away before `CheckApart` and `origins.note` compute a series' origin, and `CheckFolder` runs that check only if a series' own label hides an external one. Mimir's `__org_id__` is guarded, and Thanos's `tenant_id` is not.

By reading, a replica label such as `__prometheus_replica__` is dropped too, even if it is the tenant's `ha_replica_label`, so counts over time double.

Fix: compute the origin from all of a block's labels but the store's known notes, and refuse when two origins overlap in time with other timestamps.
