# Who commits a list of blocks: the log, or the bucket?

Date: 2027-01-08. Status: current, but sealing by version 8's rules [has been replaced](version-8-leaves-the-bucket.md), and so have [deletions beside lists that are set aside](open-recoveries.md).

## The problem

The log owned each partition's list of blocks, and the leader saved a copy in the bucket afterwards. But a log can go back, in a recovery or with an old disk, and a bucket cannot.
A log that had gone back reused its list's ID and its serial numbers. It then had to find its own lost future, through listings, `latest` and milestones, and copy points out of it.
Each fix added a case, and [D59](bugs/d59-a-block-in-doubt.md), [D70](bugs/d70-a-refused-block-stops-sealing.md), [D72](bugs/d72-no-salvage-from-a-list-of-another-id.md) and [L70](bugs/l70-a-recovery-repeats-a-copys-deletions.md) stayed open.

## What won

Each partition has one object, `head`, which changes only by a conditional write. [The format](../docs/formats/block.md#the-head) has the rules. The invariant:

- No point leaves the bucket that a head has had, unless it is deleted or expires.
- Every block that the head names exists.
- Each serial number in those blocks means the same series in the log that reads them.

A chain of immutable manifests lost by argument. Once a link is collected, a stale writer can create it again.

## Where the first design was changed

These were decided by reading the code and its tests. The losers were not built.

| The design said | What was built | Why |
|---|---|---|
| A cut is known by its term and index | By a chain of hashes, with a random number in each cut | Two runs from one old disk go through the same terms and indexes |
| `recover` rewrites the head, to fence the old leaders | It only reads. The recovered leader writes the new life | Somebody who rehearses `recover` on a copy of a disk would fence the real cluster |
| An old disk stops sealing and asks for `recover` | It marks its answers, sets the head aside and goes on | It takes writes meanwhile, and opening it from the head would lose those |
| The survivor's files are kept aside | The head is taken only if it covers the log and has all its blocks | No command could have read such files |
| An unreadable head stops sealing until it is mended | A leader replaces a head that is missing or damaged, under a new ID | One write during the fault `bucket-damaged` would stop a partition for good |
| The bucket's records of deletions go | They stay, and the head has the tombstones too | A head knows nothing of exemplars or a tenant's tokens |
| The disputes between replicas go | They stay | Only they protect against a copy at the same address while the third replica is up |
| A folder needs a lock | A writer removes the others' temporary files before it compares | A paused node would keep a lock |

Google's store needs generation numbers in place of `If-Match`. That was not built, for want of a store to test it on. A node finds out by itself if a store ignores the conditions.

## The oracle

`TestTheHeadKeepsEverySealedPointThroughAnyHistory` runs real shards and block stores. Any replica may lead however stale it is, and the world goes on inside its requests.
There are late writes and deletions, lagging listings, lost and damaged heads, a replica with a copy of the bucket, upgrades, resets, old disks, recoveries with uncommitted tails, and lost majorities that keep running.
The oracle knows only which points each log wrote and deleted. A history has about 1,000 steps and takes about a second. The last run held in 2,000 of 2,000, and CI runs eight.

It found these in the first build:

| What went wrong | The fix |
|---|---|
| A restore read a leftover list of version 8, which a head that was set aside had taken over from | It skips any list that a head follows |
| A survivor that had never sealed was opened from an unrelated head, and lost its points | Only a shard without series may be |
| A shard that was opened from a head took on the marks of unsealed periods, and sealed those empty. Another disk then took that head for its own | Those marks are changed |
| A head that was damaged on its way twice was taken for lost | Both reads must give the same bytes |
| A stale leader, or one with a copy of the bucket, marked a healthy partition's answers | The log is asked after the listing, and the majority before a mark |
| A late head marked the answers of a log that had all its cuts | Only a missing cut or block does |
| Copies that were made for a line which never began stayed for good | They are named so that the head's line collects them |

The oracle was wrong too. It forgot that a mark is in the log, and demanded the unsealed points and the deletions of a log that an operator had already given up for another. Its damaged reads always lost the first byte, and now hit a random one, so a store that spoils only the head, and alike at each read, is not covered.

Two of the first 500 histories ended before any head was made, one with a lost block and one with a leader that refused its bucket. A replica could then have a copy of the bucket while the lists were of version 8, and the first head waited until nothing else was left to do.
The first head now comes before merging. They were later traced to [D330](bugs/d330-a-list-of-version-8-keeps-a-copys-block.md).

To see that the oracle has teeth, we took out one rule at a time:

| Without | Histories of 60 that failed |
|---|---|
| The condition on the write | 45 |
| The head's serial counter | 22 |
| Renaming the blocks that another line has replaced | 17 |
| Repeating the head's tombstones | 8 |
| The majority's reading of the head | 5 |
| Marks, comparing periods' numbers instead | 3 |
| Lowering the blocks' `purged` in a recovery | 2 |
| The check that the survivor has not run since the head | 2 |
| The fence of lives | 0. Two live logs then set each other's heads aside and lose nothing. The test fails since nobody is fenced |

## What it costs

- Nothing could be deleted yet, since an upgrade goes on sealing lists of version 8. That code is in the files named `v8_*.go`.
- A node that has moved seals nothing for 40 s, and a change of bucket takes a request.
- An old disk no longer copies its points out of merged blocks. It needs the restore that its later points needed anyway.
- By the code, each list takes one more write, and about six small reads with three replicas. A deletion writes one head in each of its partitions, and waits up to two seconds for that. Neither was measured with many tenants.

On one node that was upgraded from 8159ec6b, all 403 partitions with blocks had a head 15 s after finalizing, and a restore from the bucket gave all 6,000 points.

## How it was attacked

A second reader took back what the oracle had come to excuse, and used real processes as an operator would.

| What broke | The fix |
|---|---|
| A lost node turns up after a recovery, and is recovered in its turn. Its shard was opened from the head, which dropped points that only it had. The oracle excused that, and without the excuse 14 of 300 histories failed | A head of a later life is always set aside. Our first fix still took its list, or opened an empty shard from it, and 9 of 2,000 histories then lacked a point or had a deleted one back |
| A recreated container counts as moved, and sealed nothing until somebody deleted `CLUSTER/shared` | It seals once no other process has claimed its ID for 40 s |
| A cluster whose store ignores `If-Match` could be finalized without a word. By the code, its partitions without blocks then never sealed | Finalizing tries the bucket first, and refuses. A full stop ends at version 8 |
| With several survivors, the one that kept the catalog read only its own partitions' heads, and could miss that a name had a later tenant | It reads those of all revived partitions |
| A copy of the bucket at version 8 leaves a missing block in the list, as in 8159ec6b | Open, as D330. No history lost a point |

**A moved node cannot be told from a copy whose original is stopped.** So we asked what such a copy may safely do. It may add cuts: the original then finds a foreign head, sets it aside and marks its answers, and the marker has kept all its blocks.
It may not raise the head's life or set a head aside, since a rehearsal from the disk of a replaced node meets no rival while the real cluster runs. Our first rule stopped there, and was wrong. Expiry takes no cut, so the original would have logged the list of a copy with a shorter retention. A node that may be a copy now expires nothing.
As in 8159ec6b, nothing is deleted from the bucket after a move until the marker is.

**These held:** an old disk beside a healthy majority catches up, with no mark and nothing set aside. After two of five nodes were recovered from a head that was ahead of both, a recording rule had every window once. It went on after about 100 s, while the lost intakes froze the watermark. Our test first demanded the points of a tenant that the recovered catalog had never heard of. They are kept, and are read once a write has made that tenant again. By reading, no write can carry a serial number from before the shard was opened from the head, since a leader takes none until it has applied an entry of its own term.

With these fixes the stricter oracle held in 2,000 of 2,000 histories.

**The oracle still leaves out two histories,** which [the manual](../docs/backup.md#samples-that-are-set-aside) names:

- A majority goes on from old disks that have all the head's cuts, and an operator later recovers a newer disk. The two logs part within one period and one life, so the head looks like that disk's own future, and its unsealed points go. The cluster had lost those already, when most of its disks went back at once.
- A store gives the same wrong bytes for the head at every read, and right ones for all else. No reader can tell that from a damaged head, which the oracle has. It does not have that together with a log that has gone back, since both records of the later blocks are then lost.

## What is left

These are the author's doubts. They come from reasoning, unless a run is named. [A later page](judging-the-storage-limits.md) judges them, and mends two.

- `reopenFrom` drops the survivor's own shard and keeps no files aside, though `recover` checks only that the head's blocks exist, and not their hashes. Any new field of `Shard` that follows the log must be reset there. A resharding's fences have not been tested across it.
- Marks hash `sh.clock`, `serial` and `period.points`. If one of them ever differs between replicas, a new leader takes its own head for foreign, and marks answers.
- An old disk is noticed only if the head has a cut that it lacks, and only once it leads and reaches the bucket.
- Blocks that are set aside are never deleted. A lost head and a late write can set a healthy partition's head aside.
- An upgraded partition keeps version 8's lists while its bucket is unfit or a deletion cannot be purged. Only the log says so.
- L70 is closed for points only. Exemplars and a deleted tenant's tokens still need the record in `deletions/`.
- The oracle also lacks retention, claims, disks from version 8, and lost blocks together with a log that has gone back. Its bugs showed in as few as 1 of 2,000 seeds, so run `-head-seeds 2000` after any change. Block names are random, so a seed does not always repeat.
- A folder's `Swap` needs coherent listings and renames, and was not tried on NFS. Google's generation numbers are not built. Amazon's S3, roles and FIPS endpoints were never contacted.
