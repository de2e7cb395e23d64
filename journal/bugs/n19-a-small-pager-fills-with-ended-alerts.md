# N19: a pager with little room was full although nothing fired

Area: Rules and the pager

## How it showed

With 16 KiB of room, the 55th alert was refused, although all before it had been resolved and told.

## The cause

Up to 256 KiB of ended alerts were kept for 15 minutes, whatever the room.

## The fix

Ended alerts that nobody needs take at most a quarter of the room for alerts, and a sixteenth of that for the notification log.

## The tests

`TestEndedAlertsMakeRoomForNewOnes`, in `internal/pager/plan`, is the case that showed the bug. It failed on the code from before the fix.

## What it cost

A small pager remembers fewer ended alerts, so a request that arrives very late can more easily make one fire again.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case that showed the bug again, and it passed. Nothing else was tried.
