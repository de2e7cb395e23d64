# G147: an import merges the series of Thanos's blocks that differ only in a label which it leaves out

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** a rare case: the manual's `--label tenant_id=` on a folder with several of Thanos's tenants, or an external label that begins with two underscores
- **Promise:** An import "merges no series" (D19). "Thanos's blocks have their external labels in meta.json, and those are added. If that would merge two series, the import refuses" (docs/moving-from-prometheus.md).
- **Shown:** 2 of 2 runs, both ways. Control (the labels are kept): 0 of 1. The blocks are Tidemark's own exports, with Thanos's fields added to `meta.json`.

Two sources have the counter `orders_total{instance="localhost:9100"}` for the same hour. Their blocks differ in `tenant_id`, or in `__cluster__`. The import exits with 0 and says nothing. The two are one series, and a rate of 2 reads 33,554. It takes a deletion to undo.

## The cause

`--label NAME=` took the label away before anything checked that the series stay apart. And every external label that began with two underscores was taken for a note of the store's.

## The fix

Only the five notes that Cortex and Mimir are known to write are left out. So `__cluster__` and `__prometheus_replica__` stay, as the manual says.

If the blocks differ in a dropped label, `CheckDropped` compares each two series that would become one, in the time that they share. Thanos Receive's replicas have samples in common and agree on them, and may be merged. Any other two are refused before anything is sent. That reads such blocks twice.

## The test

`TestALabelIsDroppedOnlyIfThatMergesNoTwoSeries` and `TestOnlyAStoresOwnNotesAreLeftOutOfItsExternalLabels` in `internal/transfer`.
