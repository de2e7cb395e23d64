# T1435: after a second recovery, a restore gave a later tenant the deleted one's data

Area: Joining, replacing and recovering

## How it showed

An outside test of the fixes to the operator's tools found it. After a recovery, a tenant was deleted and its name used again. A restore rightly passed over it. After another recovery, the same restore did not.

## The cause

A recovery gives a tenant without a baseline the template's. That was the first restore's, and so the fix of T1340 took the tenant for restored.

## The fix

Such a baseline is marked as inherited, and proves no restore of the tenant.

## The test

`TestARestoreThatPassedOverATenantDoesNotCountAsBringingItBack` in `internal/backup`.
