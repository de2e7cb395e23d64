# T1164: an export could not cut by a label that some series lack

Area: Storage, backups and imports

## How it showed

An outside test of the fixes to [T406](t406-a-large-tenant-cannot-be-exported.md) found it. 1a1dfa2e has it too.

200 series differed only in which of eight labels they had, and `max_query_series` was 30. The export exited with 1.

## The cause

*What is too large to read at once is cut where that makes it smaller.* The cut went by a label's listed values, which never include the empty one.

## The fix

If no label has two values, a part is cut into the series that have a label and those that lack it (`transfer/split.go`). Each label is tried once, so the cutting ends. One that all series have costs a cut that gains nothing.

## The test

`TestAnExportCutsSeriesThatDifferOnlyInWhichLabelsTheyHave`.
