# K27: in a large cluster, a storage node that led nothing stayed in doubt about the time

Area: Clocks

## How it showed

A reader of [K23](k23-dated-by-a-time-in-doubt.md) suspected it. On a fake clock, in a cluster of 120, a storage node without an intake was restarted, and led no partition. Its time stayed in doubt, even with a right clock. Such a node takes no rule groups, issues no tokens, and marks each query that names no time after waiting for 8 s.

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

A second reader saw the test fail without the fix. On a fake clock, every clock of 120 nodes was then stepped by a minute, since a node that asks so seldom might give short answers meanwhile. With the first fix of [K29](k29-short-answer-after-a-step.md), it was in doubt for just as long as it was behind.
