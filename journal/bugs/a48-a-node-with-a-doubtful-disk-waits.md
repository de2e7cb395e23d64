# A48: a node with a doubtful disk waits for an operator

Area: Tenants, strangers and overload

Harm: Crashes and hangs

Cause: Overload and stalls

**This bug is open.**

## Known issue

A node waits for an operator, and does not come back by itself, if there are only two replicas, if its disk cannot be confirmed as current, if its disk is empty and it has no `--cluster-id`, or if its disk is very old.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Safe side; no fix.

## What has been tried

No fix. `TestOneOfTwoReplicasRefillsTheOtherWithoutAnOperator` shows the case of two replicas. One is possible there, since the replica that is left has every acknowledged point.
