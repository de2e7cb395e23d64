# T294: a burst that was stopped grows on with its next points, and shuts out every neighbour

Area: Tenants, strangers and overload

An outside test of overload found it. It broke G15, G16 and L6, and lost no point.

## How it showed

On three nodes of 512 MiB, one tenant minted series until it was refused at 75%, with 1.48 million. Those were then scraped every 10 s. A minute later the nodes were past 90% and created no series for anyone.
Ten quiet tenants got 503 from their next new pod on, and their alerts were held. Memory reached 109%, and the culprit's own writes were taken throughout.

## The cause

The budget went by what was measured, and a series with one point has none of the 80 bytes that it gathers before a snapshot is worth taking. Above that, points could take another eighth of the memory.
And the budget knew only who had *asked* lately, not who *held*, so from 90% it refused all alike.

The rule that was broken: **a tenant is charged for what it will hold, and when memory is short the one that holds most is refused first.**

## The fix

- Once a second the budget reads off the shards what their series are still *owed* for first points, and counts it as used. From 65% it also reads what each tenant holds. Nothing is remembered from writes, so followers and restarted nodes have the same figures.
- From 90%, the largest tenants get no series, then ever smaller ones. Tiny ones go on at any level, within a bound for all of them together.
- Once a burst had stopped asking, the next tenant to ask for 1% became the culprit, though the burst still held the memory. A tenant that is modest beside the largest may now grow by as much as it leaves free.
- From 75%, snapshots begin at a sixteenth of the usual unsaved points. From 90%, a tenant whose points outrun them waits.

## What else we weighed

| Option | Why not |
|---|---|
| From 90%, refusing all points of the tenant that holds most | If its series alone fill the node, as after a restart with less memory, that frees nothing. Its alerts would be held without end. So points wait only for what a snapshot is about to free |
| Letting the 1,000 bytes of a new series fade more slowly | Only the leader would know of them, and only until it restarts. And the room for points is free again after every snapshot, which would let the burst in again |
| Letting every small tenant through, always | Thousands of them can fill a node together |

## What it costs

The same nodes admit 1.07 million of the burst's series, not 1.48. Scraped for 200 s, they then stayed between 60% and 78%, and no neighbour was refused.
A node over 65% goes through its shards' tenants once a second, and one over 75% takes snapshots more often.

## The tests

`TestABurstsLaterPointsShutOutNoNeighbour` in `test/cluster` is the case on a real node, with a restart. `TestSeriesAreChargedFromTheStartWhatTheyHoldBeforeASnapshot` in `shard` compares the charge with what the store later measures. `holdings_test.go` in `budget` has the order of refusals.
