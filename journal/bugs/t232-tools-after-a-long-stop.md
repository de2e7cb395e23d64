# T232: after a long stop, `export` and `restore` left out points that the source still served, and exited with 0

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools stopped a node with a retention of six minutes for 100 s. It then served 200 points. An export had 100, and so had a tenant restored from a fresh backup. Neither command named anything.

## The cause

*A tool asks the cluster, and keeps no second copy of its rules.* Both subtracted the retention from the date. The cluster goes by the time that it has run through, so it keeps points over a long stop.

## The fix

A tenant's settings come with the header `X-Tidemark-Retained-From`. Export begins there, and import and restore go by their target's.

A manifest has the same time for each tenant, in `retained_from`, and so has the catalog in the bucket, which each new leader saves. A restore names every point after it that the target will not keep.
For a backup of 0.3.0 it asks the timeline in each partition's archive. That release's backups of one tenant and its buckets have none, so there every point that is not loaded is named.

## What else was considered

A field among the settings would change with every request, and people compare those answers and send them back. An export that searched backwards for its first point could not know where to stop.

## What it cost

A field in the manifest, which 0.3.0 passes over. A restore may name points that had just expired at the source, where it errs at all. Through a node of 0.3.0 the tools still go by the date.

## The tests

`TestAfterALongStopTheToolsGoByWhatTheClusterServes` has export, import, both kinds of backup and the bucket. It fails with the program of 1a1dfa2e.
