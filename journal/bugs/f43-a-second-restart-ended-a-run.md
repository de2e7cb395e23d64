# F43: a node that restarted twice in a row ended the wait, though others went on restarting

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). Every failure prolongs the wait alike, whichever node it is, up to the limit of [F14](f14-failure-at-every-try.md). The rest of this page is about version 8 and before.

This is [F14](f14-failure-at-every-try.md) by another road. It can page for data that is only late. From cluster version 8 it is fixed if another node fails next. **It is still open** if the node that restarted twice is then cut off.

## How it showed

In the runs of [C57](c57-late-pages-in-a-long-upgrade.md), silent hosts were awaited until 294 s, though the last restart that found them silent ended at 239 s, and a horizon is 90 s. Node 1 had been rolled back until 204 s, and was then the first to be upgraded again. The restarts of the other two after that prolonged nothing.

Those hosts were dead, so no page was false. But a live sender whose tries are 75 s apart, and each meet the restart of another node, was given up in the same way.

## The cause

One process that ends again and again must not keep a dead host from paging ([F18](f18-a-host-that-died-with-a-node-never-paged.md)). So its second loss counts the series as silent only since its first. No later loss may count from an earlier time than the one before it, or it could bring back a wait that has ended.
Together, these cut every run at a node that ended twice. A sender was then awaited for less time than if that node had stayed away.

## The fix

From cluster version 8, the loss of another node may count from the time of any of the latest losses that are all still in their last horizon (`State.lastSilentSince`). Those hold what it would hold, so it brings nothing back.
Replicas of both releases must keep the same state, so the earlier rule applies until an upgrade is finalized.

## What is left

In a run that another node began, a node restarts twice and is then cut off. A sender that has met the run at each try, and now keeps to that node, is given up a horizon after the node's first restart. After one restart it is awaited until the node is back. Version 7 does the same.
The first fix covered this, and caused [F44](f44-a-crash-loop-held-a-dead-host-again.md). What has not been built is to go on with the run at any loss, and to take that back if the same node turns out to have ended again. `TestANodeThatRestartsTwiceAndIsThenCutOffDoesNotEndARun` is marked as failing.

Another node's failure also comes too late once a horizon has passed since the first of the two restarts. That is part of [F14](f14-failure-at-every-try.md#what-is-left).

## The tests

`TestANodeThatRestartsTwiceDoesNotEndARunThatOthersGoOnWith` fails without the fix, and also demands that a dead host is given up after the run. `TestOneProcessThatKeepsEndingDoesNotCarryOnARun` and `TestRestartsInAnyOrderBringBackNoWait` guard the other side.
The simulation passed with 150 seeds. In its `crash-loop`, doubtful pages took 63 s at the median and 111 s at most.

On three real nodes with a horizon of 40 s, a series fell silent as they began to restart in the order 0, 1, 1, 2, 0, 1, which took 100 s. Its tenant's watermark passed its last point after 60 s without the fix, and after 140 s with it. That is one run each.

## What it cost

A host that dies in such a run pages a horizon after its last restart, as it does in any other. So one node in a crash loop now holds that page for as long as other nodes fail too, less than a horizon apart.

## What failed first

At first a further loss of the same node could go on with the run too, which was [F44](f44-a-crash-loop-held-a-dead-host-again.md).

## How it was attacked

A second reader found F44. They also played 1,500 random histories of stops, kills, pauses and outages on a fake clock, and the tenant's watermark never went back.
In about 120 of them, with the fix or without it, a later failure made a silent series wait again. In those that were looked at, it never waited from before the tenant's watermark, so that costs only time.

For the meeting with [F36](f36-short-outages-held-every-tenant-for-good.md), 16 histories had such a run and then 90 minutes of short outages. If no node restarted meanwhile, the dead host was given up during the outages. If two nodes restarted every few minutes, it was awaited to the end, and given up within 200 s of it.
