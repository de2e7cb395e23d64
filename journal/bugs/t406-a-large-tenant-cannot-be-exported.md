# T406: `export` cannot copy a tenant with many active series, though it is within its limits

Area: Storage, backups and imports

**This bug is open.**

## Known issue

`export` cannot copy a tenant with many active series, though it is within its limits. It takes plain use.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs on real processes, with two attempts in each; the control, with as many points in 100,000 series, passed 1 of 1.

1. A tenant has 1.5 million series on a node of 1 GiB. The default `max_series` is 2 million, and `count` over all of them is answered.
2. Run `tidemark export`.

Expected: the blocks, and exit 0.

Got: exit 1, `query over the limit memory: it needs over 96 MiB on one node`, and no block. The message ends with "the same command carries on from there". It fails again at the same part.

By the code, more memory does not help a tenant with over 2 million active series, which meets `max_query_series`. The way out is to split the series by hand with many `--match` selectors, which the manual does not say.

## The cause, as the tester gave it

I am sure. `copyPart` in internal/transfer/transfer.go halves a part only in time, down to one minute. Every live series has a point in each minute, so the number of series never falls. The node also holds a whole remote read in memory.

## The same mistake elsewhere, and a fix that would end its whole kind

`import` by remote read shares `copyPart`, so it stops at the source's limit on series in the same way. Split a part by metric name, and then by another label, once halving the time has failed. Or export from the partitions' archives, as `backup --tenant` does.

## What has been tried

No fix has been tried yet.

## The test

`TestAnExportCopiesMoreSeriesThanOneQueryMayRead` in `test/cluster` shows it. A low `max_query_series` stands in for the limit on memory.
