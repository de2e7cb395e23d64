# T1421: a restore into an existing tenant dates its hosts' tags from now

Area: Storage, backups and imports

Harm: Wrong answers

**This bug is open.** An outside test of the fixes to the intake found it.

## Known issue

After a restore into a tenant that exists, Datadog points from before the restore lack their hosts' tags, so a retried count is stored twice. Let the restore create the tenant.

## How it showed

A count of 10 was backed up, restored and sent again, and its sum was 20.

## The cause

The fix of [T104](t104-datadog-host-tags-are-discarded.md) takes such a tenant's hosts to have been writing without tags, also in the time that the backup covers.

## The fix

None has been tried. The backup's tags could hold for the points up to its time, unless the host was already writing here by then.

## The tests

`TestACountThatIsRetriedAfterARestoreIntoAnExistingTenantCountsOnce` in `test/cluster` is marked as expected to fail.
