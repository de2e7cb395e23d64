# E651: a backfill that begins during an inherited deletion can lose points to it

Area: Joining, replacing and recovering

Harm: Lost data

Cause: Old disks and recoveries

**This bug is open.**

## Known issue

A promoted cluster repeats a deletion that the old one had made. If a backfill of the same series and times begins in those very moments, its first points can be deleted. Answers stay marked, and `status` says that a deletion was not repeated whole. No test shows it yet.

## How it showed

By reading the fix for [G240](g240-an-inherited-deletion-takes-later-writes.md).

## The cause

`deleteCopied` asks the partitions how far back the tenant has been written, and then deletes. The log should judge that as it applies the deletion, which needs an entry of its own.
