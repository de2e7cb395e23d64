# T1525: a restore from the bucket records a deleted metric again

Area: Storage, backups and imports

## What went wrong

If a recorded metric is deleted after `recover --without-bucket`, and its input is not, `restore --from-bucket` records it again for the lost time. Restore before you delete, or delete again.

## How it showed

An outside test of the operator's tools found it on real processes, at b21bbbbe. The series had lived only in the lost time. The restore exited with 0, and said that it had put the records back. It does not show if the input is deleted too. 1a1dfa2e mends no records, but has A49.

## The cause

From reading: `findProvisional` in `backup` compares the cluster's count of deletions with that of the source's catalog. The bucket's catalog is the cluster's current one, so they never differ.

## What fixed it

[A recovery is a state with an end](../open-recoveries.md). The deletion gets 409 until the recovery has ended, and then 503 until the rule has made up the lost time. A restore records nothing. `TestARecordThatIsDeletedAfterARecoveryIsNotRecordedAgain` plays it.
