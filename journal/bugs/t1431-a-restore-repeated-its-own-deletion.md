# T1431: a second restore from the bucket took the first one's deletion for a team's

Area: Storage, backups and imports

## How it showed

An outside test of the fixes to the operator's tools found it. A restore was killed after it had deleted wrong records, and before it wrote the right ones. The next run left the hole. No release had it.

## The cause

The fix of A49 applies every later deletion to the blocks that were set aside, and those held the right records.

## The fix

A restore marks its deletion as its own, with the header that its writes have. The bucket's copy says so, and a later restore passes over it.

## The test

`TestARestoreFromTheBucketThatIsKilledAfterItsOwnDeletionIsRunAgain` in `test/cluster`.
