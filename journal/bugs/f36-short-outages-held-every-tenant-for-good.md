# F36: short outages in a row held every tenant for good

Area: Late data

## How it showed

A second reader of [F14](f14-failure-at-every-try.md)'s last fix played a sign of the load balancer's outage that lasts a second, and comes again every minute. At cluster version 8 no tenant's aggregates and absences moved for as long as that went on, so a host that had died never paged. At version 7 it paged after an hour.
A tenant can give such signs on purpose, as in [H19](h19-a-tenant-that-feigns-an-outage.md) and [H27](h27-a-strangers-checks-at-a-quiet-node.md). No release had this.

Beside it was an older fault. For as long as the signs went on, the shards forgot no series that had ended without a stale marker, and such series count towards their tenant's limit.

## The cause

Each outage extends those before it. Only the forgetting of losses after an hour had ended such a chain, and that fix kept them. A long outage is narrowed to the tenants with silent series, but none of these lasts long enough.
Each also took over the time from which the one before it watched for silent series, so that this never moved.

## The fix

From version 8 an outage stops holding a tenant an hour and ten of that tenant's horizons after its last sign, which is 75 minutes by default (`chain` in `watermark/unreachable.go`). That time stands still from the start of an outage of over 3 minutes, of one that is going on, and of a loss in which no intake served, for as long as those hold. So it ends only chains of short ones.
It goes by the tenant's own horizon, since a partition keeps its losses for the longest of any tenant. A short outage hands its ceiling on to another only [within a bound](f37-handing-on-losses-gave-up-a-sender.md), and a new one watches no series from before the chain's start.

## The tests

`TestShortOutagesInARowKeepNoDeadHostFromPagingForGood` and `TestShortOutagesInARowKeepNoSeriesForGood` fail without the fix. `TestALongOutageKeepsTheShortOnesBeforeItHolding` and `TestASenderIsAwaitedThroughShortOutagesInARow` guard the other side. It was not played on real processes.

## What it cost

A sender whose every try meets another short outage is given up after those 75 minutes, where version 7 does so after 60. That is a part of F14 again, which `TestASenderIsAwaitedThroughHoursOfShortOutages` shows, marked. The log is the same as that of a dead host among false signs, so one of the two must lose. We chose the one that needs dozens of unlucky tries in a row over the one that a neighbour can bring about at will.
Until an upgrade is finalized, the shards still keep the series, since replicas of both releases must forget the same ones.

## What failed first

Nothing. To narrow the chain to tenants with silent series was not built, since a dead host's series are silent too.

## How it was attacked

By its author, with the random histories that [F14](f14-failure-at-every-try.md#how-it-was-attacked) tells of.

A second reader found that it dropped young outages when losses were handed on, which is part of [F37](f37-handing-on-losses-gave-up-a-sender.md), and that a restart each hour brought the bug back, which is [F38](f38-restarts-among-feigned-outages.md).
With both fixed, they played 240 random histories of 170 minutes at versions 7 and 8 side by side, most of them chains of outages. No watermark of version 8 was ahead of version 7's, for the tenant or for a silent series. Nor did it forget an awaited series that version 7 kept.
By reading, the chain adds nothing to snapshots, since it follows from the losses, and every new rule that the log applies needs version 8.
