# D79: a restore takes a missing milestone to be there, and passes the last list

**This bug is open.** It was caused by the fix of [D69](bug-d69-an-unread-milestone-counts-as-absent.md).

## How it shows

A second reader played it in one process. The listing lags and `latest` has been set back, so that only the milestones lead to the last list. The disk gives an error each time that one of them is looked up, though it was never written.
The restore goes on to a version that no list has reached, finds no such list, and takes the older one without a word. Before that fix it found the last list here, but passed over one whose milestone was on a bad sector, which is the likelier.

## The cause

An error of the disk is taken to show that the object is there. It shows neither that nor the opposite.

## What is left

All of it. If a milestone could not be read and the search ends at no list, the restore should say that it may have left points out. It was found too late for a fix to be attacked.

## The test

`TestARestoreFindsTheLatestListThoughAMissingMilestoneCannotBeLookedUp`, in `internal/backup`, is marked as expected to fail.
