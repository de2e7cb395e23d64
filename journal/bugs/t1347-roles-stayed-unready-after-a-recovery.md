# T1347: nodes without the intake role stayed unready after a recovery

Area: Joining, replacing and recovering

## How it showed

An outside test of the operator's tools found it. Two of three storage nodes were lost. After the recovery the third and the query node worked, but failed `/-/ready`.

## The cause

Such a node is ready if it reaches most of some partition's listed replicas. A placement lists the lost nodes until others take their place.

## The fix

Nodes that a recovery has removed no longer count.

## What it cost

Of five replicas, two that were removed without a revival still have votes. A node then counts as ready with two of the other three. Its answers are still marked.

## The test

`TestAClusterOfSeparateRolesIsReadyAfterARecoveryAndIsRestoredAtAnyNode` in `test/cluster`.
