# F8: the roll call left out small and slow senders

Area: Late data

**This bug is settled** as a limit in [the guarantees](../../docs/guarantees.md). Only a sender can say when its next point is due. One that has been silent for 20 minutes has the record of one that has ended. Awaiting all that ever wrote to a lost node would withhold true pages for senders that are long gone. `TestASenderThatHasBeenSilentForOverTwentyMinutesIsNotAwaited` asserts the limit. The rest of this page is about version 8 and before.

**It stayed open for senders that write less often than every 20 minutes.**

## How it showed

Also known as W10. One host of 200 knew only a node that was down for four minutes, and paged three times. So did senders that had last written over 62 s before the loss.

## The cause

A roll closed once nine tenths of its series had turned up, and looked back only 62 s.

## The fix

The wait for stranded series, from [F2](f2-waits-ended-on-a-timer.md), lasts while a single one is missing. At first it looked back five minutes, as PromQL does for a point. But a rule such as `absent_over_time(x[20m])` reads a slower sender, and paged.
From cluster version 4 on it takes every series of the lost node that the shard still knows, which is at least the last 20 minutes.

## What is left

A shard forgets a series after 20 minutes without a point, so that it stops counting towards `max_series`. From then on the partition's state is the same as if that sender had never written.
Nothing tells a slow sender from a pod that ended without a stale marker. The marked test's sender writes every 5 s and then pauses for half an hour, which is just what the partition sees of a pod that has ended. Whatever awaits the one awaits the other, and holds its tenant for a whole outage.

A sender that has always been slow can be told from such a pod, so we built a prototype. A shard kept a series for 70 minutes if it had been written only once, or last after a gap of over 10 minutes. In the simulation:

| Story | Now | Prototype |
|---|---|---|
| A new sender writes every 30 minutes | An early watermark | None, up to the node's return. The replicas then differed, since the prototype left its mark out of snapshots |
| It writes every 90 minutes | An early watermark | The same |
| The marked test | An early watermark | The same |
| A job wrote once, 46 minutes before its node was lost for 15 | On time | The group was held for the whole outage |

It was not kept. It only moves the limit, since any time after which a series is forgotten leaves the senders that are slower. And every series that is written once would hold its tenant so, and count towards `max_series` over three times as long, which refuses other points.
That narrower fix is still possible, at that price and with a new format of snapshots. A whole one needs evidence from outside, such as a tenant's word on how seldom it writes.

## The tests

`TestSmallAndSlowSendersOfALostNodeAreAwaited` and `TestASeriesThatKnowsOnlyALostNodeStaysIncomplete` fail on 18c2b0d, and pass now.
`TestASenderThatWritesEveryQuarterOfAnHourIsAwaited`, in the simulation, fails under the rules of version 3, and passes now. `TestASenderThatWritesEveryHalfHourIsAwaited` is marked as failing.

## What it cost

That of [F2](f2-waits-ended-on-a-timer.md). The longer look back takes in more pods that ended without a stale marker.

## What failed first

Nothing.

## How it was attacked

A stale marker takes the place of the intake in what a series remembers. That could have made a series which often goes stale seem to roam, and so not be awaited. `TestStaleMarkersDoNotMakeASeriesRoam` guards against it.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.

The look back of 20 minutes came later. A second reader read it, and ran its tests again after [F18](f18-a-host-that-died-with-a-node-never-paged.md), which leaves such series awaited whether or not the node is gone. Nothing was found.

Second reading: agreed. Any time after which a series is forgotten leaves the senders that are slower, and the prototype above only moved it. The test of a quarter of an hour is unchanged, and the new one has the old one's record up to the loss. It paged on 8159ec6b too.
