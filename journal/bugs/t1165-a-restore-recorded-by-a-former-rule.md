# T1165: a restore recorded the lost time by a rule's former text

Area: Joining, replacing and recovering

## How it showed

An outside test of the fixes to [T233](t233-records-of-lost-time.md) found it. No release had it.

While the later survivor was down, a team added `by (site)` to a recorded sum, and a backup was taken. After the recovery and the restore, the lost time had the backup's series and also one without `site`. Their sum was 80 for 40, and the restore exited with 0.

## The cause

*A window is recorded only by the text that ran in it.* The mending evaluated the survivor's rules, and stored their results beside the backup's records.

## The fix

Nothing is taken from the rules of a group that the backup has in a later edition, or that was deleted before the backup (`outdatedGroups` in `backup/records.go`). Nor does any rule add a series to a window of which the backup has records. The backup's records are put back. If others differ, the restore names the metric, and exits with 3.

To evaluate the backup's text would be a guess too: the former one ran before the edit and after the recovery. What that has recorded itself after the recovery stays, and is part of what is left of T233.

## The test

`TestARestoreRecordsNothingByARuleThatWasEditedInTheLostTime`.
