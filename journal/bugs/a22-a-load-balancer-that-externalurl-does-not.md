# A22: a load balancer that `--external-url` does not name loses nodes, and pages

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

A load balancer that `--external-url` does not name (a second one, an inner one) loses some nodes, or has a one-host source, and pages. One host behind its own proxy does too. 8159ec6b waited.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: take several URLs, or keep health checks as evidence.

## What has been tried

`TestALoadBalancerThatIsNotProbedLosesANode` shows it, and is marked. Three fixes were thought through, and none was built:

- Several URLs would be a setting, so the default would still page.
- Probing the names in senders' `Host` headers would let any tenant have the nodes call any address.
- A relayed source that stops at one node and goes on at the others may only have moved its kept connections. Each such move would hold its tenant for a horizon in good health.
