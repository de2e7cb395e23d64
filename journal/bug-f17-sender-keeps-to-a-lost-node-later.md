# F17: a sender that keeps to a lost node only later looks like a dead host

**This bug is open.** It is what is left of [P14](bug-p14-sender-keeps-to-a-cut-off-node.md).

## How it shows

A node is cut off. A sender gets its writes through other nodes for 45 s, and then keeps trying only that one. Its points are given up when the loss's freeze ends, and its alerts page.

## The cause

Only series that stop within 8 s of a loss are stranded by it.

## The test

`TestSendersThatKeepToALostNodeOnlyLaterAreAwaited`, in the simulation.

## Why it is not fixed

Take two histories. In one, a node is cut off on every port, and ten minutes later a sender begins to keep to it. In the other, the node has died, and ten minutes later the host dies. The other nodes see the same in both.
To wait in both means that no host's death pages for as long as any node is away, though the cluster is meant to carry on without one. A longer span than 8 s only moves the line, and takes in more hosts that have really died.

A load balancer that checks `/-/ready` never sends there, since a node that is cut off is not ready.
