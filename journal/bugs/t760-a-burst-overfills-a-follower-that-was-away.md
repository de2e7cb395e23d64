# T760: a burst overfills a follower that was away

Area: Tenants, strangers and overload

It broke L6, and lost no point. It was found by reading the fix of [T290](t290-a-burst-overfills-a-follower.md).

## How it showed

An outside test of f5a61808 had two nodes of 2 GiB and one of 256 MiB. The third was down while a tenant made 1,990,000 series, and took 582 to 725 MiB when it returned.

## The cause

A leader judged new series by the replicas that it heard from. One that is silent tells no figure, and must later apply all that was committed.

## What we weighed at first

Keeping a silent node's last figure does not help, since that does not grow with the burst. Each leader could add what it has admitted since, but in T290 the excess is the sum over several leaders.
Refusing new series while a replica is away would let one dead node stop them for everyone. The likeliest fix is for the balancer to move replicas off a node that cannot hold them, before that node has caught up.

Two more were weighed later, and not built either. A leader could add its own growth to a silent follower's last figure. That would pass the test, in which every node holds every partition, and leave the case of a follower that holds more of the burst than any leader.
A follower could stop applying when its memory is critical. But series are forgotten by entries of the log, so it would never free any, and its log could not be trimmed. That needs the balancer's move as its way out.

## The fix

A node that misses a peer works out how full that peer will be: it adds up what the peer's partitions take on their other replicas, whoever leads them, and divides by the peer's `--memory`. Its leaders go by that until five minutes after the peer's return.
[The design](../room-for-tenants-and-absent-followers.md) has the options and the cost.

## The tests

`TestABurstDoesNotOverfillAFollowerThatWasAway` in `test/cluster` was marked as expected to fail, and passes. `TestANodeThatIsAwayIsAsFullAsAllOfItsPartitionsMakeIt` in `absentee` has equal nodes and several leaders. The outside test's script passes.
