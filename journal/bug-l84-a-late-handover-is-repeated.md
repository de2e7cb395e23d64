# L84: a handover that came too late was repeated at once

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
The story's disks cannot be made as slow again at will, so this test stands for its rerun. The simulation of the log passed its 500 seeds with the fix.

## What it cost

Leaders stay unevenly spread for a minute after such a handover. No format changed. The first late handover still costs its partition an election, and so may one each minute while the disk stays that slow. A leader that must give up its groups, because it is stopping or in trouble, still tries any voter.

## How it was attacked

No second reader has attacked it yet.
