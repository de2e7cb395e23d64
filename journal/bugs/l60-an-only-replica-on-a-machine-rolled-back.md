# L60: with one replica, a machine that is rolled back whole serves while the others are down

Area: Joining, replacing and recovering

Fix: none

Harm: Lost data

Cause: Old disks and copied buckets

**This is a limit that has no fix.** See [the verdict](#whether-it-has-a-fix).

## Known issue

With `--replicas 1`, or on most of a partition's nodes, a machine that is rolled back together with its progress file loses acknowledged writes, and answers are "complete" while the nodes that know better are down.

## As it was closed

**This is a [limit](../../docs/guarantees.md#6-a-node-comes-back-by-itself).** We took it that no fix keeps the brief's other promise, which [holds only in part](#the-second-readers-verdict).

## How it showed

[The list of exceptions](../exceptions-for-the-rest.md) had it as X20, with no test. In a cluster with `--replicas 1`, a node's machine was rolled back with its progress file while all other members were down. It answered with 100 of 200 points, as complete.

The first tests with one replica showed more than that list had admitted: [L63](l63-an-only-replica-ignores-the-signs.md) and [L64](l64-nobody-knows-an-only-replica.md). Both are fixed.

## The cause

The node starts from the same bytes as after a restart at the moment of the snapshot, and the nodes that know better are down.

## What failed

We had the node wait for one other member, as an only voter does in a cluster with more replicas. That is one condition less in `expectsOthers`. The test below then passed, and `TestExistingTenantsDoWithoutTheCatalog` hung: a node that had merely restarted while the others were down no longer served its own tenants.

## What is left, and why

Suppose that all nodes stop at the moment of the snapshot, and only this one returns. It has the same disks, and gets the same refusals, as after the rollback. Its partitions then have a live majority, which is the node itself, so the brief requires their points within ten seconds. Any rule that gives them as complete also does so after the rollback. That is the argument of [L19](l19-volume-saved-as-a-node-left.md#what-is-left-and-why).

The short answers end when one of the catalog's nodes returns that heard the node after the snapshot. The node then stops, and asks for a backup.

## Why it was taken for settled

The only replica is the faulty one, so there is no majority that could be right. It takes `--replicas 1`, which is not the default, and a restore of a node's machine, which the docs forbid.

`TestAnOnlyReplicaWhoseMachineWasRolledBackServesOnlyUntilAnotherNodeReturns` replaces the marked test, with the same history. It asserts the limit and its end: the node serves exactly what the snapshot had, and stops once the others return.

Second reading: agreed. The only mend is to wait for another node, which was built, and broke the promise that a partition with a live majority serves.
The new test has the same history. It requires exactly the snapshot's points, and that the node stops when the others return.

## Two histories

1. All nodes stop, and one returns. It has its partitions' only replicas, with all that was acknowledged, and must serve them.
2. Its machine is saved at that same moment. It acknowledges more, and all stop. The machine is put back, and it returns alone. It must not answer as complete.

It has the same bytes in both, and every other node is silent in both. That holds only if no bucket has anything later.

`TestAnOnlyReplicaWhoseMachineWasRolledBackGivesNoShortAnswer` is marked as expected to fail.

## The second reader's verdict

The reader of the two histories was an outside test of the fixes to the operator's tools. Sound for `--replicas 1` with a whole machine put back, every other node silent and nothing later in a bucket. It does not cover a volume rolled back alone, which a progress file elsewhere tells apart, and "most disks are old" needs L19's histories and not these.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands,** for a whole machine, by the same search as for [L19](l19-volume-saved-as-a-node-left.md). With one replica there is no majority that could be right. A volume that is rolled back alone is no part of this: its progress file is ahead of it, and the node stops or waits.
