# F33: a node that stayed gone kept an earlier loss waiting for a dead host

Area: Late data

## How it showed

A second reader attacked the rule of [F14](f14-failure-at-every-try.md) for a run whose first node stays gone. Two nodes end 30 s apart, and neither returns. Each has one series that knows no other node, and a host behind the load balancer dies with the first.
That host was still awaited when the scenario ended, 20 minutes later, and nothing but a return, a removal or a release would have ended that. Its page would not have come.

That case was new with the rule. Others were older: the first loss may also be a restart, or a crash of the same node. In 300 random runs of up to seven restarts, stops and crashes, the dead host was still awaited 800 s after the last in 124.

## The cause

A loss holds for as long as a later one of its run does. The later one went on holding for its series that know no other node, which is right. It had given up its own series that roam after a horizon, as [F18](f18-a-host-that-died-with-a-node-never-paged.md) demands. But it kept the earlier loss waiting for all of that one's series.

## The fix

`lossesHolding` works out runs and extensions a second time for the series that roam, from only those later losses that still await such series. The first reckoning is unchanged, and still decides the tenant's watermark and what a trouble inherits.
So only the outlook that readers get has changed, and no replica's state. That needs no cluster version.

## The test

`TestARunThatEndsWithANodeThatStaysGoneGivesUpSeriesThatRoam` in `watermark` fails in its three cases without the fix. It also checks that the host is awaited for the last horizon, and the series that knows no other node after that.
With the fix, none of the 300 random runs awaited the host for ever, and none gave it up while failures went on. It was not played with real processes.

## What it cost

The losses that hold are gone through twice for each watermark. It was not timed.

## What failed first

Nothing.

## How it was attacked

By its author, with the random runs and the simulations of `make test-sim`. One further seed of `mixed` stalls with this fix and without, which is [F35](f35-a-short-lived-pod-seems-to-know-one-node.md).

A second reader saw the test fail without the fix, and played 334 random stories of up to six restarts, crashes, stalls and outages. Each was played with and without the fix, and with and without series that know no other node.
The tenant's watermarks were the same with the fix as without. A dead host that roamed was awaited for ever in 89 stories without the fix, and in none with it.
It was never given up more than 7 s sooner than where no series kept a roll open, which is less than the time between two calls of a roll.
In 70 stories it was awaited again later. Each of those has a node's restart or return, and a return is meant to start a last horizon. Nothing else was found.
