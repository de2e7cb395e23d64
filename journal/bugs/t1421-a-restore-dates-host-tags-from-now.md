# T1421: a restore into an existing tenant dates its hosts' tags from now

Area: Storage, backups and imports

An outside test of the fixes to the intake found it.

## How it showed

A count of 10 was backed up, restored and sent again, and its sum was 20.

## The cause

The fix of [T104](t104-datadog-host-tags-are-discarded.md) takes such a tenant's hosts to have been writing without tags, also in the time that the backup covers.

## The fix

None has been tried. The backup's tags could hold for the points up to its time, unless the host was already writing here by then.

## The tests

`TestACountThatIsRetriedAfterARestoreIntoAnExistingTenantCountsOnce` in `test/cluster` shows the rest.

## What ended it

[Host tags are a join](../host-tags-are-a-join.md) since 0.5.0, and the sections above describe 0.4.0. A restore changes no label. For a host whose series are stored with its tags, the backup's tags now hold for the points up to the backup's time, which `TestARestoreIntoAnExistingTenantKeepsTheTagsThatAHostsSeriesWereStoredWith` checks.
