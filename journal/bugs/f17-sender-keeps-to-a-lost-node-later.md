# F17: a sender that keeps to a lost node only later looks like a dead host

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open again.** A review of the documents found that what is left of it had been written down as a limit.

## Known issue

A sender that keeps to a node that was lost earlier looks like a dead host, and pages.

## Two histories

1. A node is cut off from the others. Ten minutes later one sender begins to keep to it, and must not page.
2. The same node is cut off, and ten minutes later that host dies. It must page.

Only the node that is cut off could know, and it reaches nobody. See also [the other assumptions](../the-assumptions-that-are-left.md).

`TestASenderThatKeepsToANodeWhichWasLostEarlierIsAwaited` plays the first, and is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed for a node that the others can reach by no path. If only the peers' port is cut, the node has the sender's refused requests and its client port may still answer the others, so "it reaches nobody" does not cover that case.

## As it was closed

**This bug is settled** as a limit in [the guarantees](../../docs/guarantees.md). From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). A tenant whose senders all keep to the lost node is silent as a whole, and awaited. One sender that does so while the others get through leaves the record of a dead host, and is outside [the promise](../../docs/watermark.md). The rest of this page is about version 8 and before.

**It stayed open.** It is part of what is left of [P14](p14-sender-keeps-to-a-cut-off-node.md).

## How it shows

A node is cut off. A sender gets its writes through other nodes for 45 s, and then keeps trying only that one. Its points are given up when the loss's freeze ends, and its alerts page.

## The cause

Only series that stop within 8 s of a loss are stranded by it.

## The test

`TestSendersThatKeepToALostNodeOnlyLaterAreAwaited`, in the simulation.

## Why it is not fixed

Take two histories. In both, a node is cut off on every port. In one, a sender begins to keep to it ten minutes later. In the other, the host dies ten minutes later. The other nodes see the same in both.
To wait in both means that no host's death pages for as long as any node is cut off or without power, though the cluster is meant to carry on without one. A longer span than 8 s only moves the line, and takes in more hosts that have really died.

A load balancer that checks `/-/ready` never sends there, since a node that is cut off is not ready.

## How it was attacked

The proof first had the node die in the second history. A second reader showed that a process which has ended [can be told](f18-a-host-that-died-with-a-node-never-paged.md) from a node that is cut off.
The proof holds without that, as it now stands: only the node that is cut off knows of the sender, and it can reach nobody.

Second reading: agreed as settled, and not as fixed, which this page had said. Its test passes because all of the tenant's senders stop. One sender among others still pages, for the reason given for [P14](p14-sender-keeps-to-a-cut-off-node.md). `TestOneLostNodeDelaysNoPageForLong` asserts the limit.
