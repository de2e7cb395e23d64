# F38: restarts among feigned outages kept a dead host from paging

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). Rough time holds for three retry horizons at most, beside the time in which most requests fail. The rest of this page is about version 8 and before.

**It stayed open** if nodes keep restarting less than about 13 minutes apart, with the default horizon. No fix is possible for that.

## How it showed

A second reader of [F36](f36-short-outages-held-every-tenant-for-good.md) played its false sign of an outage in every minute, and added one restart in every 50. At cluster version 8 a dead host had not paged after almost 7 hours, and the shard kept its series. At version 7 it paged after an hour. No release had this.

## The cause

A loss takes over the silent series of the outages that still hold a tenant, and of the losses that those extend ([F14](f14-failure-at-every-try.md)). Short outages extend a loss for 75 minutes. So each restart took over from the one before, and began those anew.

## The fix

Short outages now join two losses into a run only across 10 minutes and two of the tenant's horizons (`longestBridgeFor` in `watermark/long_horizon.go`). A long outage still does so however long it lasts. A loss that is not taken over holds for as long as the outages extend it, as before.

## What is left

With more frequent restarts, the run lasts for as long as both they and the outages go on, where version 7 ends it after an hour. The log is the same as that of a sender whose every try meets a restart or an outage, which is owed the wait. Any bound between the two leaves such a case. A tenant cannot bring it about alone, and a release ends it.

## The tests

`TestRareRestartsAmongShortOutagesKeepNoDeadHostFromPagingForGood` fails without the fix. `TestAKnownSenderIsAwaitedThroughHoursOfRestartsAndOutagesInTurn` guards the other side. `TestFrequentRestartsAmongShortOutagesKeepNoDeadHostFromPagingForGood` is marked as failing. It was not played on real processes.

## What it cost

A sender whose every try meets a short outage for over 13 minutes between two restarts is given up 75 minutes after the first of them, as in F36.

## What failed first

Nothing.

## How it was attacked

By its author, with the random histories that [F36](f36-short-outages-held-every-tenant-for-good.md#how-it-was-attacked) tells of.

A second reader played it together with the later fixes, in the random histories that [F37](f37-handing-on-losses-gave-up-a-sender.md#how-it-was-attacked) tells of, and found nothing that this fix causes. Those look for a wait that ends sooner than at version 7, and not for one that lasts too long.
