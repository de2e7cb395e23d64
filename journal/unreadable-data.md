# What if a node cannot read its data?

Date: 2027-01-01. Status: current.

We filled three nodes of d8d1299 (`agents --scale 0.01 --fill 4h`, then 30 seconds of live points), stopped them, and started b60e70b on the same folders.
`sum(count_over_time(up[1d]))` for the largest tenant fell from 246,675 to 237,468, and the answer was marked complete. The logs said only that 304 checkpoints
were damaged, and that the nodes would replay the whole log instead.

## Why the replay was short

Our first suspicion was the replay itself: a log that had been trimmed, or entries whose effect depends on the time. That would have needed no upgrade.
It was wrong. We ran each of these once, on a fresh copy of the folders.

| Written by | Started with | Sum |
|---|---|---|
| d8d1299 | (before the restart) | 246,675 |
| d8d1299 | b60e70b | **237,468** |
| d8d1299 | d8d1299, with all 305 manifests damaged on the three nodes | 246,675 |
| d8d1299 | b60e70b, changed to ignore *forget* entries | 246,675 |
| b60e70b | (before the restart) | 246,673 |
| b60e70b | b60e70b, with all 313 manifests damaged | 246,673 |

So a replay is exact if every entry is applied. A build with two more log lines showed the chain of events:

1. The watermark's snapshot had a new version. An unknown version was reported like a wrong checksum, so the node erased the checkpoint.
2. The watermark's entries had a new version too. Their error was handed back as the entry's result, and in a replay nobody waits for results. The three nodes skipped 95,232 ticks and logged nothing.
3. Without ticks, each partition's clock stayed at zero, so every series seemed to have been last written in 1970. The next *forget* entry forgot them all.
4. Writes name a known series by its hash alone. 6,834 write entries (counted over the three nodes) now named unknown series, and those points were dropped.
   When that happens to a live write, the sender is asked again. These had been acknowledged long ago.

Every write was decoded correctly. It was skipping an entry that holds no points that lost the points. No kind of entry is safe to skip.

## What we did

**An entry that cannot be applied halts the replica.** `Machine.Apply` now returns an error beside its result. The replica stops serving and takes no more checkpoints, but goes on logging and voting.
This is the state that a damaged replica already had, so it recovers in the same way, from the checkpoint of a replica that got past the entry. We did not stop the whole node,
because one bad entry would then take down every partition of three nodes.

There is one difference. A damaged replica gives up its log when the disk is short of space, since it will be replaced anyway. With that rule, three replicas that had halted at the same
entry trimmed the only copy of acknowledged entries, as a test showed. A halted replica therefore keeps its log. The price is that its node refuses writes once the log reaches 4 GiB.
We prefer refused writes to lost ones. The log's simulation now halts replicas too.

**Such an entry is never proposed.** Halting turns a bad entry into an outage, so each one is decoded before it enters the log. The leader used to decode only the series of a parcel, and now decodes
the points too. A whole decode takes 29 to 37 ns a point with one point to a series, and 8 to 11 ns with 240 (`BenchmarkParcel`, three runs on a busy machine), which bounds the added cost.
A fuzzer checks that the check and `Apply` agree. The catalog ignored JSON fields that it did not know, which is a way of skipping half an entry, and now decodes strictly.

**Another release's data is refused before anything is written.** One number covers the whole folder. We considered a file of its own for it, but damage to that file would have stopped a node
that its peers could have refilled, and older builds would have ignored it. The identity and the catalog already began with a version under a checksum, so that byte is now the folder's version.

One number relies on people remembering to raise it, and forgetting to is how this began. So a starting node also reads the version of every checkpoint, table and log entry, before it takes its lock.
With a write-ahead log of 175 MB in the page cache and 98 checkpoints, a process that did only this ran for 0.10 to 0.12 s. We did not open the replicas for the check, because that would build every index twice.

A checkpoint that is really damaged is still rebuilt from the log if the log is whole. The table shows that this is exact.

## Short answers that needed no upgrade

Asking what happens when every replica is damaged alike found three more faults.

- **We damaged the `catalog` file on all three nodes of b60e70b.** Each put its logs aside and waited to be refilled, as it should. But it remembered that only in memory. After one more restart the three founded
  a new cluster, deleted the logs that they had put aside, and gave an empty answer marked complete. A node that has such logs now never founds a cluster.
- Those logs were also deleted if the node came back at a new address while the catalog still placed replicas on its former identity. They now stay until it does not. We found this by reading the code.
- A write-ahead log of one segment that was overwritten from its start looked like a torn first write. The node cut it off, deleted the replicas' folders as strays and began again, empty.
  No folder is now made before the first records are durable, so folders beside an empty log prove damage.

## What is left

- If the *end* of the write-ahead log is lost on a single node, or on all replicas alike, it still looks like a torn write.
- Nodes whose catalog files are all damaged keep their data, but no command brings it back.
- A block that is damaged on all replicas takes its whole partition out of service, though only some reads need it. Answers say so, and nothing is erased.
- A tenant setting that only some nodes' release knows is refused by the others as a mistake, and does not halt them. Since [upgrades](upgrades.md) were built, a new setting must wait for the cluster version.
