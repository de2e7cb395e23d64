# T406: `export` could not copy a tenant with many active series, though it was within its limits

Area: Storage, backups and imports

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs on real processes, with two attempts in each; the control, with as many points in 100,000 series, passed 1 of 1.

1. A tenant has 1.5 million series on a node of 1 GiB. The default `max_series` is 2 million, and `count` over all of them is answered.
2. Run `tidemark export`.

Expected: the blocks, and exit 0.

Got: exit 1, `query over the limit memory: it needs over 96 MiB on one node`, and no block. The message ends with "the same command carries on from there". It fails again at the same part.

By the code, more memory does not help a tenant with over 2 million active series, which meets `max_query_series`. The way out is to split the series by hand with many `--match` selectors, which the manual does not say.

## The cause

`copyPart` in internal/transfer/transfer.go halves a part only in time, down to one minute. Every live series has a point in each minute, so the number of series never falls. The node also holds a whole remote read in memory.

## The fix

*What is too large to read at once is cut where that makes it smaller.* If even one minute of a part is refused, the part is cut in two by a short pattern on one label, and by its negation (`transfer/split.go`). The source's lists of labels only choose the pattern, so a list that is cut short loses no series. An import by remote read does the same, if the source has Prometheus's API beside that endpoint.

To cut by metric alone fails for one wide metric. To cut only at the last minute would write 128 times as many blocks. The cost is up to 14 more reads for each part that is refused, and blocks that overlap in time.

## The test

`TestAnExportCopiesMoreSeriesThanOneQueryMayRead` in `test/cluster`. A low `max_query_series` stands in for the limit on memory.

## It came back

The finder's script later failed again, now and then. The node refused a part from 15 days before the first point, and the lists of that time were empty, so nothing cut it. The pattern now comes from the lists of all time in that case. `TestARefusedPartIsCutThoughItsOwnTimeListsNoSeries` fails without that.
