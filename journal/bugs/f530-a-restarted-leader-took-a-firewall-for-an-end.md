# F530: at version 9, a leader that had restarted took a firewall for the end of a node

Area: Late data

## How it showed

A firewall that rejects cut one node off, and one sender without a load balancer kept to it. Then the other nodes restarted in turn. The wait ended a horizon later, with that sender's points still to come. So it did if the only node with a lifeline was paused as the others found the node lost.

## The cause

[P14](p14-sender-keeps-to-a-cut-off-node.md) has two rules for these histories, and version 9 had neither: any leader called a node gone that refused its connections. The old tests still passed, because all of their senders keep to the node, and so the whole source is awaited.

## The fix

Both versions now share the rule that a refusal counts only for the leader that found the node lost. Version 9 takes no end back, so it also waits until every witness has answered, or one has seen the process end.

That errs towards waiting. If nobody saw the process end and a witness never answers, the senders stay in doubt, with a notice, until `node dead`.

## The tests

`TestOneSenderThatKeepsToANodeBehindAFirewallIsAwaitedByNodesThatRestart` had an early watermark in both stories, in one seed of two each.
