# N16: a receiver that was down was not told of an alert that was muted only at first

Area: Rules and the pager

## How it showed

An alert was silenced for two minutes, fired unmuted for 30, and ended. When the receiver came back, it heard only of another alert.

## The cause

A late flush sent an ended alert only if it was unmuted at both its first and its last moment.

## The fix

It is also sent if it was unmuted at any flush that was missed. At most 64 of those are looked at, evenly spread.

## The tests

`TestWhatCameAndWentIsToldIfItWasMutedOnlyAtFirst`, in `internal/pager/plan`, is the case that showed the bug. It failed on the code from before the fix.

## What it cost

An alert that was silenced only towards its end is now sent too, as it would have been on time.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case that showed the bug again, and it passed. Nothing else was tried.
