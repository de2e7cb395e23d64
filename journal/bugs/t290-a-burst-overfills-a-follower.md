# T290: one host's burst takes a follower far over its memory

Area: Tenants, strangers and overload

An outside test of overload found it. It broke L6 and G16, and lost no point.

## How it showed

Five nodes had 512 MiB each, and one host minted series with long labels. A host's series go to two partitions. Their leaders held one each, and refused the burst at 75% of their own memory.
A third node followed both, and reached 689 to 751 MiB. It then refused the quiet tenants of the partitions that it led.

## The cause

A leader asked only its own budget. A follower must apply whatever is committed, and could not say that it was full. Equal `--memory` does not help, since equal nodes hold different partitions.

The rule that was broken is that of [T294](t294-a-bursts-next-points-shut-out-neighbours.md): a tenant is charged for what it will hold, **on every replica.**

## The fix

Every message batch of the log says how full its sender's memory is. A leader judges a new series by the fullest of the partition's replicas that it hears from, learners included. One that is away during the burst is [T760](t760-a-burst-overfills-a-follower-that-was-away.md).

The balancer had the same blind spot: it counts series, so a node that is full of long labels can look empty. A node from 75% now says so in its status. It gets no replica to even out the load, and is the last choice for a rebuild.

## What else we weighed

Two flags in the header's health would have needed a new version of it, since its byte is full, and the rule between 75% and 95% needs a figure. It travels as the time of a sync does in [T292](t292-slow-disks-depose-their-leaders.md).

A rebuild could wait until a node has room. That would leave acknowledged points with too few copies, or in too few zones, for as long as nobody acts. So a replica that no other node can take still goes to a full one, and nodes need the room for that, as the manual says.

## What it costs

Each batch is 8 bytes longer. One full node stops the growth of large tenants in all partitions of which it has a replica. A node of the last release tells no figure, and counts as empty.

## The tests

`TestABurstIsStoppedByItsFullestReplica` in `test/cluster` has real nodes. `TestALeaderKnowsHowFullItsFullestFollowerIs`, `TestTheFullerANodeTheSmallerTheTenantsThatItRefuses` and `TestANodeThatIsShortOfMemoryGetsOnlyReplicasThatNoOtherCanTake` test the parts.
