# T1342: a tenant that was deleted after a recovery came back

Area: Joining, replacing and recovering

## How it showed

An outside test of the operator's tools found it. The survivor had missed one change that the backup had. A tenant was deleted between the recovery and the restore, which brought back its points and rules.

## The cause

A missing tenant counted as deleted only if the catalog had seen all that the backup had.

## The fix

That of [T1340](t1340-a-later-tenant-got-the-deleted-ones-data.md). A tenant that the survivor merely never knew has no record of a deletion, and is restored.

## The test

`TestARestoreThatFillsInALossBringsBackNoDeletedTenant` in `test/cluster`.
