# W1202: a cluster that yields leaves its own pages open

Area: Rules and the pager

**This bug is open.**

## Known issue

Pages that the old cluster opened while it was cut apart from a [promoted one](../../docs/regions.md#when-the-old-cluster-returns) are never resolved. An outside Alertmanager ends them after six hours. No test shows it yet.

## The cause

It was found by reading. A tenant that has yielded notifies nobody, and following replaces its pages. To resolve them all would also end those that the new cluster has open, so it would first have to learn which those are.
