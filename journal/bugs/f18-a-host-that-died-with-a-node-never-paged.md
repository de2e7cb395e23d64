# F18: a host that died as a node was killed or stopped never paged

Area: Late data

## How it showed

A second reader found it in the first fix of [P14](p14-sender-keeps-to-a-cut-off-node.md). One node of three was killed, or stopped cleanly, and did not return. A host behind the load balancer died in the same minute, and its alert did not page.
A pod that ended then without a stale marker held all the wide alerts of its tenant in the same way. So did a pod that ended while one node kept crashing, for as long as it kept crashing.

## The cause

That fix awaited every series that stopped with a loss until the node was back, since its sender might be keeping to a node that was only cut off. It did not ask whether the node could still be running.
Its page held that a firewall which rejects looks just like a process that has died. The checks that showed the missed pages were [replaced](../changed-fault-tests.md#series-that-stop-with-a-lost-node).

## The fix

Series that roam get one horizon from when their node is known to be *gone*. It is gone if it said goodbye, started anew, or was removed, or if a partition's leader finds that its process has ended, and says so in a tick.
Series that know only that node are awaited as before. One process that ends again and again no longer makes a run for series that roam.

A refused connection alone does not show that a process has ended. But a machine closes a dead process's idle connections in good order, and a firewall never does.
So each node keeps a *lifeline* to the peers that it calls or is called by: a connection on which nothing is sent. A peer that refuses connections has not ended if its lifeline is still open, or ended in any other way.
The connections that carry calls would not do, since a machine resets those that have unread data.

## What is left

A node that has lost power, or is paused, is as silent as one that is cut off. Hosts that die with it wait until it is back or removed, or their tenant is released, and `TidemarkAlertsDelayed` says so.
So do they if its machine comes back while the node stays down. To give up there would bring back the false pages of P14.
A crash loop whose ends all go unseen holds them too, which is [F45](f45-a-crash-loop-whose-ends-go-unseen.md).

## The tests

`TestAHostThatDiesWithANodesProcessPages`, in the simulation, and the two rows "as hosts die" of `TestFaults` that end a node for good, fail without the fix and pass with it.
The scenarios in `gone` have each rule, and `TestNodesThatAreGoneNeverMoveTheWatermarkBack` tries random runs, of which we ran 1,000 once. `TestAFirewallThatRejectsIsToldFromAProcessThatHasEnded` covers the lifeline.

`TestAHostThatDiesAsANodeIsKilledPages` does the same with real processes, and also fails without the fix.

We ran `node-and-hosts-lost` on real processes behind HAProxy with its old check, at 2,000 series. The slowest doubtful page took 93 s. In the simulation it took 103 s, and the slowest of `crash-loop` 104 s, where that had been 465 s.
The story `late-split`, with a real firewall that rejects, still pages nobody.

## What it cost

Part of P14 is open again. Each pair of nodes has one more idle connection in each direction, if either calls the other, and a leader's node calls each silent intake once a second at most, until it has ended.
Ticks and snapshots have one new field each, at cluster version 4.

By reading, [F14](f14-failure-at-every-try.md)'s fix has two more limits for a sender that roams. It gets one horizon if every try meets the end of the same node's process.
And it did not get a run's wait if the first node stayed gone, and other series of its tenant knew only that node. That has since been fixed.

## What failed first

At first every new epoch counted as a new process. But a node that runs on, and turns senders away unidentified, begins those too. Now only one that says it is not ready counts.

## How it was attacked

A second reader found three ways in which a node behind a firewall was taken for ended: [F19](f19-no-lifeline-to-an-intake.md), [F20](f20-a-refused-lifeline-forgot-the-firewall.md) and [F21](f21-a-firewall-that-rejects-by-icmp.md). All are fixed.
A process that is killed is seen to end through TLS too, which `TestAProcessThatIsKilledIsSeenToEndThroughTLS` now shows. `TestAHostThatDiesWithANodesProcessPages` fails if no node is ever found to have ended.
By reading, there is one lifeline and one goroutine for it per peer at most, and both end with the peer or the network. The hello has no new field, so a peer of release 0.1.0 should take it for any other connection. That reader did not run one, and did not attack the watermark's rules.
