# Bringing history in, and letting it leave

Date: 2027-01-01. Status: current, but reading the log only from the end of the newest block [has been replaced](an-import-that-is-whole.md).

**Problem.** A team could move to Tidemark only by running both systems for as long as it needed history, and could not take its data away again.

## Reading a data folder

The obvious way is Prometheus's own read-only database. We read its code and decided against it, without building it:

- It hard-links the head's chunk files into a folder of its own, so it needs a place to write on the same file system.
- It replays the whole log into memory, which takes as much as the server itself does.
- Its package imports the configuration of all of Prometheus, and with that the clients of AWS and Azure, which `test/layout` keeps out of the program.

The packages for the index, the chunks, tombstones and the log's records have none of those faults, so `transfer/promdir` uses them. The package that frames the log imports `testing` and testify, so those hundred lines are our own.
Since Tidemark takes points in any order and stores a repeat once, nothing has to be merged: blocks that overlap, the log and the out-of-order log are simply sent one after the other.

That leaves two things which the database would have known. A deletion in the log comes after its points, so the log is read twice. And the log still has points that are in a block, where they may have been deleted since,
so it is read only from the end of the newest ordinary block. The test builds a folder with Prometheus's database, with each kind of compression, and requires the same points as that gives.

## Resuming

A source is cut into parts of two hours, and a local file lists those that are acknowledged. Keeping that in the cluster would survive the importer's machine, but needs a new kind of state, with limits and deletion of its own.
Asking the cluster for its newest imported point does not work, since live points are there too. Losing the file costs only time. The log is one part, so an interruption there repeats up to three hours.

## Remote read

The protocol has no warnings, and a streamed response has no way to fail once it has begun: Prometheus writes the error's text into the stream, where it shows as a broken frame. We encode the whole response first, within the query's memory, and only then send it.
So a read is complete or has an error status. The price is that streaming saves the client's memory but not the node's, and a read that is too large gets 422. `import` and `export` halve their range when a source refuses it, down to a minute.
One minute of more series than `max_query_series` still fails, and then needs `--match`.

A sampled response is one snappy block, which would need the uncompressed response in memory beside it. But a block is only a length followed by elements that refer backwards, so pieces that were compressed apart can be joined.

## What an export is

| Format | Against |
|---|---|
| OpenMetrics text | No native histograms or stale markers, and many times the size |
| A format of our own | Nothing else reads it, which defeats the purpose |
| **Prometheus's blocks** | The index of each block is built in memory |

Prometheus serves such a folder as it is, and Thanos and Mimir have tools that upload its blocks. We tested only Prometheus.

## What was measured

These are single runs on a shared machine. An import of 2.9 million points of 2,000 series into three nodes was killed after four of its seven parts, and the same command then finished it: the count was exact, and the rate about 2 million points a second, within the tenant's burst allowance.
A longer one is paced by `max_points_per_second`. Exporting them took 1.9 s. A node of 512 MiB that was asked for up to all of them by 60 slow readers at once peaked at 270 MiB: it answered 97 of 400 reads, and gave the rest 422.
No folder of a large server has been tried.
