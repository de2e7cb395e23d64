# D69: a milestone that could not be read counted as absent

Area: Storage, backups and imports

It was left by the fix of [D61](d61-a-stale-leader-sets-the-pointer-back.md).

## How it showed

The listing lags, and `latest` has been set back, so that only the milestones lead to the last list. One of them, or that list, is on a bad sector, or the bucket refuses the read or answers 429. A restore then took the older list, and did not say that it had left anything out.
A leader took a bucket that answered 429 twice in a row for one that refuses what is missing, and went on as if there were no later milestone. A second reader played both in one process.

## The cause

Some buckets answer 403 for an object that is missing. To allow for them, a restore took every refusal for absence, and every error of a disk too. Any status from 400 to 499 is a refusal.

## The fix

The statuses 408 and 429 never stand for absence. A restore takes another refusal for absence only if the bucket also refuses a name that no object has, as a leader does. Otherwise it stops, as it does in any outage. An object on a bad sector is there, so a list that cannot be read is reported as left out.

## The tests

`TestARestoreDoesNotTakeWhatItCannotReadForAbsent` in `internal/backup` and `TestABusyBucketIsNotTakenForOneThatRefusesWhatIsMissing` in `internal/shard` fail without the fix. `TestARestoreFindsTheLatestListThoughThePointerWasSetBackAndTheListingLags` now also has a bucket that refuses what is missing.

## What it cost

A restore from such a bucket makes one more read for each that is refused.

## How it was attacked

A second reader's [random histories](d66-sealing-again-after-a-recovery-deletes-the-next-block.md#how-it-was-attacked) had this fix, with failing reads and buckets that refuse what is missing. They found [D70](d70-a-refused-block-stops-sealing.md) in such a bucket. Another [read the test](../changed-fault-tests.md#milestones) of the change to a restore.

A third had each of the eight reads of that test's restore fail in six ways, in a bucket that says what is missing and in one that refuses it, with and without the change. It mends what it was meant to, but a disk's error for a milestone that is missing then led past the last list, which was [D79](d79-a-missing-milestone-is-taken-to-be-there.md).
In a bucket that refuses what is missing, a refusal of a milestone or a list that is there still looks like its absence, and nothing tells the two apart.
