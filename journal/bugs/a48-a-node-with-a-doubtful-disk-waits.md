# A48: a node with a doubtful disk waits for an operator

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

A node waits for an operator: with two replicas, an unconfirmed disk, an empty disk without `--cluster-id`, or a very old disk.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Safe side; no fix.

## What has been tried

No fix. `TestOneOfTwoReplicasRefillsTheOtherWithoutAnOperator` shows the case of two replicas. One is possible there, since the replica that is left has every acknowledged point.
