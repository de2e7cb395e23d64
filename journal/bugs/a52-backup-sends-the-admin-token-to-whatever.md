# A52: `backup` sends the admin token to whatever listens at a node's URL, and holds pagers' secrets in the clear

Area: Storage, backups and imports

**This bug is fixed,** by a refusal where there is no key.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: check the cluster first.

## What is fixed

Before each request with the token to a node's own URL, `backup` reads `/-/ready` there without it, and requires the ID of a member. Every release gives that. It costs one small request for each partition. `TestTheTokenIsNotSentToAnotherProgramAtANodesAddress` in `internal/backup` shows it.

That keeps the token from a program that has been given a dead node's address. One that pretends to be a node could pass any challenge on to a real one, so only TLS keeps it out.

From cluster version 11, backups and the bucket's catalog hold pagers, and Alertmanagers' URLs, only encrypted. `TestBackupsAndTheBucketHoldSecretsOnlyUnderTheClustersKey` shows it, and that a restore without the key can be completed with it.

| The key | Outcome |
|---|---|
| `--secrets-key`, without which `backup` refuses and the bucket gets no pagers | The first plan. Every nightly backup of a cluster with a pager would fail after the upgrade, and a restore from the bucket would page nobody |
| The cluster secret | A copy of a cluster must be given another, and it is rotated without a restart |
| **`--secrets-key`, or else the admin token** | Chosen. A cluster beyond loopback has that token unless it is `--insecure`, and its operator keeps it already |

The whole configuration is encrypted. To leave a masked copy in the clear would parse each of 30,000 pagers at every save of the catalog.

## A cluster without a key

It has no secret to derive one from, and one that it made up would be lost with its disks, just when a restore needs it. So `backup` refuses before it writes anything, if there are secrets, and names `--secrets-key` and `--plain-secrets`.
The bucket has nobody to refuse. It gets only the names of the tenants that have secrets, so that a restore can say what it lacks and exit with 3, and the catalog's leader logs that.

This breaks a script of 0.4.0 that backs up pagers without a token. The nodes take `--plain-secrets` too, so one variable, which 0.4.0 ignores, keeps all as it was. Most tests' clusters have that variable.
What earlier releases have written stays as it is.

`TestABackupHoldsNoPagersSecretInTheClear` [now demands the refusal](../changed-tests/a-backup-without-a-key.md).
