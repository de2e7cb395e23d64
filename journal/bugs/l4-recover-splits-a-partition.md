# L4: `recover` split a partition in two if one survivor had been down for long

Area: Joining, replacing and recovering

## How it showed

One of four nodes was down until its replicas had been rebuilt, and two others were then lost. After `recover`, both survivors were the only voter of the same partitions and of the catalog. Complete answers had 7,386 of 8,100 points. It was also found as P2.

## The cause

`recover` decided on each disk alone, by the voters that this disk last knew.

## The fix

It now decides once, in `cluster/recovery`. Each survivor writes a report of its disk, and each is given all the reports and does its part of the same plan. For each group the plan takes the latest members that any survivor knows. If those have no majority, the replica with the latest term and entry goes on, and every other is discarded. Nothing is forced while a survivor's report is missing, or if a disk has changed since its own.

The catalog goes on from its newest replica, or from any node's copy if that has more. The same design fixes [L9](l9-recover-keeps-the-worse-replica.md), [L10](l10-a-recovered-catalog-is-behind.md), [L15](l15-a-catalog-without-replicas.md) and [L16](l16-a-halted-partition-cannot-be-reset.md).

The nodes could have exchanged the reports themselves as they start. But then no dry run could say what will be lost, and a node would decide with whomever it happened to reach.

## The tests

`TestRecoverWithASurvivorThatWasLongDown` is the case that first showed it. It was seen to fail on 18c2b0d, and passes with the reports. `internal/cluster/recovery` tests the plan, with the reports in either order.

## What it cost

With several survivors, the operator must copy a small file from each to all. A sole survivor needs none.

## What failed first

Nothing.

## How it was attacked

The plan's tests include a recovery that was left half done, a survivor with only an outdated replica, and a joint change that lost its first voter.

A second reader reran the first case, and killed `recover` at four moments, once just after it had saved the new catalog. New reports and another run then gave a working cluster. Survivors without storage and outdated reports broke it: see [L23](l23-a-survivor-without-storage-is-passed-over.md) and [L24](l24-an-outdated-report-goes-unchecked.md).
