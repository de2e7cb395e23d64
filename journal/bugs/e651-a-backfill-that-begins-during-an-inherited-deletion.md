# E651: a backfill that begins during an inherited deletion can lose points to it

Area: Joining, replacing and recovering

## How it showed

By reading the fix for [G240](g240-an-inherited-deletion-takes-later-writes.md).

## The cause

`deleteCopied` asks the partitions how far back the tenant has been written, and then deletes.

## The fix

An inherited deletion is an entry of its own kind, which names the promotion's term. The log refuses it if it reaches the oldest point that was written in that term. The takeover then tries again, and stops short of that point. The second look after the deletion is gone.

It no longer deletes exemplars either. None are copied, so all that the tenant has were written here.

## The test

`TestAnInheritedDeletionTakesNoPointThatWasWrittenInTheGap`. No test of real processes hits the moment.
