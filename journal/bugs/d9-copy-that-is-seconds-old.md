# D9: a copy that was seconds old overwrote the newer dashboards in the bucket

Area: Storage, backups and imports

## How it showed

This was left by the fix of [S12](s12-copy-on-the-same-bucket.md). A disk was copied, one dashboard was changed and another added. The node was started from the copy and took 200 writes. The bucket then had the older dashboard, and lacked the added one.

## The cause

The saved index was compared with the log's length at the next save, by when the copy's log had grown past it.

## The fix

It is compared with the index at which the leader's term began. Whatever an earlier leader of the same log saved lies before that, and new writes do not move it. A random number in the documents tells a process which saves are its own. Terms would not do, since the copy may be elected in the very term that the original had.

## The tests

`TestACopyThatIsSecondsOldOverwritesNoNewerDashboard` is the first case, on real processes, and failed without the fix.

## What it cost

One more field in the documents, which earlier releases ignore.

## What failed first

Nothing.

## How it was attacked

By reading, a copy is still not noticed if its log passes the saved index and it then changes leaders, both before its first save, which comes within ten seconds.

A second reader reproduced that with a restart, and it is now [D19](d19-copy-that-is-restarted-at-once.md). On healthy clusters of one and of three real processes, a dashboard that was deleted just before every node was killed did not come back in the bucket.
