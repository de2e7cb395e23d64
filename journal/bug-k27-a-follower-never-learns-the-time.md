# K27: in a large cluster, a storage node that led nothing stayed in doubt about the time

## How it showed

A reader of [K23](bug-k23-dated-by-a-time-in-doubt.md) suspected it. On a fake clock, in a cluster of 120, a storage node without an intake was restarted, and led no partition. Its time stayed in doubt, even with a right clock. Such a node takes no rule groups, issues no tokens, and marks each query that names no time after waiting for 8 s.

## The cause

Beyond 100 nodes, an intake sends no heartbeats to a node that only follows. And only a node without replicas asked others for the time.

## The fix

A node that hears no intake and leads nothing asks the intakes. It asks in each round until it has a proven time, and then once a minute. Such nodes do not ask each other, since two could swap their times for ever.

## The test

`TestAStorageNodeThatLeadsNothingInALargeClusterLearnsTheTime`, with a clock that is right, behind and ahead. It fails without the fix. We did not run so many real nodes.

## What it cost

One call a minute for each such node.

## What failed first

It first asked every second, which undid the sparing of followers. `TestALargeClusterSparesFollowersAndStillFailsOverWithoutAFreeze` showed that.

## How it was attacked

No second reader has attacked it yet.
