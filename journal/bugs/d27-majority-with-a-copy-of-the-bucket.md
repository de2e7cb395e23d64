# D27: a majority that is given a copy of the bucket seals into the copy

Area: Storage, backups and imports

**This bug is fixed,** as [the last section](#the-fix-that-ended-it) says. The sections before it are its history.

## As it was closed

**What is left of this bug is a limit,** as the last section argues. It was left by the fix of [D13](d13-a-copy-of-the-bucket.md).

## How it shows

Two of a partition's three replicas are given one copy of the cluster's bucket. They vouch for each other's blocks and drop their own files. The third keeps its own. If it is refilled from them, its reads of those blocks are marked incomplete. A partition's only replica does the same by itself, and lacks those blocks once it has the original bucket again.

The points are in the copy, and are lost only if that is deleted. Copying its objects into the original mends it.

## The cause

Nothing in a bucket shows that it is a copy, so the replicas went by their majority alone.

## What was fixed

Before a replica drops its copy of a block, it now asks all the others. If one has looked in its bucket and has not found the block, the copy stays on the disk and in the snapshots. Sealing, merging and purging go on. So while the third replica answers, the points of every block are on a disk of the majority too. Since the fix of [D32](d32-a-restart-loses-a-disputed-copy.md), every replica that adopts it has a copy. Since that of [D33](d33-a-dispute-ended-with-a-silence.md), the copies also stay if the third falls silent after it has objected.

A node that is started with another `--bucket` than it last ran with now takes the silence of a replica for an objection, until that replica is known to have followed the change. A block does not show that, since it may be older than the copy. So the node writes a small new object, asks the replica about it, and deletes it. The change, and who has followed it, are kept in the data folder's `node/bucket-change`. They outlast restarts, and a run without `--bucket`.

Of five replicas, two with a copy also vouched for each other, though they were the minority. A replica now needs the word of half of the others.

## What is left, and why

A replica that does not answer within two seconds has no say, unless it has objected since the asking replica was opened, or is not known to have followed a change of the bucket's address. A single replica has nobody to ask.

Take two histories, with the third node down in both. In one, two nodes are given a copy by mistake, and the operator will delete the copy. In the other, the operator moves the cluster to a copy on purpose, and will delete the original. Every running node sees the same in both. If the copy is at the original's address, as with a wrong mount, they also see the same as if nobody had touched the bucket. So whatever keeps the copies there keeps them whenever a node is down. That shows what a fix costs, and not that there is none. A single replica has nobody to wait for, so it would have to keep every block for ever.

We tried two rules on the safe side:

- A replica that does not answer always counts as objecting.
- It does so until it has confirmed a block since the asking replica was opened, since a bucket usually changes with a restart.

With each, the marked test passed, and three tests of `shard` failed in which a replica is merely silent. The other replicas dropped no copy of a block, and a follower's adoption of a list failed with a dispute. So one node that is down would fill the disks of all that share a partition with it, and a bucket is there for data that those cannot hold. Under the second rule that still follows any restart during the outage. A common fault would end in refused writes, to guard against two mistakes of an operator during one, so neither was kept.

The second rule is kept for a node whose bucket has a new address, where it costs little. That helps neither with a copy at the same address nor with a single replica. Nor does it help a node with a new data folder, to which the copy is a first bucket like any other. A file's time of birth, or an object's date, would betray some copies at the same address, but not a copy of the whole volume.

## The tests

`TestAReplicaThatIsRefilledFromAMajorityWithACopyOfTheBucketHasEveryPoint` in `shard` was the marked test, and passes unchanged. `TestAMajoritySealsWhileAReplicaLacksItsBlocksAndDropsItsCopiesAfterwards` and `TestAReplicaThatDoesNotAnswerKeepsNoCopyFromBeingDropped` check that the fix stops nothing. `TestTwoOfFiveReplicasWithACopyOfTheBucketDoNotVouchForEachOther` failed without the part about five replicas.

`TestAReplicaThatWasAwayWhileAMajorityWasGivenACopyAtAnotherAddressHasEveryPoint` and `TestAfterAChangeOfBucketASilentReplicaKeepsCopiesOnlyUntilItHasAnswered` fail without the rule for a new address. `TestANodeKnowsThatItHasRunWithAnotherBucket` in `server` checks when it applies. `TestAReplicaThatHasSeenOnlyABlockFromBeforeAChangeOfBucketKeepsItsSay` fails if a replica is asked about the block in place of a new object.

`TestAMajorityThatRestartsWithACopyOfTheBucketLosesNoPoint` in `test/cluster` has real processes. Two of three are given a copy while the third is down, restart again and seal, and then the copy is deleted. With the change forgotten at a restart, its last query never became complete.

`TestAReplicaThatWasAwayWhileAMajorityHadACopyOfTheBucketHasEveryPoint`, in which the address stays the same, is marked as expected to fail. The single replica was only reasoned about.

## What it cost

From cluster version 4, one more call to each other replica for each copy that is dropped. A replica that is paused holds up each step that drops copies by up to two seconds. While one node has another bucket, the others of its partitions keep their blocks on disk too, and log why. With five replicas, adopting a block waits for a second answer. If a cluster is moved to another bucket while a node is down, the others keep their copies until it is back or removed, and log why. From then on that also holds for any node which becomes their fellow replica, and fails before they have first dropped a copy with it. Finding out that a node has followed takes one small object and one write to the data folder.

## What failed first

The first account said that no fix was possible. It weighed only whether to wait for every replica, and did not tell one that is down from one that says no.

The first rule for a new address lasted for one run, took any block for proof that a replica had followed, and forgot the address after a run without `--bucket`.

## How it was attacked

A second reader found that gap in the proof, and wrote the first part of the fix.

A third reader found two ways in which a copy still went too early, [D31](d31-a-paused-replica-silences-the-others.md) and [D32](d32-a-restart-loses-a-disputed-copy.md). By reading, they found none in which a copy stays for ever while all nodes have one bucket. A snapshot no longer drops copies, so a replica that cannot adopt the latest list keeps those of its own list until it can. A dispute keeps the later blocks' copies too, and its failed attempts can put off a follower's next list by up to 30 s.

A fourth reader saw the two tests of the first rule for a new address fail without it, and read when it applies. A first start, a wiped node and an upgrade from a release that kept no address all find none, which is no change. Nor is an address that cannot be read. A restart compares the flag with its own unaltered text.
The same bucket in another spelling, as with a last slash, counts as a change. That only keeps copies while a replica is silent that has yet to be asked.

A fifth reader started a single real node with the release before, then with this one and a copy of the bucket, and then with the release before again. That ignored `node/bucket-change` and left it in place, and every point was there. They did not accept the two histories as a proof that no fix is possible. To keep the copies is right in both until a disk is full, so a replica could keep them for as long as it has room. An only replica could ask its operator to confirm a new address. Neither has been built.

## What was closed, and why the rest was taken for settled

From cluster version 9 the catalog records the bucket's address, and only `PUT /admin/bucket` changes it. A node with another `--bucket` does not write [the head](../one-head-in-the-bucket.md). That closes the cases of an only replica and of new data folders, for a copy at another address. `TestAClusterSealsIntoAnotherBucketOnceItsOperatorSaysSo` tests it.

What is left is a copy under the very same `--bucket`, as by a wrong mount or endpoint, at every replica that answers. Each of them sees exactly what it would see if nobody had touched the bucket. So whatever keeps the blocks on disk here keeps them whenever a node is down, and for ever with one replica. A bucket is there for what the disks cannot hold, so one dead node would end in refused writes. To keep copies only while there is room would put the loss off, and not rule it out.

`TestTheBucketOfTheMajorityIsTheClustersOwnWhileTheRestAreDown` asserts that the other replica keeps its files, that its reads fail once it is refilled, and that the copy has the points.

Second reading: agreed. The fifth reader's objections are met: a new address now needs the operator's word, and keeping copies while there is room still ends in this loss or in refused writes. The test asserts that a read fails and is not short. The limit also covers a copy at another address until the catalog has recorded the first, a few seconds after founding or finalizing. A minority with a copy at version 8 is no limit, but [D330](d330-a-list-of-version-8-keeps-a-copys-block.md).

## Two histories

1. One of three nodes is down. The other two restart and seal into their bucket. They must drop their own files, or the disks fill.
2. The same, but while they were stopped a copy of the bucket was mounted at its address, and the operator will delete that. They must keep their files.

The two read the same objects at the same address in both, and the third is silent in both. That proves nothing for an outage that ends while the disks have room, for which a fix is left to build.

`TestWhatAMajoritySealedIntoACopyOfTheBucketOutlastsTheCopy` is marked as expected to fail.

## The second reader's verdict

The reader of the two histories was an outside test of the fixes to the operator's tools. Not a proof: the evidence is the same (for an exact copy at the same address), but the two need different answers only once the disks are full. Keeping the files while there is room is right in both, and the third node's return, finding no such block, then tells them apart; so it covers only an outage that outlasts the free space.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict does not stand,** so the bug stays open. The two histories leave the same evidence, but one action is right in both until the disks are full: to keep the files. The third node's return then tells them apart.

The fix is to count a silent replica as objecting for as long as the disk has room to spare, say while it is under half full, and to drop the oldest copies first beyond that. That is no small change. A dispute also stops a follower's adoption of a list, so keeping a file must first be parted from disputing it. And a node that is down then costs its fellows disk space.

What would be left has no fix: a copy at every replica, an only replica, and an outage that outlasts the room.

## The fix that ended it

A replica now drops its file of an old block only once every other replica has seen that block in its own bucket. A follower fetches such a block before it drops what the block was made of.
Silence is no dispute, so it fails no job and holds up no list. The third node's return decides: it confirms the blocks and the files go, or it disputes them and they stay.

| How much room | Outcome |
|---|---|
| While the disk is under half full | The second reader's proposal. A cluster that is sized to two thirds would never keep a file. Lost on paper |
| A third of what would be free without them, beyond 2 GiB | Chosen. It needs only the free space, and the files give way as anything else grows |

When room is short the earliest files stay, and a follower fetches no new one. Dropping the oldest for the newest would save as many bytes, and cost a download for each.
A silent node is asked again every 10 s by the first partitions that come to it, and not by each.

`TestWhatAMajoritySealedIntoACopyOfTheBucketOutlastsTheCopy` lost its mark. `TestEachDiskOfAMajorityWithACopyOfTheBucketHasEveryPoint` seals, merges, changes leaders and restarts for 20 seeds. Both fail without the fix.
`TestCopiesForASilentReplicaGiveWayAsTheDiskFillsAndGoOnceItAnswers` checks the other side. [Six tests changed](../changed-tests/files-for-a-silent-replica.md).
What the second reader found to have no fix is [V300](v300-every-replica-with-a-copy-of-the-bucket.md).
