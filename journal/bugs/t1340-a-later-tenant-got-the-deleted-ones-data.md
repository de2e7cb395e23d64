# T1340: after a recovery, a restore gave a later tenant the deleted one's data

Area: Joining, replacing and recovering

## How it showed

An outside test of the operator's tools found it. A tenant was deleted after a backup, and its name was used again. After a recovery and a restore, the later tenant read the first one's points and dashboard.

## The cause

*A restore that fills in a loss brings back no deleted tenant.* It inferred a deletion from baselines, and the recovery had given the later tenant one of the backup's cluster.

## The fix

The catalog knows when each name was last deleted. A tenant stays deleted if that is later than its generation in the backup. The exception is a catalog that had missed the deletion before that generation, since it may only have made that one again. `--tenant` and `--replace` still bring a tenant back.

## The test

`TestARestoreThatFillsInALossBringsBackNoDeletedTenant` in `test/cluster`.
