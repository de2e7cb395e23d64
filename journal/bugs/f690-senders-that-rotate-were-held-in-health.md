# F690: senders that take the nodes in turn were held for minutes in good health

Area: Late data

## How it showed

Without a load balancer, `tidemark-lab bench` had a fifth of 2,000 tenants held by `source_silent` or `source_back`, and its evaluations were 127 to 168 s late at the 99th percentile. Behind one they are 17 s late. No page was false.

## The cause

Each node is a source to such senders, with uneven pauses. We first took those for the cause, and expected holds all day. But the holds died away after three minutes, in the benchmark and in a model of the state machine. A pause begins no doubt once the series are known to roam, and that takes three writes at least. A source is followed after 20 s.

A doubt from that interval was never taken back. When its series came through other nodes it closed like a real cut, and held for a horizon, which the node's next pause prolonged.

## The fix

**If all of a tenant's series show signs of roaming, its nodes are not sources.** Their doubts end at once, open or closed, and the tenant as a whole stands for them, as it would have later. A sign is a change of source within a series' first four writes, or two within any four. An old sender that is pointed at another node shows none, so its backlog is still awaited. Doubts about a node that is away stay too.

| Series must | Most tenants held at once, of 600 | Evaluation delay: median, 99th percentile, worst |
|---|---|---|
| Before | 28 | 16, 86, 114 s |
| All have the full habit (4a75bba3) | 18 | 16, 36, 71 s |
| All show the first sign | 9 | 16, 21, 98 s |

Each row is one run of `bench --scale 0.03 --tenants 600 --rules 600 --nodes 6 --partitions 16 --qps 2 --fill 5m --duration 150s`, on three cores that also ran tests. The worst case is [F692](f692-new-senders-that-rotate-are-held-briefly.md).

| Option that was not built | Why not |
|---|---|
| End a doubt as soon as its series come through another source | A site that was cut off and is pointed elsewhere may send its newest points first |
| Make all the cluster's addresses one source | Sites that write to different nodes would hide each other's cuts |
| Follow a node's source only after a minute or two | A new site would be unprotected for that long |
| Go by most of the tenant's series | A small site that keeps to a node would be outvoted |

## What gets worse

One history loses its wait. A site keeps to a node that the tenant's rotating senders never use, is cut off, and returns through another node, either within its first four writes or changing nodes twice. Its backlog is then awaited only once some of it arrives. The tenant's other series in that partition must all be roaming.

Second reading: agreed, from the code. Every series of that site must already have come through another node, and before its backlog, so its source is getting through. That is assumption 2, which now names the case. 8159ec6b did not await such a site at all.

## The tests

`TestSendersThatRotateAreHeldOnlyUntilTheirSeriesHaveShownIt` has the fault. `TestACutSiteThatKeptToANodeIsAwaitedWhereverItComesBack` and `TestACutTenantWhoseSendersRotateIsAwaited` have the other side.
