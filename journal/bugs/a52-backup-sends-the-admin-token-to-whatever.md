# A52: `backup` sends the admin token to whatever listens at a node's URL, and holds pagers' secrets in the clear

Area: Storage, backups and imports

Harm: Access

**This bug is open.**

## Known issue

Backups and the bucket hold pagers' secrets in the clear.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: check the cluster first.

## What is fixed

Before each request with the token to a node's own URL, `backup` reads `/-/ready` there without it, and requires the ID of a member. Every release gives that. It costs one small request for each partition. `TestTheTokenIsNotSentToAnotherProgramAtANodesAddress` in `internal/backup` shows it.

That keeps the token from a program that has been given a dead node's address. One that pretends to be a node could pass any challenge on to a real one, so only TLS keeps it out.

## What is left

A backup must be restored when all else is lost, so a key for its secrets would be one more thing that the operator must keep. No fix was tried. `TestABackupHoldsNoPagersSecretInTheClear` is marked as expected to fail.
