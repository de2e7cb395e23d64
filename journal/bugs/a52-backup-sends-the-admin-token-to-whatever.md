# A52: `backup` sends the admin token to whatever listens at a node's URL, and holds pagers' secrets in the clear

Area: Storage, backups and imports

Harm: Access

**This bug is open.**

## Known issue

`backup` sends the admin token to whatever listens at a listed URL. Backups and the bucket hold pagers' secrets in the clear.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: check the cluster first.

## The test

`TestTheTokenIsNotSentToAnotherProgramAtANodesAddress` in `internal/backup` shows the first half.

## What was considered

No fix was built. To pass over the nodes that are listed as down would fail backups during a move, when a slow node is listed so. A node could prove itself before it gets the token, but one of 1a1dfa2e cannot, so that needs a new endpoint and the cluster version.
