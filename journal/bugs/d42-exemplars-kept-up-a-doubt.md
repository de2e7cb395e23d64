# D42: exemplars that were too new made a node doubt its right clock, and refuse their sender for good

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D40](d40-an-old-point-hid-a-wrong-clock.md). All three nodes were killed, and one came back 33 s before the others. Its only sender kept repeating a late point with an exemplar an hour ahead. It still got 503, "every sender is far ahead of this node's clock", when the run ended 15 s after their return. A sender with a good exemplar got through.

## The cause

Each such request counted as a vote that the clock was slow. After more than ten in 30 s the node refused them, and only a point that is current or is taken ends that count. So the sender's retries kept up the doubt.

## The fix

An exemplar has no vote on the time. It is still refused under any doubt that has another cause.

## The tests

`TestExemplarsThatAreTooNewKeepNoPointOutOfANodeWithARightClock` in `test/cluster` shows it on one node. It got 503 without the fix. With it, the case of three nodes got 204 within 2 s of their return.

## What it cost

A node that has no other sign of its slow clock than exemplars goes on leaving them out, where it used to refuse them after 30 s. That is part of [K10](k10-slow-clock-alone.md).

## What failed first

A rate limit did not show the bug, since it refuses a request before its times are read.

## How it was attacked

A second reader undid the fix, and its test failed with the 503. With the fix it passed. Reading the code found no other way by which an exemplar votes.

A doubt that points have raised still keeps such a sender out. On one node with a right clock, 13 requests had points an hour ahead, and then stopped. From 31 s later, a late point with an exemplar an hour ahead got 503 five times in 32 s.
One ordinary request ended that, and the next try got 204. It needs a node that stores nothing else meanwhile, and is the recorded cost of [K10](k10-slow-clock-alone.md)'s rule, which this fix has not made worse.
