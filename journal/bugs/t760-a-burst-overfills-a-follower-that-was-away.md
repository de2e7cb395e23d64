# T760: a burst overfills a follower that was away

Area: Tenants, strangers and overload

Harm: Crashes and hangs

Cause: Overload and stalls

**This bug is open.** It breaks L6. No point is lost. It was found by reading the fix of [T290](t290-a-burst-overfills-a-follower.md).

## Known issue

A node that is down or cut off during a burst of series can pass its `--memory` when it catches up, if it holds more of the burst's partitions than each of their other replicas, or has less memory. Set `max_series` to what one node can hold.

## The cause

A leader judges new series by the replicas that it hears from. One that is silent tells no figure, and must later apply all that was committed.

## What we weighed

Nothing was built. Keeping a silent node's last figure does not help, since that does not grow with the burst. Each leader could add what it has admitted since, but in T290 the excess is the sum over several leaders.
Refusing new series while a replica is away would let one dead node stop them for everyone. The likeliest fix is for the balancer to move replicas off a node that cannot hold them, before that node has caught up.

Two more were weighed later, and not built either. A leader could add its own growth to a silent follower's last figure. That would pass the test, in which every node holds every partition, and leave the case of a follower that holds more of the burst than any leader.
A follower could stop applying when its memory is critical. But series are forgotten by entries of the log, so it would never free any, and its log could not be trimmed. That needs the balancer's move as its way out.

## The test

`TestABurstDoesNotOverfillAFollowerThatWasAway` in `test/cluster` is marked as expected to fail.
