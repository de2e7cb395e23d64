# F37: handing on old losses gave up a sender that a long failure kept waiting

Area: Late data

## How it showed

A second reader of [F36](f36-short-outages-held-every-tenant-for-good.md) played a short outage of the load balancer, then a long one, and 470 restarts of one node during that. At cluster version 8 the watermark moved from before the first outage to the start of the second, while nothing could get through. Version 7 kept it. No release had this.
And with a horizon of 6 hours, 900 feigned outages ended the wait for a real one after under 4.

## The cause

Once a partition has over 896 losses, each old one hands its ceiling on to a recent one, its heir, and is forgotten ([F14](f14-failure-at-every-try.md)). The long outage was old too, so the heir was a restart, which ended a horizon later.
Since F36, a short outage whose heir was an outage handed on nothing at all, however young it was.

## The fix

An old loss that stays, because its sign lasts or its rolls are open, now parts the losses before it from the heirs after it. The latest of those before it stays too, and is the heir of the rest (`watermark/many_losses.go`).
A short outage hands its ceiling on to another, but no further back than an hour and a horizon before that one's start. So their chain still ends.

The test also showed that a cause could name too late a ceiling, if a loss's stranded series had inherited an earlier one than the loss. It now names the earlier.

## The tests

`TestHandingOnLossesGivesUpNobodyThatALongFailureKeepsWaiting` and `TestHandingOnShortOutagesGivesUpNobodyWithinAHorizon` fail without the fix. It was not played on real processes.

## What it cost

Up to two more losses are kept for each old one that stays. If there are so many short outages that they are handed on, a dead host can page an hour and a horizon later than F36 says.

## What failed first

Nothing.

## How it was attacked

By its author. In 60 random histories of over 600 losses, with outages and splits, a replica that had handed on its losses was never ahead of one that had not.

A second reader played 116 random histories on this fix together with those of F36, F38, F43 and F44. They had restarts, crash loops, clean stops, cut-off nodes, splits, and short and long outages, and four tenants with horizons from 0 to 2 hours. Most lasted 100 to 200 minutes, and in 15 old losses were handed on.
Each went to the code of 755861b2, and to the new code at version 7, at version 8, and with a change of version on the way. Replicas were restored from snapshots at random, and compared every 15 s to 60 s, their snapshots about every 200 s.
At version 7 the snapshots, the watermarks and the series that a shard must keep equalled those of the old code. At version 8 no watermark of a tenant or of a series was ahead of version 7's, and the restored replica agreed.
A tenant's watermark went back in two histories, at both versions and for an older cause, which is [F39](f39-a-short-horizon-lets-a-watermark-go-back.md). The histories had no releases, removals or changes of horizon, and were not played on real processes.
The tests of `internal/watermark` and `internal/heartbeat` passed under the race detector.
