# A22: a load balancer that `--external-url` does not name loses nodes, and pages

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

Hosts can page if they write through a load balancer that `--external-url` does not name, such as a second or an inner one, and it loses its route to some nodes or has a source of one host behind it. So can one host behind its own proxy. Commit 8159ec6b waited in these cases.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: take several URLs, or keep health checks as evidence.

## What has been tried

`TestALoadBalancerThatIsNotProbedLosesANode` shows it, and is marked. Three fixes were thought through, and none was built:

- Several URLs would be a setting, so the default would still page.
- Probing the names in senders' `Host` headers would let any tenant have the nodes call any address.
- A relayed source that stops at one node and goes on at the others may only have moved its kept connections. Each such move would hold its tenant for a horizon in good health.
