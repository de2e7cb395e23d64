# T760: a burst overfills a follower that was away

Area: Tenants, strangers and overload

**This bug is open.** It breaks L6. No point is lost. It was found by reading the fix of [T290](t290-a-burst-overfills-a-follower.md).

## Known issue

A node that is down or cut off during a burst of series can pass its `--memory` when it catches up, if it holds more of the burst's partitions than each of their other replicas, or has less memory. Set `max_series` to what one node can hold.

## The cause

A leader judges new series by the replicas that it hears from. One that is silent tells no figure, and must later apply all that was committed.

## What we weighed

Nothing was built. Keeping a silent node's last figure does not help, since that does not grow with the burst. Each leader could add what it has admitted since, but in T290 the excess is the sum over several leaders.
Refusing new series while a replica is away would let one dead node stop them for everyone. The likeliest fix is for the balancer to move replicas off a node that cannot hold them, before that node has caught up.

## The test

`TestABurstDoesNotOverfillAFollowerThatWasAway` in `test/cluster` is marked as expected to fail.
