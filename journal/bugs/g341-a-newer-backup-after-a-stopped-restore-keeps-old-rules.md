# G341: after a stopped restore, a newer backup leaves the older one's rules

Area: Storage, backups and imports

## How it showed

An outside test of 5805f5d4 found it. A restore of Monday's backup was killed, and Tuesday's was restored. That kept Monday's rules, pager and dashboards as later edits, and exited with 0. It did so at 10 of 22 places of the kill. f5a61808 left them too, but exited with 3.

## The cause

The fix of E310 saves a baseline with only the settings. What the restore stored after that was in no baseline, and had been saved after the newer backup began, so it passed for an edit.

## The fix

Before a restore stores a group, a pager or a dashboard, it adds the item's sum to the baseline, as one that is being loaded. A newer backup replaces an item that has such a sum. That needs cluster version 12, and costs one more change of the catalog for a tenant with dashboards.

## The test

`TestANewerBackupReplacesWhatAStoppedRestoreHasLoadedAndNoEdit`.
