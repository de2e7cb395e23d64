# K14: repeated leaps of under 15 minutes were all believed

Area: Clocks

## How it showed

On a fake clock, a node restarted 20 times in 200 s, each time 14 minutes further ahead. It then destroyed by a date that was four and a half hours ahead.

## The cause

The proven time followed any leap of under 15 minutes at once, so the next was measured from there.

## The fix

The proven time makes up a small leap only as the node runs, by one second for each second. Leaps that come faster add up to a large one. A node also saves its proven time when it stops, so that ordinary restarts add only the time that it was down.

## The tests

`TestSmallLeapsAddUp` is the case that showed it, and failed without the fix.

## What it cost

A node that is down for longer than it runs, again and again, is treated as after one long stop.

## What failed first

Nothing.

## How it was attacked

Not beyond the first case.

A second reader ran its test again, which passed, and read the change. No new case was tried.
