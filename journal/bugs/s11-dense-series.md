# S11: one dense series took a snapshot past the node's memory

Area: Tenants, strangers and overload

## How it showed

One series got 40 million equal points, a millisecond apart, within the default rate. A node of 512 MiB reached 917, and so would each replica.

## The cause

A point takes one byte in a head, and sixteen or more once it is decoded. A snapshot decoded a series' whole stream at once. So did a seal, although it then took the points in slices of time.

## The fix

A stream is decoded in pieces of 256 KiB. A snapshot writes each piece as it comes, for as long as they are in order of time. The rest of a stream that is not goes to further files, which may overlap, and which the snapshot then merges as it does any others. A seal keeps of each piece only what lies in its slice.

Starting a new head for each million points of one series would have been simpler, but every head has an entry for each of the shard's series.

## The tests

`TestADenseSeriesIsWrittenOutInBoundedMemory` in `shard` failed without the fix, for a snapshot and for a seal. `TestTheFirstValueStaysInALongStreamThatIsOutOfOrder` guards the further files. The first case is now the slow test `TestASnapshotOfADenseSeriesStaysWithinTheNodesMemory`, which fails on the old program and passes on this one.

## What it cost

A seal that finds such a series still in a head decodes it once for each slice. A snapshot still makes one copy of the stream, which is as large as the series is in the head.

## What failed first

Nothing.

## How it was attacked

We tried a long stream that covers the same times again and again. A slice of one millisecond cannot be halved, so a seal now stops at its first point.

A second reader ran the first case again, and it passed. They also wrote 2.7 million points to one series at random times, with repeats, eight times over, with snapshots and a deletion in between. Reads from the head, after snapshots and after the seal all agreed with a plain map of first values.
