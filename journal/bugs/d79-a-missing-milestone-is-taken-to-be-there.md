# D79: a restore takes a missing milestone to be there, and passes the last list

Area: Storage, backups and imports

It was caused by the fix of [D69](d69-an-unread-milestone-counts-as-absent.md).

## How it shows

A second reader played it in one process. The listing lags and `latest` has been set back, so that only the milestones lead to the last list. The disk gives an error each time that one of them is looked up, though it was never written.
The restore goes on to a version that no list has reached, finds no such list, and takes the older one without a word. Before that fix it found the last list here, but passed over one whose milestone was on a bad sector, which is the likelier.

## The cause

An error of the disk is taken to show that the object is there. It shows neither that nor the opposite.

## The fix

A restore first takes such a milestone to be there. If that leads to no list, it takes it to be missing and searches again. It then also reports that the points which were sealed last may be left out, since with several such errors neither guess need be right.

## The tests

`TestARestoreFindsTheLatestListThoughAMissingMilestoneCannotBeLookedUp`, in `internal/backup`, is the case that showed the bug. It now fails each of 32 milestones in turn, and demands the latest list where it used to accept an error too. `TestARestoreSaysSoIfUnreadMilestonesMayHideTheLatestList` has two that cannot be read. Both fail without the fix.

## What it cost

After such an error, a restore makes a few more reads, and reports something as perhaps left out even if its second search did find the last list.

## How it was attacked

A second reader had every set of up to three of the first 32 milestones fail, in 5,984 searches behind a stale `latest`. In 5,744 the restore found the last list, and in each of the others it said that points may be left out or failed. When no milestone at all can be read, the search ends, and the restore says so too.
Both tests fail without the fix, and they [agree with the change](../changed-fault-tests.md#a-missing-milestone-that-cannot-be-looked-up) to the first. They found no new bug. All of this was in one process.
