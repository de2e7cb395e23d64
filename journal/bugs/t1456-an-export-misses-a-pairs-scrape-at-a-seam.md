# T1456: an export misses one of a pair's scrapes where two parts meet

Area: Storage, backups and imports

## What was wrong

An export can lack one of a pair's scrapes where two of its blocks meet, if a half missed a scrape in either, and it exits with 0. To have every point, export the halves apart with `--match '{__replica__=~".+"}'`.

## How it showed

An outside test of the operator's tools exported 717 of a pair's 720 points, under a low `max_query_points`. Default settings do it too, at most once in two hours.

## The cause

Each part is one remote read, which chooses its half by itself. The halves' points of one scrape can lie on both sides of the seam, each in the part that chose the other half.

## What was considered

By reading only. To export both halves would double every sum in the Prometheus that gets them. Parts that overlap would need the node's rule for which points are one scrape in the command too. No fix was built.

## What fixed it

An export, and an import from another cluster, ask for a pair's [timeline](../a-targets-half.md#exports), which does not depend on where the parts are cut.

## The tests

`TestAnExportHasEachScrapeOfAPairThatChangesHalvesBetweenParts` in `test/cluster`, and `TestACopyInPartsHasEachScrapeOfAPairOnceWhereverItIsCut`.
