# F35: a short-lived pod that met only one node is awaited as if it knew no other

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). A pod's source is the load balancer's address, whichever node it met. One that was given a node's own address is awaited while that is away, with a notice, since it may be alive. The rest of this page is about version 8 and before.

**It stayed open.** Pages come late. None is false.

## How it shows

Of 200 seeds of `mixed` that CI does not play, one fails with "alerts stalled": `go test ./test/sim/alerts -run TestFleets -scenarios mixed -seed 147`. It was seen during the fix of [F33](f33-a-gone-node-kept-an-earlier-loss-waiting.md), and fails without that fix too.

The pod `a10` lives for 27 s behind the load balancer, which by chance sends all five of its requests to node 2. The pod ends without stale markers. At 125 s, some five seconds later, node 2 is removed.
The tenant's alerts from 110 s on page at 826 s, also those of other hosts that died or breached. When the check is given that much time, the seed passes: every page comes, and none is false.

## The cause

A series' roaming score starts at four, and falls by one with each write through the same node. After five such writes it is zero, and the series counts as knowing no other node, even where most series roam.

The pod's three series are 3 of the 7 on the ordinary roll of node 2. That is over a tenth, so the roll stays open for its ten minutes, and holds every alert that is in any doubt.
The explanation says "3 of the 45", which is the count of the stranded series' roll. That one is open too, and would be for a single series. It keeps two earlier losses holding, which makes the watermark 7 s older and no more.
Had the node not been removed, it would have held the tenant's aggregates and absences until the node's return or a release.

## Why it is not fixed

Take two pods whose five requests all came through one node, and which fall silent as that node goes. One has ended. The other is alive, knows no other node, and is promised a wait.
The series have the same record in both cases. So whatever gives up the first gives up the second, and that is a false page.

We tried starting the score at eight, so that it takes nine such writes. Seed 147 and the marked test then passed. But a live pod that knows only the stopped node was given up, with "early watermark" in 10 of 10 seeds. A late page is better than a false one, so that was not kept.

Only evidence that the record lacks could tell some of them apart, such as that the requests came from a load balancer. Nothing has been built for that, and a proxy may also stand before a single node.

The check of `mixed` was not loosened. It excuses such a wait only in a cluster that began as one node, so seed 147 still fails.

## The tests

`TestAShortLivedPodThatMetOnlyOneNodeDelaysNoAlert` in `test/sim/alerts` is marked as expected to fail. `TestAYoungPodThatKnowsOnlyOneNodeIsAwaited` is the other history, which passes, and which the attempt broke. Both need `-tags slow`. Neither was played with real processes.
