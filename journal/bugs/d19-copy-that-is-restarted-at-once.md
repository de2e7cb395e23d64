# D19: a copy that was restarted at once overwrote the newer dashboards in the bucket

Area: Storage, backups and imports

## How it showed

This was left by the fix of [D9](d9-copy-that-is-seconds-old.md). A node started from a copy of its disk that was seconds old, took 200 writes, and was restarted within ten seconds, before its first save. The bucket then had the older version of a dashboard, and lacked one that was added after the copy was made.

## The cause

The second term began after the saved index, so its leader took the saved documents for those of an earlier leader of its own log. No index or term can tell the two apart, since a copy uses the same ones again.

## The fix

The leader reads the documents, commits a random mark to the log, and only then saves them, with that mark. So a log that has the mark has all that was saved, and one that lacks it keeps what is newer in the bucket.

A partition remembers eight marks. Each entry also names the mark that is in the bucket, which keeps that one among them however many saves fail.

## The tests

`TestACopyThatIsRestartedAtOnceOverwritesNoNewerDashboard`, a slow test in `test/cluster`, is the first case. It failed with the program from before the fix, and passes. `TestTheMarkThatIsInTheBucketOutlastsFailedSavesAndARestart` in `partition` checks what is remembered.

## What it cost

From cluster version 4, a new kind of entry for each save, and up to 64 bytes in a snapshot. Documents that were saved before that are judged as they were. If the bucket carries out a save after more than six later ones have failed, its mark is forgotten, and the bucket may keep a dashboard that was deleted meanwhile.

## What failed first

Nothing.

## How it was attacked

A second reader saw the first case fail with the marks turned off, and read how marks are kept through failed saves. They found nothing. With this area's gates on cluster version 4 taken away, the upgrade test failed as it should: the earlier release refused a snapshot with an unknown field. They also reset a partition on the only survivor of three, as the backup guide says, wrote to it, and waited over two minutes. A restore from the bucket then brought back the earlier points and dashboard.
