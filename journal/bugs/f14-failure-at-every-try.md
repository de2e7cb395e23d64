# F14: a sender that meets a new failure at every try was given up

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open again.** A review of the documents found that what is left of it had been written down as a limit.

## Known issue

A sender that meets a new failure at each try for three retry horizons is given up, and pages.

## Two histories

1. A node crashes every minute for ten minutes, each time with one sender's try unread in its socket. That sender must not page.
2. The host dies at the first crash. It must page, even if the crashes never end.

A request that dies unread leaves no record. Any bound fails the first history if the loop lasts longer, and no bound fails the second. See also [the other assumptions](../the-assumptions-that-are-left.md).

`TestASenderIsAwaitedThroughACrashLoopOfAnyLength` plays the first, and is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed: an unread request leaves nothing, and any bound fails a longer loop. It covers the bound of three horizons, and not the single horizon of a sender whose series have never been seen.

## As it was closed

**This bug is settled** as a limit in [the guarantees](../../docs/guarantees.md). From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). A sender whose every try meets an unseen failure is awaited for three retry horizons, whichever nodes fail, and for one if none of its series has been seen. Beyond that its record is that of a host which died as a crash loop began ([F45](f45-a-crash-loop-whose-ends-go-unseen.md)), whose page must come. `TestASenderThatMeetsAFailureAtEveryTryGetsThreeHorizons` asserts both sides. The rest of this page is about version 8 and before.

**It stayed open** for a sender that has never been seen, and for one whose every try meets the end of the same node's process, or another short outage for over an hour. Only the bound on a loop has two histories.

## How it showed

Nodes restart in turn, a minute apart, and each try of one sender happens to meet a restart. Its points were given up a horizon after the first, and its alerts paged.

## The cause

Each loss had a ceiling of its own, and passed on earlier ones for three minutes at most, or not at all.

## The fix

Every loss, even a restart, now [strands the series that stop with it](p14-sender-keeps-to-a-cut-off-node.md). The next loss notes how long the oldest of those has been silent. The first holds for as long as a later one does that found one of its series still silent,
and then holds only those series and strangers. A horizon without any loss ends that, since the sender has then had a try that nothing was in the way of.

Since [F18](f18-a-host-that-died-with-a-node-never-paged.md), a run did not keep the series that roam if its first node stayed gone, and series that know only that node kept its roll open. Now it does. Only readers have changed for that.

A loss took over the series of one that had ended at most 3 minutes before. So with a horizon of 300 s, and a restart every 240 s, a sender was given up at the second.
From cluster version 7, a tick that may record a loss names the partition's tenants with longer horizons, and for each of those the loss looks back by its horizon (`watermark/long_horizon.go`). The shard keeps their series for as long.
Losses were forgotten after an hour, though a tenant may set a horizon of up to a day. A loss of stranded series is now kept for the longest horizon of the tenants on its rolls.

Cluster version 8 ends four more ways in which a wait was cut short:

- **Every other loss was still forgotten after an hour.** So a new sender got no more of a longer horizon, and nor did a known one after an outage of the load balancer. The leader now tells its partition the longest horizon of its tenants, and every loss is kept for that long beyond the hour.
- **A short outage did not keep the losses that it extends.** With a horizon of 3,000 s, a restart, and an outage 1,000 s later, a sender was given up 500 s too soon. A chain of short outages ended an hour after its first, with any horizon. Now every outage keeps them, and such a chain lasts for ten horizons beyond the hour.
- **A run could not begin with an outage, or go on across a long one.** We found that while fixing the rest. With the default horizon, a sender whose first try met an outage was given up 3 minutes and a horizon after it, though restarts went on. A loss now takes over the silent series of the outages that still hold a tenant, and of the losses that those extend, with their ceilings. For that, a tick that may record a loss names the horizon of every tenant.
- **A partition keeps 1,024 losses, which is some 500 restarts in a row.** It dropped the oldest, which is the one that holds the first sender. Now, at 897, each old loss hands its ceiling on to a later one that holds the same tenant, and is then forgotten (`watermark/many_losses.go`).

## What is left

A sender that has never got a write through leaves no series to watch. A run of restarts with such a sender, and one without, give the same log. To wait in both would stop every tenant's aggregates and absences for as long as any node keeps crashing, with no sign that anybody is late.

A sender that roams gets one horizon if every try meets the end of the same node's process. The other nodes see the same if its host has died. The first fix waited for both, and lost that page for as long as the node kept crashing, as told below.
That horizon counts from the first of the node's ends in a row, so one try that meets its second restart can be enough. `TestASenderThatMeetsANodesSecondRestartIsAwaitedForAHorizonAfterIt` is marked as failing.

A sender whose every try meets another short outage of the load balancer is given up after an hour and ten horizons. The log is the same if its host has died and a tenant feigns the outages. To wait without end kept every tenant's absences from paging, which was [F36](f36-short-outages-held-every-tenant-for-good.md). `TestASenderIsAwaitedThroughHoursOfShortOutages` is marked as failing.

Until an upgrade is finalized, the four limits above remain, since replicas of both releases must forget the same losses. So does [F43](f43-a-second-restart-ended-a-run.md).

## The tests

`TestAKnownSenderThatMeetsANewFailureAtEveryTryIsAwaited` restarts nodes for 70 minutes. It fails under the rules of version 3, and passes now. It also checks that a host which has gone on sending is not held.
`TestAKnownSenderIsAwaitedThroughARunWhoseFirstNodeStaysGone` fails without the rule for such a run, and `TestOneProcessThatKeepsEndingMakesNoRunWithANodeThatStaysGone` guards the other side.
`TestASenderWithALongHorizonIsAwaitedThroughRestartsAsFarApart`, in the simulation, has an early watermark in 6 of 6 seeds without the long horizons, and none in 12 with them. `TestASenderWithALongHorizonIsAwaitedThroughFailuresAsFarApart` has a run of over an hour, and a dead host that is given up after it.
`TestASenderWithAHorizonOfOverAnHourIsAwaitedForAllOfIt` was marked as failing, and passes now. In 24 random runs of losses with a horizon of 5,000 s, the watermark never went back. Horizons of over an hour were not played on real processes.
`TestANewSenderWithAHorizonOfOverAnHourIsAwaitedForAllOfIt` and `TestAKnownSenderIsAwaitedForAllOfALongHorizonAfterAnOutage` were marked as failing, and pass at version 8.
So do `TestASenderIsAwaitedThroughShortOutagesInARow`, `TestAKnownSenderIsAwaitedThroughRestartsThatFollowAnOutage`, `TestAKnownSenderIsAwaitedThroughRestartsAndOutagesInTurn` and `TestAKnownSenderIsAwaitedThroughAnyNumberOfFailures`, which has 1,024 restarts. All fail without the fix, and all also demand that a dead host is given up afterwards.
`TestHandingOnLossesGivesUpNobodySooner` compares a replica that has handed on its losses with one that has not. None of this was played on real processes.
`TestALossTakesOverNoOutageThatHasLeftNobodySilent`, `TestLossesAmongOutagesNeverMoveTheWatermarkBack`, `TestAPodThatEndsBetweenLossesThatMakeNoRunHoldsNobody` and `TestLossesFarApartNeverMoveTheWatermarkBack` guard the other side.
`TestASenderThatMeetsANewFailureAtEveryTryIsAwaited`, which first showed the bug, has no series at all. It is unchanged, and still marked as failing.

## What it cost

If one of a tenant's series ends without a stale marker during a run of failures, its wide alerts wait until a horizon after the last. That includes a rolling restart without pauses.
In the simulation's `crash-loop`, one node is killed every minute for ten minutes, which is no run for series that roam. Doubtful pages took 63 s at the median and 104 s at most, against 17 s and 106 s before. Alerts whose series had arrived took 17 s.
A pod that is hot from its start now waits for up to a horizon there, which is the cost of [F13](f13-short-absence-short-wait.md).

A tenant with a long horizon now pays that for failures as far apart as its horizon. Such tenants make a tick longer only when an intake is lost, restarts or leaves. Each replica then counts its series twice more for each run that only they have. That was not timed.
One with a horizon of over an hour has its partitions keep such losses for up to a day, within the same bound of 1,024. Every tenant's watermark there walks past them.

From version 8, a tick that may record a loss takes about 10 bytes and the name for each of the partition's tenants. A node that leads a partition with losses reads the list of tenants once a second. That was not timed.
With 5,000 tenants in one partition, such a tick had 94 kB. On an overloaded machine it took 53 ms to apply beside 3 losses, and 436 ms beside 60, of which a third were outages.
The time grows with the tenants times the losses that hold them, and about equals that of reading each tenant's watermark once. A second reader took out some needless look-ups. With 5,000 tenants and a restart each minute, such a tick then took 10 ms of processor time beside 80 losses, down from 76 ms.
A feigned outage alone does not make that walk. The worst case needs both: with an outage every 16 s, a restart every 10 s, and 500 tenants that all had silent series, a tick took 146 ms beside 784 losses, and 438 ms at most. The log kept up, using under 1% of its time. Ten times the tenants should pause the partition's writes for seconds at each restart, which was not played.
Short outages that follow each other within a horizon now make aggregates and absences up to an hour and ten horizons late, where that was an hour. That is so for a false sign too, as in [H19](h19-a-tenant-that-feigns-an-outage.md). A release ends it.
A pod that ends with an outage, or after it, is stranded by a node that is lost while the outage still holds. And in a run of over 450 restarts, a tenant keeps the ceiling of its first silent sender until those of the 200 or so restarts after that have got through too.

## What failed first

For long horizons we first had every loss look back by an hour, since the log did not say what horizon a tenant has. With the default one, a pod that ended 5 minutes after one restart was then stranded by a node that was cut off 10 minutes later, and held its tenant for all the 20 minutes that we waited. That trial was not kept.

The first version of the runs compared the silence with the time of the node's return, which changes when the node returns. That revived a loss which had ended, and the watermark went back in 2 of the simulation's first 100 seeds.
It now goes by when the roll was closed. `TestLossesInARowNeverMoveTheWatermarkBack` tries random runs.

Next, each refusal during a run reached back to its first loss, and so held every host that had missed a scrape since. In `fault-storm`, alerts whose series had arrived took 207 s at the 99th percentile, and up to 19 minutes.
A loss that only a run keeps now passes nothing on. In the first 20 minutes of that scenario, the alert `Hot` then took 283 s at the 99th percentile of all its pages, late series included, against 282 s before any of this. We did not run it to its end again.

## How it was attacked

A second reader found that one node in a crash loop kept a dead host from paging for as long as the loop lasted: 465 s in `crash-loop`. That is part of [F18](f18-a-host-that-died-with-a-node-never-paged.md). Two nodes that keep failing in turn still do so.
In 1,000 more random runs of losses, with refusals among them, the watermark never went back. That reader also ran `fault-storm` to its end, with one seed.
Alerts whose series had arrived took 42 s at the 99th percentile, and 105 s at most. Doubtful ones took 174 s at the median, and 603 s at most.

Another reader undid the rule for a run whose first node stays gone, and saw its test fail. They found that a dead host never paged if the run's last node stayed gone too, which is [F33](f33-a-gone-node-kept-an-earlier-loss-waiting.md), and beside it [F34](f34-an-outage-in-the-last-horizon.md).
That rule has no cluster version, and needs none. It decides only the outlook, which no entry's application reads, so replicas of two releases keep the same state. One of the older release still answers by the older rule.

A reader of the long horizons changed a tenant's horizon in the middle of a run of restarts, 240 s apart. From 300 s to 900 s, and back, the sender was awaited throughout, and given up after the run. From 300 s to 90 s it was given up by the new horizon, and a rise from 90 s did not bring back a wait that had ended. In 40 random runs with a horizon that kept falling, the watermark never went back. They found that the limit of an hour also applied to a single loss.
On three real nodes, with a horizon of 220 s, a series fell silent as one node was restarted, and another was restarted 197 s later. The old program paged after 224 s, and this one after 421 s, which is a horizon after the second. That is one run each.

Another reader attacked the horizons of over an hour, on the watermark's state alone. They played 13 stories with horizons of 3,000 s, 5,000 s and a day. After a restart, a short or long absence, a clean stop, a process's end, a removal or a restart of all nodes, a silent series was awaited for one horizon, also once the ordinary loss was forgotten. No loss was left afterwards. A release ended the wait at once. The outages of the load balancer showed what is told above.
In 60 random runs with a horizon of 6,000 s, the watermark never went back, nor did that of a neighbour with 90 s on the same rolls. A replica that was restored from a snapshot before each entry always agreed. It went back only for a reader with a horizon of 90 s while intakes still reported refusals with 6,000 s, and did so before this change too. The two changed tests fail without the change.
By reading, a tenant with a horizon of a day is held for as long as different nodes restart less than a day apart and a stranded series stays silent. Its partitions keep those series meanwhile. That is what it has asked for, and a release ends it. What rules and queries cost after a hold of a day was not tried.

A reader of version 8 found F36. They also played random histories of losses, outages, refusals and releases, for four tenants with horizons from 30 s to 4,000 s. In 90 at versions 3, 4 and 7, the code of 755861b2 and this one had the same snapshots and outlooks, and expected the same series. In 300 at version 8, no tenant's watermark went back, and a replica that was restored from a snapshot agreed.
`tidemark-lab verify --scenario upgrade` from the program of 755861b2 kept every promise, in one run. They found no fault in the two arguments under "What is left". The run of over 896 losses, and horizons of over an hour, have still not been played on real processes.

Second reading: agreed. The two records are the same, so some bound is needed. Three horizons is a choice, and is less than version 8 gave a known sender whose tries met different nodes' restarts. The guarantees say so. The named test reads the tenant's watermark, so it does not assert the single horizon of a series that has never been seen.
