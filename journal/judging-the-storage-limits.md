# Which limits of storage can lose data?

Date: 2027-01-08. Kind: record. Status: current.

## The problem

Work on speed waits until every known bug that loses data or gives a wrong answer is fixed or settled. But some weaknesses were never counted as bugs: the Storage section of the known limits, [D330](bugs/d330-a-list-of-version-8-keeps-a-copys-block.md), and [the remainders that no test shows](the-bug-fixes.md#remainders-that-no-test-shows).
A second reader, who had written none of that code, sorted them as of d4e525f4. A verdict comes from reading, unless it names a test.

| Verdict | Means |
|---|---|
| Gone | The mechanism has been replaced |
| Safe | A refusal, a marked answer, a delay, a cost, or ground that is not tested |
| Settled | It needs most of a partition's disks lost or set back, or no design could mend it |
| Fixed | It could lose acknowledged data or give a wrong unmarked answer, and was mended |

## The known limits

| Limit | Verdict | Why |
|---|---|---|
| A recovery from a newer disk drops its unsealed points | **Fixed,** [D560](bugs/d560-a-recovery-takes-the-head-of-a-fork.md), and the rest settled | It was filed under rare accidents, but the runbook's own remedy for a fork led there |
| `recover` does not check that blocks are whole | **Fixed,** [D561](bugs/d561-a-recovery-takes-a-damaged-block.md) | It destroyed the last good copy |
| `init` founds a second cluster while the first runs | **Fixed,** [D562](bugs/d562-init-beside-a-running-cluster.md), and the rest settled | It needs no lost majority, and gave short answers as complete |
| The chart's job does so | Gone with it | It also waits for all of the chart's nodes to be empty |
| D330 | Fixed by version 9 | [Its page](bugs/d330-a-list-of-version-8-keeps-a-copys-block.md#how-it-was-closed) says why, and what a dangling name needs |
| Old disks of most replicas answer short | Settled | See below |
| A recovery loses deletions, and with their notes gone, those of exemplars and tokens | Settled, as [L11](bugs/l11-recover-brings-back-deletions.md) | See below |
| The chart's pods have no progress file | Settled, as [L19](bugs/l19-volume-saved-as-a-node-left.md) | See below |
| A member that loses its `--join` and its data | Settled before | It has the flags and the disk of a first start |
| A lost head and a late write set points aside | Safe | The partition keeps all its points: `TestALateHeadOfAnEarlierLineCostsAHealthyPartitionNoPoint` |
| Blocks that are set aside stay | Safe | No query reads them. They may be the only copy, so only the operator may delete them |
| A partition that cannot purge keeps D59, D70 and D72 | Safe | D59 keeps a block that no query reads. D70 needs a bucket that finalizing refuses. D72 marks its answers |
| A store without conditional writes stays at version 8 | Safe, since finalizing refuses and says why | Such a cluster keeps every bug that version 9 fixes, so it [must move](#a-store-without-conditional-writes) |
| Z18's tenant has default settings | Safe | It has no tokens, and keeps all points |
| Version 1's bucket does not name its tenants | Safe | The restore leaves those out, and exits with 3 |
| A single node whose `--join` names another cluster serves for a moment | Safe | Its answers are whole for its own cluster, and its writes stay on its disk |
| The peers file after going back to 0.2.0 | Safe in this release | Only that release reads it, and had L12 and L20 with a fresh one too |
| Copies kept after a change of `--bucket`; the cost of deletions, writes and listings | Safe | Disk and time |
| Long queries are estimated | Safe | They say so, and rules read raw points |
| Large nodes, Amazon's S3, NFS, Google's store | Safe | Not tested, or refused by the check of conditional writes |

## The remainders

| Remainder | Verdict | Why |
|---|---|---|
| Before version 8, or before an upgrade from 0.1.0 is finalized (W81, W85, W90, W57, D60, D61, D64, F36, W25, P11, W113) | Gone | This release writes nothing below version 8. Such a cluster stops, and is finalized as it starts |
| Sealing stops after a recovery (D66, D72) | Gone with the head, and safe before | Its oracle demands that every history ends sealed |
| A bucket that refuses to say what is missing (D70, D76) | Gone with the head, and safe before | It is unfit, so nothing is sealed into it |
| Deletions stay unfinished after a doubt (D60) | Gone with the head, and safe before | Their tombstones hide the points |
| Far senders are refused during deletions (Z37) | Safe | 503 |
| Moved recorders lose a page (W81) | Gone at version 9 | [Owed windows](owed-windows.md) leave no gap to hand over, and their oracle has moves |
| A copy of a running disk waits (L100, L102) | Gone | The marks went with [the old founding](founding.md) |
| Slow ticks and long waits (F14, F37, F43) | Safe, and mostly gone at version 9 | Delays of the rules that [waiting by sources](waiting-by-sources.md) replaced. Not measured again |
| A deleted rule's resolution waits (W27) | Safe | A delay |
| Lists of rules are marked early (P68), or answered by an earlier build (P72) | Safe; gone | Builds before version 8 share no cluster with this one |
| Routes and new series take memory (H30, P77) | Safe | No answer changes. The routes are still in no budget |
| A pair's rate dips, or holds one more leap (Q40, Q45, Q48) | Gone | These came from splicing halves. [One whole half](one-whole-half.md) has limits of its own |

## What is settled

**Old disks of most replicas.** Replicas that are set back have the bytes that they had after a power cut at that moment, and after a power cut they must answer within ten seconds. Only a newer replica or a later head can tell, and each does once it is reached.
`TestAVolumeSavedAsANodeLeftIsFoundOutWhenTheThirdReturns` and `TestAnOldDiskKeepsItsOwnPointsAndSetsTheHeadAside` assert the limit and its two ends.

**A fork with the same terms on both sides.** All disks must have been set back to copies of stopped nodes, which ends the first guarantee, and a later recovery must bring in a newer disk. This is no proof that nothing could tell the logs apart: a random number in each term's first entry would.
But the points were already given up when their disks were replaced, the answers are marked, and `--without-bucket` keeps both sides. `TestARecoveryTakesTheHeadOfAForkOnlyIfBothSidesHadTheSameTerms` asserts the limit.

**Deletions and revocations that a recovery loses.** Every replica that knew is gone. The bucket's note narrows that, and only a copy of the cluster at the very same addresses removes one. To have the head repeat it would move the limit to a bucket that is down, since a deletion must work without one.
The guarantee and the steps of a recovery now name exemplars and tokens. `TestADeletionThatOnlyLostNodesKnewOfIsLostAndCanBeMadeAgain` asserts the limit for points, and no test does for those two.

**The chart's pods.** A second volume would narrow L19 to those who restore both, which is what a tool that restores a namespace does. And Kubernetes refuses a new volume template in a StatefulSet that exists, so `helm upgrade` would fail. An `emptyDir` is gone whenever the volume is replaced.

**`init` while the rest of the cluster is down or cut off.** The nodes have the disks, flags and callers of a first founding, which must succeed. `--cluster-id` rules it out. `TestAClusterCanBeFoundedOnceAnotherHasStoppedCallingItsNodes` asserts the limit.

Second reading: agreed, for the limits as their authors left them. That reader wrote the fixes of D560 and D562, so a third read what is left of those, with the code:

- **D562 is settled.** Nodes that nobody calls cannot know of a cluster, and a first founding must succeed.
- **D560's rest is not impossible, but it is outside the promise.** The brief covers the loss of a minority. This needs every disk set back, and then an operator's `recover`, whose answers are marked.

## A store without conditional writes

| Choice | What it means |
|---|---|
| Finalize, and keep version 8's lists for such a store | About 700 lines of `v8_*.go` in `shard` stay for good, with D59, D70, D72 and D330 |
| Finalize, and seal nothing | The disks fill, with no way back |
| **Refuse, and have the operator move the bucket** | The move exists, and `TestAnUpgradeStaysAtVersion8WhileTheBucketIgnoresConditions` has the refusal |

So version 8's writers go in the next release, as planned. Two things must come with that. It must refuse to start on version 8 with an unfit bucket, where a full stop would otherwise finalize by itself. And it must still make the first head of a partition that has none, since one that cannot purge has none after finalizing.
Google's generation numbers would spare its users the move, and still need a store to be tested on.

## What lost, and wrong guesses

None of the losers was built.

- **Hashing every block of the head.** At 8 million points a second and 1.9 bytes each, 15 days are 20 TB. A healthy survivor lacks only what was sealed or merged since its last snapshot.
- **Noting a halt for a fork on the disk.** An operator may recover the newer disk without ever starting it.
- **Keeping the survivor's files aside.** No command could read them, and nobody would know to look.
- **Refusing `init` with no way round.** K8's new cluster would need another secret.
- We expected the chart's job to be the likeliest way to a second cluster. It is the least likely, because of its `--nodes`.
- The first draft of D561's test never reached `recover`. It started a node that had run on after its only peer stopped, beside a third that had missed both. That node [waits](../docs/runbook.md#tidemarkdiskunconfirmed), as it should.
