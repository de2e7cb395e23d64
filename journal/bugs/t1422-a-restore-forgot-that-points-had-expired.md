# T1422: a restore forgot that points had expired

Area: Storage, backups and imports

## How it showed

An outside test of the fixes to the intake found it. A tenant's retention was raised before or after its restore. Answers lacked the points that had expired in the source, and had no warning.

## The cause

A raise leaves a warning only if some shard has dropped points, and the new cluster's had not.

## The fix

The restore carries that fact. If the retention is longer here already, the source's becomes a former one.

## The test

`TestARetentionThatIsRaisedAroundARestoreWarnsOfWhatHadExpired` in `test/cluster`.
