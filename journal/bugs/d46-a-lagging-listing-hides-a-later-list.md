# D46: a listing that lagged hid the later list from a log that had gone back

Area: Storage, backups and imports

## How it showed

We found it by reading the other uses of the listing, after [D45](d45-a-lagging-listing-stops-sealing.md). A partition goes on from an old replica, while the listing still lacks what the lost replicas sealed last. Its leader then kept the list's ID. When the listing caught up, it took the later block for garbage, though that had the only copy of its points.
This needs a listing that lags for longer than the recovery takes.

## The cause

Only the listing said whether another log had gone further. Since [D10](d10-lagging-listing.md) a restore also reads the object `latest`, but a leader did not.

## The fix

`listBucket` reads `latest` too. If that names a list which the listing lacks, it is added, unless the bucket says that there is no such object. The leader then takes a new ID, as it does when the listing shows that list.

**A `latest` that cannot be read is never taken for absent,** whether the read times out, is refused or fails its checksum. The listing then fails too, and its job is tried again. A replica does without `latest` only under an ID that it has chosen itself since it was opened. A log goes back only while its replicas are closed, so no other log can have gone on with such an ID.

That also gives a way out of a failure that lasts: the leader takes a new ID, which is right whether or not its log has gone back. [P63](p63-an-unreadable-pointer-stops-sealing.md) has the details.

## The tests

These are in `internal/shard`. Each found the later block among the garbage without its part of the fix.

- `TestALogThatHasGoneBackTakesANewIDThoughTheListingLacksTheLaterList`.
- `TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerFailsAsItSeals` fails the read for one step of the leader.
- `TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerIsRefusedAsItSeals` answers it with 403. It was the marked test, and passes unchanged.

`TestSealingAndSavingGoOnThoughTheBucketRefusesWhatIsMissing` and `TestJunkInThePointerStopsNothingAndIsReplaced` check that the fix stops nothing.

## What it cost

One small read with each listing. Until a partition has saved its first list, that read counted in `tidemark_bucket_failures_total`, which was [D56](d56-a-healthy-bucket-counted-failures.md).

While a bucket lists but fails that read, sealing, expiry, mending, rescues and the collection of garbage wait. If only `latest` fails, that lasts one to eight minutes.

## What failed first

The first fix took every error for absence. The second waited after a timeout, a 5xx, a 408 or a 429, but still took a refusal or a wrong checksum for absence, since each can last for good. So it left this bug for those errors, and made a 5xx that lasts into P63. No error says whether it will pass, so the third fix does not sort them.

We weighed two other ways, and built neither. To read a name that cannot exist tells whether a bucket refuses what is missing, but not while it refuses every read. To write an object and wait until the listing shows it proves nothing if a listing shows a node's own writes first, as a cache would.

## How it was attacked

A second reader found that a real leader overwrites `latest` before it reads it, which was [D55](d55-a-saved-list-hid-the-later-one.md). They also put junk there: nothing, a path, a block's name, a list that does not exist, and bytes without a checksum. None stopped sealing, changed the ID or made garbage, and the next save replaced each.

A second reader of the second fix read each caller of the listing, and none goes on after its error as if the list were absent. They broke that fix with a `latest` whose read fails for good, which was P63. [Its page](p63-an-unreadable-pointer-stops-sealing.md#how-it-was-attacked) has the attack on the third.

[The early check at version 8](../promise-check-at-version-8.md#fixes-that-had-not-run-on-real-nodes) played it on three real nodes of 755861b2, behind a proxy of S3 whose listings lagged. Two nodes sealed a block and were lost, and the third was recovered. Minutes later the listing showed the block, and then its list.
The block stayed, and a restore from the bucket had its point. So it was when `latest` got 403 for the first 30 s, and for the first 200 s, during which nothing was sealed. With the second fix and 30 s of 403, the block was deleted.

## What is left

A stale leader can set `latest` back, which was [D61](d61-a-stale-leader-sets-the-pointer-back.md). Since its fix, a leader also goes by milestones, and does without `latest` if those answer.

By reading, the listing alone still decides if the lost replicas died before they had saved their list. That loses nothing more than the recovery did. No restore could have used the blocks that only such a list names, and a leader deletes no block that a list has replaced until it has saved that list.
