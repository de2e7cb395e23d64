# T840: a restore deleted a team's corrected records, and put the wrong ones back

Area: Joining, replacing and recovering

## How it showed

An outside test of the fix of [T233](t233-records-of-lost-time.md) found it. No release had it.

A rule recorded `cents / 10`, and a backup was taken. The team corrected it to `cents / 100`, deleted the series and ran `rules replay --record`. After a recovery that lost nothing, the restore made all 360 points 70 again, for 7, and exited with 0.

## The cause

*A restore keeps the points that are there.* The restore took any difference from the backup for the recovery's doing, back to the start of the retention.

## The fix

Commit 27a33830 is undone. [The second fix](t233-records-of-lost-time.md#the-second-fix) of T233 says how it avoids this.

## The test

The code of the cause is gone. `TestARestoreKeepsWhatRulesRecordedAndTheManualsStepsMendIt` asserts that every point of a group that was edited after a recovery outlasts two restores. T233's page names the other tests.
