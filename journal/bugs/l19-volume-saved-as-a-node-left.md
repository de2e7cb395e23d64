# L19: a volume that was saved just as another node left could be rolled back unnoticed

Area: Joining, replacing and recovering

Fix: none

Harm: Lost data

Cause: Old disks and recoveries

**This is a limit that has no fix.** See [the verdict](#whether-it-has-a-fix).

## Known issue

In a cluster without a bucket, a machine that is rolled back with its progress file to the seconds in which a second node left loses acknowledged writes if the third is down. Answers are "complete".

## As it was closed

**This is a [limit](../../docs/guarantees.md#6-a-node-comes-back-by-itself),** for a node whose whole machine is rolled back, or that can write nowhere but to its volume.

## How it showed

One node left. Within about three seconds of that, a second node's volume was saved. Later it was rolled back to that snapshot while the third node was down. The first two then went on, and their complete answers lacked what the second and third had acknowledged. When the third returned its replicas halted, and an operator had to choose a side. The same went for a snapshot of a stopped node, if the first node was cut off before that one restarted, and for any snapshot from the first node's absence if the third returned with an empty disk.

## The cause

The two nodes start from the same bytes as after a power cut at the moment of the snapshot. The fix of [P3](p3-old-disk-forks-the-log.md) had narrowed this from the first node's whole absence to those seconds.

## The fix

We had taken this for impossible to fix, but that argument holds only for what is on the volume. A node now copies its log's durable sync sequence number to a [progress file](../../docs/formats/data-folder.md#outside-the-folder) outside its data folder, five times a second. A folder that has less than that file has been rolled back. It is treated as a copied folder is: it waits for the silent voters, and an empty node at their address does not end the wait.

The file is never ahead of a good folder, so a power cut makes nobody wait. For the same reason it needs no sync.

## The tests

`TestAVolumeSavedAsANodeLeftLosesNothingOnTheSameMachine` in `test/cluster` is the story on real processes. It was seen to fail on 16d2cac, and passes. The tests beside it, in which nodes restart while another is dead, pass unchanged.

## What it cost

Five writes a second of 85 bytes, with no sync. The systemd unit has a second folder for them.

## What failed first

A counter in `/dev/shm`, which is lost at every reboot.

Later we built a sync of the progress file after each write of the log, before anything is acknowledged. Three real nodes took 364 to 446 writes a second from one client with it, and 326 to 447 without, so this disk showed no cost in speed.
But every write then depends on the folder for state, which is in the home folder, and which nodes may share over a network. We made the three progress files hang, by putting named pipes in their place. In three runs of three, a write then got 503 after 8 s, where it gets 204 within 6 ms now. One failed file server would stop the cluster, so this was dropped.

## What is left, and why

No such file helps a pod of the Helm chart, or a virtual machine that is restored with all its disks.

Suppose that all three nodes lose power at the moment of the snapshot, and the third stays down. The first two then start from the very same bytes on all their disks, and exchange the very same messages, as after the rollback. After the power cut they are a live majority with all that was acknowledged, and must answer within ten seconds. So any rule that lets them do that also lets the rollback go on.

The file also misses a rollback of only the last third of a second before the node ended, or of what its machine had not yet written out when it lost power. Only waiting for the file before each acknowledgement closes that, and [that failed](#what-failed-first). A wait with a limit, which we did not build, would leave the gap whenever the limit is reached, and still double the syncs of every write.

## How it was attacked

A second reader looked for a good folder that is made to wait. With one of three nodes dead, the other two were killed under writes and started again eight times, and never took themselves for rolled back. A cluster that was put back from cold copies of all its folders served, and some seconds later survived a restart without one node.
A node that was started by its command in `cluster.json` looked for the file in the wrong place, which is [L35](l35-a-nodes-command-misses-its-state.md).

## Why it was taken for settled

Two of three replicas are faulty at once, and [the survivors cannot tell](#what-is-left-and-why) that from a power cut after which the brief requires an answer within ten seconds. A design can only choose which of the two promises to break.
Making every restart wait for all voters would close this bug, and stop a partition whenever a node restarts beside a dead one. `TestPlainCrashesNeedNoOperator` forbids that.
Any further record, such as a second volume or the bucket, only moves the limit to where that is rolled back or silent too.

Ordinary use does not meet it: an operator must restore a node's volume, which the docs forbid.

`TestAVolumeSavedAsANodeLeftIsFoundOutWhenTheThirdReturns` replaces the marked test, with the same history. It asserts the limit and its end: the two go on, and the third then halts and keeps every acknowledged entry.

Second reading: agreed. The two histories leave the same bytes on every disk that can be reached, and the brief requires an answer in one of them, so no rule can refuse the other.
The new test has the same history, and adds that the third node halts and keeps its entries. The chart's pods could be given a second volume for the progress file, which would narrow the limit but not end it.

## Two histories

1. Node 1 stops, and all nodes lose power a moment later. Nodes 1 and 2 return. They have all that was acknowledged, and must serve.
2. Node 1 stops, and node 2's machine is saved at that same moment. Nodes 2 and 3 acknowledge more, and stop. Node 2's machine is put back, and nodes 1 and 2 return. They must not serve.

Nodes 1 and 2 have the same bytes in both, and node 3 is silent in both. That holds only if the whole machine is put back, and no bucket has anything later.

`TestAVolumeSavedAsANodeLeftDoesNotForkTheLog` is marked as expected to fail.

## The second reader's verdict

The reader of the two histories was an outside test of the fixes to the operator's tools. Sound for a machine that is put back whole while the third node is silent, if no bucket has anything later, which the section should say. It does not cover the known issue's main case, a pod whose data volume alone is rolled back: a progress file on a second volume would tell that from a power cut.

## The chart's second volume

Each pod of the chart now has a claim `state`, which `XDG_STATE_HOME` names, so a data volume that is rolled back alone is noticed there too. `TestTheProgressFileHasAVolumeOfItsOwn` checks the rendered chart. What is left is the whole machine, whose two histories are above.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands,** for a whole machine. I looked for evidence outside the two disks. The clocks show the same gap in both histories. Senders keep no record of what was acknowledged. A bucket helps only once something later is sealed, and then [opens a recovery](../open-recoveries.md).

A mark on every answer after a restart beside a silent node would be true in both. But one dead node and one restart are within the promise, which then demands complete answers within ten seconds. The second history has two faulty replicas of three.

## A witness in the bucket

An outside review of f5a61808 found that the verdict holds only without a bucket. A node that goes on without a peer now [notes its progress there](../witnesses-of-a-disk.md), and reads the note after a reboot.
`TestAMachineSavedAsANodeLeftLosesNothingBesideABucket` and `TestPowerCutsBesideADeadNodeAndABucketNeedNoOperator` in `test/cluster` have the two histories on real nodes. `TestANoteElsewhereKeepsAVolumeFromForkingTheLogWheneverItWasSaved` in `internal/multiraft` varies the moment of the snapshot.

What is left is a cluster without a bucket, and one that stops again within about two seconds of going on, before the note is written.
