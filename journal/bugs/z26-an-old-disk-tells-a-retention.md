# Z26: a voter with an old disk could tell a query an old retention

Area: Old copies of the catalog, and late calls

## How it showed

In a test of `catalog`, one voter had missed the raising of a retention, and another had lost it with its disk. They answered before the third, so the old retention was taken for the bound one. A query without the catalog would have hidden retained points, and been called complete.

## The cause

The fix of [P23](p23-expired-points-in-an-election.md) counted the answer of any voter. A node whose disk is old runs until a peer tells it so. Its replicas wait meanwhile, but its copy of the catalog answered.

## The fix

A node tells a retention only while its replica of the tenant's first partition is serving. One whose disk is found to be old gives that up, and joins anew with a newer catalog.

## The test

`TestAVoterWhoseDiskMayBeOldTellsNoRetention` is the first case. It fails without the fix. We did not run it on real processes, where the old disk is found out within moments unless a link is cut too. The fake replicas of `TestARetentionIsBoundAndReadWithoutTheCatalog` now say that they serve.

## What it cost

Without the catalog, a query that reaches the retention is marked while most replicas of that partition are still replaying their logs.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix. By reading, the partition that a voter looks at is the tenant's first at any shard size. They ran no case of their own.
