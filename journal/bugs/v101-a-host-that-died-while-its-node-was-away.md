# V101: a host that died while its node was away did not page

Area: Late data

## How it showed

In three outside runs with failing nodes, 6 of 480 true pages never came, all for dead hosts. The senders wrote to the nodes' own addresses. At least three tenants got only `TidemarkSourceSilent`, about one node's address, though all nodes were well again.

## The cause

A node's address is a source, and had several hosts. Those that knew another node went there and stayed. The one that was left had died, and had over a quarter of the series. So the source seemed to be cut off, and was awaited for two hours.
The simulation shows that. The outside runs were not traced again.

## The fix

If a tenant writes to several nodes, the census of a silent address also reads the labels of the series that are left there. If those are one host's, its silence is its own page, a retry horizon after the node is back. It needs cluster version 11.

Our first fix did not ask whether a node was at the address. A wiped node leaves the cluster, so its one live host was given up on. One fresh seed in 200 found that. It also [took several hosts for one](v1250-several-hosts-at-a-node-were-taken-for-one.md).

Two hosts that are left look like a site that is cut off, and still get the notice.

## The tests

`TestAHostThatDiesWhileItsOnlyNodeIsAwayPagesOnceThatIsBack`. `TestAThirdOfASourceThatStaysSilentAsTheRestMovesIsAwaited` and `TestALiveHostIsAwaitedWhileItsOnlyNodeIsWipedAndNotYetBack` are the other side.
