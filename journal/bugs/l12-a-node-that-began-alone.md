# L12: a node that began alone served an empty or old disk as complete

Area: Joining, replacing and recovering

## How it was closed

[Only an operator founds a cluster](../founding.md). A single node now grows only with a `--join` that names another node, so its empty or old disk waits for that node. An old disk is never discarded, so no restore of memory can lose its writes. A member that also loses its flags is [a limit](../../docs/guarantees.md#a-node-that-began-alone): it then has the same disk and flags as a single node, which must serve.
The rest of this page describes the mechanism that this replaced.

## How it showed

A single node had grown into a cluster, and had no `--join`. It returned with an empty disk, or one from when it was alone, while the others were down, and answered as complete without their points. It was also found as P13.

## The cause

Nothing that outlived the disk said that the node had had peers. An empty folder and no flags are also what a first `tidemark serve` has, and that must work at once.

## The fix

Three things can outlive the disk, and each is now used.

1. **The flags.** A lone node whose peer address is not a loopback one lets nobody join until it has a `--join` that names another node, and no `--expect 1`. A disk that lists only former members waits for its `--join` too.
2. **The bucket,** which is matched by any member's present address.
3. **The machine.** Every node that has peers lists them in a [peers file](../../docs/formats/data-folder.md#outside-the-folder) outside its data folder, before it answers a newcomer. A node that would found a cluster, or serve alone, waits for the members there that its disk lacks. This covers growth on loopback, growth under an earlier release, and a `--join` that was taken away again.

A file belongs to one data path and one peer address, so a first start elsewhere is not affected. Somebody who deletes all the folders of a cluster on one machine expects a fresh start. Those folders are on the same machine and their nodes' files name them, so such a peer is awaited only while its folder still holds the cluster.

## The tests

All are in `test/cluster`. `TestAFirstNodeThatHasForgottenGivesNoShortAnswer` is the case that first showed it. On 16d2cac it gives 0 and 100 of 300 points as complete. It passes, and now also requires that the node rejoins. `TestALocalClusterStartsAfreshOnceAllItsFoldersAreDeleted` rejects waiting for too much. The story `alone` of the second checker, which showed P13, now keeps every promise.

The first two parts have `TestANodeThatOtherMachinesReachGrowsOnlyWithFlagsThatOutliveItsDisk`, `TestAnOldDiskThatListsFormerMembersWaitsForItsJoin` and `TestAFirstNodeLearnsFromItsBucketAtAnotherAddress`, which were seen to fail on 18c2b0d.

## What it cost

A node writes outside its `--data`, if it can: one small file, with a sync at each change of members. Nothing deletes it. To found a new cluster with the path and address of a former member whose peers were on other machines, the operator must delete that file, as the log says. Until then the node waits for each of them to answer, and joins the former cluster if one still has it.

## What failed first

Applying the first rule on loopback too was rejected, since a single node could then never grow without a restart, which is promised and tested.

## What is left, and why

`TestAFirstNodeOnANewMachineGivesNoShortAnswer` takes the peers file away too, and is expected to fail. A container that has nowhere to write but its volume is in the same position.

Take a first `tidemark serve` on a new machine, and the return of a grown node on a new machine while its peers are down. Both have the same flags and no file, and get no message. So they do the same. The first must serve complete answers within seconds, and so the second does.
We looked again at whether a lesser promise could give way, since a right answer ranks above all of them.

- **To refuse growth without a `--join` on loopback too** would cover only a node that never had one. The story `alone` takes the flags away after the growth, when the members that could object are down.
- **To found a cluster only on `--expect 1`** would cover that story. But `tidemark serve` with no flags must be a whole Tidemark, and a former member can be started so too. To demand the flag only beside other flags would stop every single node that is given a port or a folder.
- **To mark a new node's answers for a while** only moves the short answer, since its peers can be down for longer.

Likewise, if all the folders of a cluster on one machine are missing at once because a mount is late, that looks the same as their deletion.

## How it was attacked

A second reader started real processes again and again at the same paths, in a network namespace, and found [L35](l35-a-nodes-command-misses-its-state.md) and [L37](l37-a-fresh-start-waits-for-ever.md). With those mended, a cluster also started again with no home folder, a read-only one and a full one.
The systemd unit, the image and the chart were read, and not run. The last two have nowhere to keep the file.

## The writes of a machine that was restored with its memory

Such a node used to discard the writes that it had taken meanwhile, if it restarted before its cluster reached it. That was [what L59 had left](l59-a-clock-set-back-discards-writes.md#what-is-left): the process goes on under a note that the cluster knows.

**The fix.** A note stood for the beginning of a run, and now there is one for its end. From cluster version 6, a node that is alone hashes the end of its log at the first start after a run with writes, and puts that into the catalog too. A copy from between two runs gives the same hash, and is discarded as before. A disk that went on differently gives one that the cluster has never seen, and is kept.
If the peers file names members that the disk has forgotten, the machine was not rolled back, and the first note is enough.

**The tests.** `TestAFirstNodeThatWasRestoredWithItsMemoryKeepsItsWrites` was marked as expected to fail, and passes unchanged. It restores no real memory. `TestAFirstNodeThatIsReachedLateRejoinsIfItTookNoWrites` and `TestAFirstNodeRejoinsFromACopyOfItsRunningDiskOnTheSameMachine` reject keeping too many disks.

**What it cost.** A new file, and at such a start a read of up to two segments and one change of the catalog. The catalog's 256 notes now cover 128 runs. A copy that was taken while the node ran alone waits for the operator, if the peers file is gone too. It ends where no run did, just as the restored machine's disk does, and the cluster would have to remember every write to tell them apart.

**What it does not cover.** A machine that is restored whole from before version 6.

**How it was attacked.** A second reader confirmed on real processes that the writes were still lost if the memory and the data folder were restored while the folder for state was not, as with a checkpoint of one process or a home folder on a file server. After a restart, that looks just like an old disk on the same machine.
Only the restored process can tell, since it runs alone while its peers file names members that it has never known. So a node that is alone and has taken writes reads that file five times a second, and once more as it stops. If it finds such a member it makes a new note, which its cluster lacks, and so keeps its disk. `TestAProcessThatWasRestoredWithoutItsFolderForStateKeepsItsWrites` covers this, again with no real memory.
Another reader found that this read could [keep a node from stopping](l95-a-lone-node-did-not-stop.md). On real processes, a lone node was then killed, stopped, grown to three, killed with them, and emptied, twice over at the same addresses and beside another lone node with the same folder for state. It was done again with a folder for state that cannot be made. Every write was taken, and no node took itself for restored or waited for the operator.

## A restored process that is killed at once

Such a process could still acknowledge a write, and be killed before it had read the file. Its disks then differed from an old copy's only in where the log ended, and the write was discarded.

**The fix.** A node that is alone now reads the file before each write. A like wait [failed for L19](l19-volume-saved-as-a-node-left.md#what-failed-first), since a folder for state that hung stopped all writes. But here a read that hangs has a safe answer, which is to assume the worst.
If the read fails or takes over 2 s, the node gives its disk a note that no catalog gets, and takes writes without reading. Once a read shows no forgotten member, it makes yet another note for the catalog. So a process that was saved during the doubt keeps its disk too.

**The tests.** In `internal/server`, `TestARestoredProcessHasANewNoteBeforeItTakesAWrite` and `TestAPeersFileThatHangsStopsNoWriteAndLosesNone` fail without the read. `TestANodeThatHasNeverHadPeersKeepsItsNote` rejects keeping too many disks.
`TestARestoredProcessThatIsKilledAtOnceKeepsItsWrites` has real processes, and [was made from](../changed-fault-tests.md#a-restored-process-that-is-killed-at-once) the marked test. None restores real memory.

**What it cost.** Each request that changes data on a single node waits for one try to open a file, and those that come together share it. A node with peers reads nothing. When the folder begins to hang, the writes under way wait 2 s.
A copy of the disk from a time of doubt waits for the operator, where it could have been discarded.

**How it was attacked.** A second reader had eight clients write to a real lone node while its peers file was missing, hung or damaged, and while its folder for state was a file. All 1,200 writes were taken. The slowest took 2.0 s, as the hang began, and no threads piled up.
The node made a new note each time that the file was back, grew to three during a doubt, and rejoined by itself from a copy that was taken after one. A forbidden file was not tried, since the run was as root.
The second checker's stories `alone` and `grow` kept every promise with seed 9641.

## A restored process that never sees its peers file

If the file was missing or forbidden for as long as the restored process ran, and back at the next start, its writes were still discarded. To that process, a folder for state that was out of reach looked like that of a node which has never had peers.

**What failed first.** We tried by hand to ignore the file at that start, and go by the end of the log alone. A node then no longer rejoined by itself from a copy of its running disk, which is what a snapshot of a volume gives.
To ask whether the disk is a prefix of the cluster's log would take a record of every write, since a copy can end anywhere and the log is compacted. Its length proves nothing, as the restored process may have written less than the real one.

**The fix.** Before its first write, a lone node leaves a random mark in its folder for state, and saves that on its disk too. When the node gets peers, the mark moves into the peers file. So whoever finds the mark again has not missed that file.
A process that finds another mark before a write, or none, makes a new note. And at a start, a peers file vouches only for a disk that has its mark. That covers a process which has never seen the real folder. Any other disk is judged by the end of its log.

**The tests.** `TestARestoredProcessThatNeverSeesItsPeersFileKeepsItsWrites` has lost its mark, and [has two cases now](../changed-fault-tests.md#a-restored-process-and-the-mark-of-its-folder). Both fail if marks are not compared, as do `TestAProcessWhoseFolderForStateHasGoneHasANewNoteBeforeItTakesAWrite` and `TestAProcessWhosePeersFileAloneHasGoneHasANewNoteBeforeItTakesAWrite` in `internal/server`.
`TestAFirstNodeRejoinsFromACopyOfItsRunningDiskOnTheSameMachine` passes unchanged. None restores real memory.

**What it cost.** A node that has never had peers now leaves a small file outside its data folder too, and nothing deletes that. Each request that changes data on a single node reads it, beside the try to open the peers file. If the folder hangs, a run's first write waits 2 s as well. With both reads, a single node under load took [a quarter more processor time](../cost-of-the-fixes.md#on-a-single-node).
A copy of a running disk waits for the operator if the node could not use its folder for state then, or got another before it grew, as a container does that is made anew. That looks just like a process which has never seen the real folder. It also waits if an earlier build has rewritten the peers file since, which drops the mark, or [wrote the disk](l97-an-earlier-builds-copy-had-no-mark.md), or if the growth [did not take over its mark](l100-a-mark-that-was-left-behind.md).

**What it does not cover.** A process that was restored together with a copy of its folder for state, if the newer folder is put back before the next start. That process reads just what the real one read, so its disk is one that the real one could have left. `TestAProcessThatWasRestoredWithAnOldFolderForStateKeepsItsWrites` shows that, and is marked as expected to fail.

**How it was attacked.** A second reader ran real nodes, and found two ordinary cases in which a node no longer rejoined by itself: [L96](l96-the-mark-stayed-at-the-old-address.md) and [L97](l97-an-earlier-builds-copy-had-no-mark.md). The rest was tried with the fixes of those, of which the second has since been taken back.
A single node took and kept every write with a folder for state that was full, read-only, missing, deleted under it or changed, with no `HOME`, with a damaged mark, and as a user who may not write or read there. With a mark that hung, at most two writes of a run waited 2 s.
It lost nothing in 40 kills around its first write. 200 short-lived nodes that shared a home left 200 files of about 25 bytes.
After growth it rejoined from an empty disk and from a copy of its running disk, and with that fix also from an earlier build's copy. With another `HOME` since the copy it waited for the operator, where the earlier build rejoined. We kept the fix, since that wait loses nothing.
The second checker's stories `alone`, `alone-joined`, `old-copy` and `grow-wipe` kept every promise with seed 9696.
Another reader attacked those two fixes, and found that each could discard a restored process's writes: [L100](l100-a-mark-that-was-left-behind.md), and what L97's page tells. They also found [L101](l101-a-move-after-the-growth.md).
