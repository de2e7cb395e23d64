# A52: `backup` sends the admin token to whatever listens at a node's URL, and holds pagers' secrets in the clear

Area: Storage, backups and imports

Harm: Access

**This bug is open.**

## Known issue

`backup` sends the admin token to whatever listens at a listed URL. Backups and the bucket hold pagers' secrets in the clear. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: check the cluster first.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
