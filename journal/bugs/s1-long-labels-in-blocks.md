# S1: one tenant's long labels ran every leader out of memory

Area: Tenants, strangers and overload

## How it showed

This bug was also found as X2.

80,000 series shared one label of 4,096 bytes, which three nodes of 768 MiB held in 140. Each leader in turn then passed its limit while sealing, was killed, and tried again: 23 kills in 90 s. A purge took a node of 512 MiB to 809, and a merge of 160,000 such series took one of 256 MiB to about 500.

## The cause

Three things grew with the length of the labels, and nothing counted them.

1. A posting's key holds its label. One of over half a page got a page to itself, and the table's directory, which is in memory, repeats each page's last key.
2. A merge or a purge copied the labels of every series into its list.
3. The index's writer holds each distinct label until its tenant ends. Blocks bound the number of their series, and not the bytes of their labels.

## The fix

1. A page may grow to 16 times the length of its last key, and a directory with over 256 KiB of keys gets a second level. Counting only a key's unshared part would have mended shared labels alone. Short separators in the directory would have been a new format.
2. The list moves its labels to a temporary table whenever they come to 16 MiB. Reading them back from the inputs was the alternative, but a snapshot may close an index file at any time, and an input may be in the bucket.
3. The index's writer is an external sort. Beyond 16 MiB it spills its postings, and merges the runs at the end, sixteen at a time. A snapshot's index files simply end sooner.

We did not bound merges by their labels' bytes instead. That would leave seals and purges, which cannot be declined.

## The tests

`TestABlocksFooterIsSmallWhateverItsLabels` and `TestABlockIsRebuiltInBoundedMemoryWhateverItsLabels`, slow tests in `shard`, failed without the fix, with footers of 41 and 82 MB, and with 194 MiB live. `TestAnIndexThatWasSpilledHasTheSameRows` in `shard/diskindex` compares a spilled index with one that was not.

The first cases are now slow tests in `test/cluster`: `TestSealingStaysWithinTheNodesMemory`, `TestRewritingABlockStaysWithinTheNodesMemory` and `TestAMergeOfBlocksStaysWithinMemory`. They fail on the old program. With the fix no node passed its limit, and the merge peaked at 222 of 256 MiB.

## What it cost

A block whose tenant has over 16 MiB of labels or postings writes them to the disk once more, and needs that room for a while. A look-up among labels of kilobytes reads a page of up to 128 KiB. No format changed: older releases read the same tables.

## What failed first

The test of the heap first used a file system in memory, and so measured its own files.

## How it was attacked

We tried labels that all differ, which the first cases did not. That is what showed the third cause.

A second reader ran the first cases of sealing and purging again, and they passed. They then filled the disk at ever later points of a purge that spills, with its input on the disk and only in a bucket. Nothing was lost, no temporary table was left on the disk, and no file was taken for damaged. That is now the slow test `TestAPurgeThatSpillsOutlastsAFullDisk`.

The merge's peak of about 222 MiB is no near miss. It comes while the series are written, and is where the node sets the collector's limit, at 85% of `--memory`. Five runs on two crowded cores had peaks of 220 to 225 MiB by then.
