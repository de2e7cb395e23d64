# S12: a copy of a cluster on the same bucket spoiled the restore from it

Area: Storage, backups and imports

## How it showed

A copy ran for seconds. After the original's next merge, `restore --from-bucket` exited with 1 and loaded no rules. An old copy also overwrote the newer dashboards in the bucket.

## The cause

The copy's list stays for ever, and names blocks that the original later merged and deleted. And a start from an old disk keeps the partition's life, so the dashboards that it lacked looked deleted.

## The fix

A restore goes on without a missing block. It does not count one as lost if the list that built it is in the bucket and has replaced it, since that list's blocks have the points. The documents record how far the log was committed. A partition that is behind that treats them as after a recovery, and keeps what is newer or missing. Comparing the dashboards' times instead would trust the clocks, and miss a dashboard that the copy never had.

## The tests

`TestARehearsalDoesNotBreakARestoreFromTheBucket` and `TestAnOldCopyOfAClusterOverwritesNothingNewerInTheBucket` are the first cases, on real processes. They fail with the program from before the fix. `TestAStartFromAnOldDiskKeepsTheNewerDashboards` adds a dashboard that the copy lacks.

## What it cost

One more field in the documents, which earlier releases ignore.

## What failed first

Nothing.

## How it was attacked

By reading, a copy that is only seconds old, or that takes more writes in its first ten seconds than it had missed, passes the recorded index before it saves, and is not noticed.

A second reader reproduced that on real processes, as [D9](d9-copy-that-is-seconds-old.md), which is fixed. The first case of the old copy passed as it was written. That of the rehearsal no longer ran, because a copy now refuses to start beside its original. It passes once the copy has [another secret](../changed-fault-tests.md#storage-backups-and-imports).
