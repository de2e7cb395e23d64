# L84: a handover that came too late was repeated at once

Area: Joining, replacing and recovering

It was found by the second checker's story `recover`, with seed 56, on a machine with a load of 300.

## How it showed

A node was killed 2 s after the third had joined a recovered cluster, and was started again 3 s later. Partition 6 refused writes and marked its answers for some 20 s, and partitions 17 and 28 refused writes too.
That broke B9, G7, G16 and Q1. No point was lost, and no answer was wrong. Most other requests still took about 10 ms.

## The cause

We first suspected that three replicas had been listed before there were three voters. The nodes' write-ahead logs show otherwise. All three had saved the final membership, at entry 550, and had entry 564 before the kill. So the story was right, and the recovery had no part in it.

They also show what did happen. The times are rough seconds after the kill, by the clock that the first node saves with its records. A candidate needed about 1.4 s to become leader, from which we infer that a sync took about 0.7 s.

| Time | Term | The first node, which led | The third, which was to lead |
|---|---|---|---|
| 4 | 4 | Appended entries 575 to 580, and was then deposed | Voted for itself, with 574 entries |
| 6 | 5 | Was elected again | |
| 9 | 6 | Appended up to 585, and was deposed | Voted for itself, with 581 |
| 13 | 8 | The same, up to 590 | The same, with 586 |
| 17 | 10 | The same, up to 594 | The same, with 591 |

A leader hands its group to the preferred voter, and gives that up after a second. The successor must sync its own vote before it asks for others. If that is late, the leader has gone on and appended the writes that it had held.
The request then deposes it, by its higher term, and wins nothing, since the successor lacks those entries. The pause of three seconds before the next handover belonged to the leadership that had just ended, so the next leader tried again as soon as it could.
A disk counts as stalled only after 1.5 s, so nothing else kept the successor back. The slow disk was the machine's doing, and the repetition was ours. One slow disk is enough.

## The fix

A leader that is deposed in this way hands that node no group for its being preferred in the next minute, as with a node that was short of CPU. It takes the evidence from the request itself: it comes from the successor that was given up, and lacks entries.

## The tests

`TestAHandoverThatCameTooLateIsNotRepeatedAtOnce` in `multiraft` adds 0.7 s to each sync, of the successor or of all nodes. In 50 s the group went through 6 to 8 terms without the fix, and goes through 2 with it. The preferred node must still lead in the end.
The story's disks cannot be made as slow again at will, so only this test repeats the cause. The simulation of the log passed its 500 seeds with the fix.

## What it cost

Leaders stay unevenly spread for a minute after such a handover. No format changed. The first late handover still costs its partition an election, and so may one each minute while the disk stays that slow. A leader that must give up its groups, because it is stopping, leaving or in trouble, still tries any voter.

## How it was attacked

A second reader found nothing to fix. Without the fix the test failed, with 6 and 8 terms. With it, it passed the 19 runs that there was time for on three crowded cores, and the simulation of the log passed its 500 seeds again.

**The first case** was run again with the fix, three runs at once on three cores, with the nodes' folders in memory.

| The story `recover` | Its faults | Result |
|---|---|---|
| Seed 56, `--seconds 160` | Those of the first case, in their order, with the kill 12 s after the recovery began | Every promise held |
| Seed 56 | Two more before the recovery, and others after it | Every promise held |
| Seed 57 | As in its earlier runs with [L56](l56-rules-page-for-lost-points.md)'s attempt | Every promise held |

A seed fixes the order of the draws, but the clock decides how many come before the recovery. The first case had time for only two, and the shorter story gives the same two.
These runs show that those faults break nothing when syncs are quick. They cannot show that the fix works, since no disk was slow.

**Does the minute delay anything else?** Only the handover to a preferred leader reads it. In a trial in `multiraft`, which was not kept, a successor came too late, its disk recovered, and one of these followed. Each was run ten times, on the test's clock.

| During the minute | Took at most |
|---|---|
| The leader resigns, as before a clean stop, and the late successor takes over | 0.1 s |
| The leader is drained, and a new node takes its place | 1 s |
| The group shrinks to the late successor alone | 0.7 s |
| The group grows to five | 0.9 s |
| The leader crashes, and a write is acknowledged | 1.1 s |
| The late successor restarts, which ends the minute, and leads | 5.1 s |
| Nothing happens, and it leads | 54.1 s, the rest of the minute |

**Can a test wait too short a time?** By reading, nothing in `test/e2e`, `test/faults` or `lab/verify` waits for a preferred leader or for an even spread, and `settle` takes any leader. The fault `slow-disk` adds 0.2 s, which is well within a handover's second.
Two tests in `test/cluster` do wait for a former leader. `TestALeaderThatMissedALongerLatenessPagesNobody` allows three and a half minutes, and `TestOneNodesWrongBucketLosesNoPoint` two, so it would take several late handovers in a row, or two, to fail them.
The simulation allows 90 s, but its seeds are fixed. `startOnePartition` sleeps six seconds for the preferred leader, which a late handover outlasted before the fix too.
