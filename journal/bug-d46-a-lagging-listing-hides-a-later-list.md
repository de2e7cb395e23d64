# D46: a listing that lagged hid the later list from a log that had gone back

## How it showed

We found it by reading the other uses of the listing, after [D45](bug-d45-a-lagging-listing-stops-sealing.md). A partition goes on from an old replica, while the listing still lacks what the lost replicas sealed last. Its leader then kept the list's ID. When the listing caught up, it took the later block for garbage, though that had the only copy of its points.
This needs a listing that lags for longer than the recovery takes.

## The cause

Only the listing said whether another log had gone further. Since [D10](bug-d10-lagging-listing.md) a restore also reads the object `latest`, but a leader did not.

## The fix

`listBucket` reads `latest` too. If that names a list which the listing lacks, and which can be read, it is added. The leader then takes a new ID, as it does when the listing shows that list.

## The tests

`TestALogThatHasGoneBackTakesANewIDThoughTheListingLacksTheLaterList` found the later block among the garbage without the fix.

## What it cost

One small read with each listing. Until a partition has saved its first list, that read counted in `tidemark_bucket_failures_total`, which was [D56](bug-d56-a-healthy-bucket-counted-failures.md).

## What failed first

Nothing.

## How it was attacked

By reading, the listing alone still decided if the read of `latest` failed just then, and does if the lost replicas died before they had saved the list.

A second reader found that a real leader overwrites `latest` before it reads it, which was [D55](bug-d55-a-saved-list-hid-the-later-one.md). They also put junk there: nothing, a path, a block's name, a list that does not exist, and bytes without a checksum. None stopped sealing, changed the ID or made garbage, and the next save replaced each.

## A read that fails

`TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerFailsAsItSeals` in `internal/shard` fails the read of `latest` for one step of the leader, and found the later block among the garbage. Every error was taken for absence.

Now the listing fails too, and its job is tried again later, if `latest` or the list that it names cannot be read. That covers timeouts, broken connections, 5xx, 408 and 429. An answer that the object is missing, any other refusal and a wrong checksum still count as absence, since each can last for good. `TestSealingAndSavingGoOnThoughTheBucketRefusesWhatIsMissing` has a bucket that answers 403 for a missing object of the partition. Its first form refused every missing object, and failed before it sealed: a node cannot write its first claim to such a bucket, with or without this change.

The cost is that while a bucket lists but fails these reads, expiry, mending, rescues and the collection of garbage wait. Sealing waited already if all reads failed, since an upload is read back. A bucket that does not list fails as before.

A second reader saw this test and that of D55 fail with every error taken for absence again. They read each caller of the listing, and none goes on after its error as if the list were absent. They also read how a folder and S3 report a missing `latest`, which a new partition needs in order to seal.
They broke it with a `latest` whose read fails for good, which now stops sealing and is [P63](bug-p63-an-unreadable-pointer-stops-sealing.md).

## What is left

A `latest` that is there, and is refused or damaged just as the leader seals, is still taken for absent. `TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerIsRefusedAsItSeals` shows that, and is marked as expected to fail. Some buckets give that same answer for a missing object, so to wait would stop their sealing for good. A read of a name that cannot exist would tell such a bucket from others, unless every read is refused just then. That was not built.
