# A recovery is a state with an end

Date: 2027-01-10. Status: current.

## The problem

A log that goes back leaves a branch behind, and that branch's sealed points are [set aside](one-head-in-the-bucket.md) in the bucket. No deletion reaches them. Release 0.4.0 therefore kept each later deletion in the bucket, and a restore applied it to every list with a lower term and index.

Outside tests found four bugs in that, and one was a regression that lost data:

| Bug | What the restore gave, with exit 0 |
|---|---|
| [T1522](bugs/t1522-a-restore-brings-back-deleted-points-after-a-fork.md) | All 500 deleted points |
| [T1523](bugs/t1523-a-restore-skips-a-forgotten-resharding.md) | 124 of 500 sealed points |
| [T1524](bugs/t1524-an-undone-deletion-erases-later-points.md) | 0 of 300 points that the cluster served |
| [T1303](bugs/t1303-a-copy-replaces-a-stopped-originals-heads.md) | 0 of 500, as complete, after a copy of the cluster had deleted them |

In T1522 and T1524 neither the deletion nor the list is the other's ancestor. Yet the one deletion must be applied, and the other must not.

## The options

| Option | Verdict |
|---|---|
| Order by term and index | The design that lost, at 9bd76629. Terms say nothing across a fork |
| Give each branch a timeline, and order by ancestry | By argument only. It says "neither" in both bugs, so it cannot give them different answers |
| Order by the clock | By argument only. The undone deletion of T1524 is later than points that must stay |
| Rewrite the lists that are set aside at each deletion | By argument only. It cannot reach a head that has yet to be set aside, and it purges blocks whose series are numbered by another log |
| Refuse the deletion until no other branch has the tenant's points | Built |

## The design

*A tenant deletes no series while a recovery is open for it, or while a list that is set aside has its points.* A restore then reads every list of every partition, each by its own tombstones. `maintenance/losses` keeps that.

- **Who knows of a loss.** A partition logs its own, as before. The catalog has the two that no partition can know: its own going back, which marks every name, and a block that is given up, which marks its tenants and its span of time.
- **Comparing.** Only the bucket shows a start from old disks, and a partition with nothing to seal never looked at it. That was half of T1523. Each leader now compares its log with the bucket, and a deletion or an acceptance waits for that. Once in a process's life is enough, since a log goes back only while all its nodes are stopped. So a bucket that fails later holds up no deletion.
- **Ending.** `loss_accepted_until` is refused while a list has not been restored, unless the operator discards it. The restored points are sealed first, since until then the lists are all that the bucket has of them. Then the tenant gets a generation in each list that no tenant has.
- **Removing a list.** Once no list has a tenant, the next head names them as its predecessors, and the ordinary collection of garbage removes them. We first meant to delete their blocks directly. But a disk from before the fork still names those, and only the head tells it, in one conditional write, that they may be gone.
- **A copy of the cluster** cannot be told from a node that has moved. So while `CLUSTER/shared` exists, both get 409 for a deletion.

The catalog does not hold the names of the lists, as first planned. With 30,000 tenants in eight partitions each, that would be about 12 MB. The lists name their tenants already, and the catalog keeps one time for each tenant that has been restored.

Before the upgrade is finalized, a deletion is refused while a recovery is open, but no list can be rewritten. So deletions are still kept until then. A restore applies those only to lists from before cluster version 11, and never to the head of the log that went on.

## Epochs

Two runs from the same disks can hold the same elections, and `recover` then took the other side's head for its own future ([D560](bugs/d560-a-recovery-takes-the-head-of-a-fork.md)). The plan was a random number from each new leader. But the first write of a term can come before anything that a leader does on being elected. So each replica proposes its number before its first proposal of any kind, until it has seen the number applied. A fork needs a new process on at least one side, so once for each process is enough. In health that is one atomic load for each entry.

## The oracle

`TestARestoreGivesEverySealedPointButTheDeletedThroughAnyHistory` plays the head's random histories with an operator who restores, discards and deletes, and with the same terms in every log. After every write to the bucket, a restore must give each point that was ever sealed unless it was deleted or discarded, and none that the live log has deleted. It has one partition, so `TestAStartFromAnOldDiskIsOpenUntilItsListsAreRestoredOrDiscarded` plays the missed resharding on real processes.

Its first 40 histories passed, and then 18 of 600 failed:

- **A list that read as damaged twice counted as gone.** The oracle flips a bit in one read of 30. A tenant then deleted beside a list that still had its points. A damaged list now holds up deletions until an operator puts it back or deletes it.
- **A late write brought back a list that had been removed,** and a later fork set it aside again without its blocks. A list that another has absorbed is now passed over. That was one history in 600.
- The rest were the oracle's own mistakes. It took a replica's old list for what was sealed, and did not know that a second fork may bring back a deleted point under a mark.

## What it costs

- Nobody deletes between a disaster and its acceptance, nor after a node's move until the marker is removed.
- A deletion makes one more round of calls to its partitions' leaders, and each process reads the head of each partition that it comes to lead once.
- An original that returns after a copy has run on its bucket finds a later catalog there, and opens a recovery. It cannot tell that from its own start from old disks.

## What is left

A deletion that comes within seconds of a start from old disks can pass, if the only sign of that is in a partition which a resharding of the last ten seconds gave the tenant. A backup is no branch: it still brings back what was deleted after it was taken.

## A second look

Somebody who had not written this went through ordinary life on real processes, with a sender, a recording rule and a bucket. After each step they checked that the answer was complete, the records current, a deletion taken and a token able to read.

| Step | Result |
|---|---|
| Rolling restart, all nodes killed, a failover, an empty disk | No recovery |
| A node at a new address | No recovery. Deletions got 409 until the marker was removed, as designed |
| The bucket down | No recovery. After a restart meanwhile, deletions got 503 until it was back, where 9bd76629 took them |
| One tenant restored into its own cluster, and into another live one | No recovery |
| The rolling upgrade from 9bd76629 | No recovery |
| That, after a recovery which had set points aside and was restored and accepted | Deletions got 409 once finalized. The changelog's steps ended that |
| A move to another bucket | A recovery opened ([U110](bugs/u110-a-move-to-another-bucket-opened-a-recovery.md)) |
| A rehearsal beside the original | A recovery opened ([U111](bugs/u111-a-rehearsal-opened-a-recovery-on-the-original.md)) |
| Two of three nodes lost, by the manual | Right with the bucket. Without it, only `--discard` ended the recovery ([U112](bugs/u112-a-differing-value-kept-a-recovery-open.md)), and `status` was silent ([U113](bugs/u113-a-recovery-stayed-open-unseen.md)) |

The rule against deletions also had to give way for what a backup brings back ([U1500](bugs/u1500-rules-record-points-that-a-restore-brought-back.md)).

Both false recoveries came from the comparison of catalogs. It had been built to decide whether to keep an object, where a false alarm cost nothing.
