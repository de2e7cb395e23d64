# E206: after the first cluster is recovered with an old retention, the standby drops the only copy of the history

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** a rare combination: the first cluster is recovered from a node that missed a longer retention
- **Promise:** "Never lose data that was confirmed as saved" (the brief). `recover` says: "It may have missed a longer retention ... No expired point leaves the disks until you have" checked it.

While one node is down, a tenant's retention is raised from 15 to 400 days, and 100 old samples are imported. The standby copies them. The other two nodes are lost, and the operator runs `recover` on the one that is left.

The first cluster is back at 15 days, and waits for the operator before it drops anything. The standby copies that retention at once, and drops the history. With `--block-duration 10s` that took seconds. docs/storage.md gives about five minutes for a lowered retention.

The operator then sets 400 days again, as `recover` asks. The samples are in neither cluster. The standby had the only copy, and `status` showed no problem.

## The cause

As the code was at f5a61808:

The guard is `UnconfirmedRetentions` in the first cluster's catalog. `Profile` (cluster/catalog/mirror.go) carries the settings without it, so `mirrorProfile` applies a lowered retention as if a person had chosen it.

## The fix

A document says when its catalog was recovered, for as long as the loss is not accepted or the retentions not confirmed. Meanwhile the copy keeps its longer retention, its newer rules and pager, and whatever that catalog lacked when it was first seen. Samples go on being copied. See [What a takeover keeps](../what-a-takeover-keeps.md).

## The tests

`TestACopyKeepsWhatARecoveredCatalogLacksUntilItsLossIsAccepted`.
