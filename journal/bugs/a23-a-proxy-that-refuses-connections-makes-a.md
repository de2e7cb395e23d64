# A23: a proxy that refuses connections makes a split-off node seem ended, and its hosts page

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**A part of this bug is open.**

## Known issue

A proxy that closes and refuses other nodes' connections to a node's ports makes a split-off zone's only node seem ended, and its hosts page. A proxy before the peer port alone is enough if no probe of `--external-url` reaches the node, and its own URL hangs, cannot be reached from the other nodes, or has a certificate that they do not trust.

## How it showed

A review of the documents of 1a1dfa2e found it. It has not been played on real processes.

## The cause

A lifeline that was closed in good order, and a refusal, counted as proof that a process had ended. A proxy that stops gives both.

## The fix

A leader now first asks `/-/ready` at the node's own URL. One that answers with its ID is running, ready or not, and that counts for ten more tries. The leader must trust its certificate, as for a probe.

**The cost:** an end is known up to a second later if the URL hangs, and ten tries later if the node had answered there.

## Two histories, for what is left

1. A proxy before all of a node's ports closes its connections and refuses new ones. The node and its zone's hosts run on.
2. The node is killed, and a host of its zone dies.

The other nodes get the same packets in both, and a killed process can leave no word. The first must not page, and the second must.

## The tests

`TestAnIntakeThatAnswersClientsHasNotEnded` in `heartbeat`. `TestAnIntakeWithBothPortsBehindAStoppedProxyHasNotEnded` is marked.

## The second reader's verdict

A second reader agrees where every address of the node is behind the stopped proxy and no probe of `--external-url` reaches it, since the other nodes then see what a killed process leaves. The known issue is narrower than what is left, though. By the code, a proxy before the peer port alone is still enough if the node's own URL hangs, cannot be reached from the other nodes, or has a certificate that they do not trust, and the histories do not cover those, because a killed process's port would refuse.

The known issue now has those cases.
