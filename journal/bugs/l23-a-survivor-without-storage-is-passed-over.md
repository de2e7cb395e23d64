# L23: `recover` passed over a survivor without storage, and its newer catalog

Area: Joining, replacing and recovering

## How it showed

A cluster had three storage nodes and two others. One storage node was down while a tenant was created, and the other two were then lost. `recover` on that one alone said "Done". The tenant was gone, although both other survivors had it in their copies of the catalog, which were then overwritten. A revoked token or a deletion would have gone the same way.

## The cause

Only members with the storage role had to report.

## The fix

Every member that is not named as lost must report before anything is forced.

## The tests

`TestASurvivorWithoutStorageMustReportItsCopyOfTheCatalog` in `internal/cluster/recovery` fails without the fix. The first case was run again on real processes, and `recover` now refuses. With all reports the catalog goes on from a node without storage, keeps the tenant, and moves to the storage node.

## What it cost

A recovery takes a report from every node. One without storage that is gone must be named in `--lost`.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case on real processes, and started and killed each survivor alone after the recovery. Together they then served the point and the newer setting, and two empty nodes with the old flags joined them.
