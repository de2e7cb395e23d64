# The log's simulation, and what it found

Date: 2027-01-01. Status: current.

**Problem.** The log's worst bugs need three or four things to go wrong in a certain order. A real cluster under faults tries few of those orders, and can't repeat the one that failed.

`test/sim/logs` runs the production core, write-ahead log, checkpoint store, tally, watermark and rule ledger on one goroutine, from a seed. A seed picks one to six nodes, up to four groups, and limits so small that
segments roll and checkpoints ship every few seconds. It then plays four *storms* of faults, each followed by a *calm* in which everything must heal. A seed covers about two simulated minutes in a fifth of a core-second.

Storms mix kills, power cuts (also between any two changes to the disk, and aimed at the moment after an acknowledgement, an election or a change of members), pauses, stutters, stalled and full disks, failed syncs, partitions,
one-way cuts, lost, late and repeated messages, a node whose messages all lag, moves, and wrong orders to drop a replica. Between storms one node may get an empty disk, an old one, or a flipped byte.

It does not cover the goroutines of `replog`, which have tests on a fake clock. Its intake and scheduler are a few lines each, driving the real state machines; the real ones have [a simulation of their own](alert-simulation.md).

    make test-sim                              # 500 seeds, and the rare paths that they reached
    go test ./test/sim/logs -seed 1234 -v      # one seed's story

## Bugs found

The host had passed all its scenario tests before the first seed ran.

| | Found in | What happened | Fix |
|---|---|---|---|
| **Lost data** | 1 of some 8,000 seeds | A process was killed between renaming a manifest and syncing its folder. The next one read that manifest and trimmed the log behind it. A power cut then brought back the older manifest, with no log to join it to. | Sync the folder before trusting what is in it. |
| **Wrong answer** | 1 of 1,000 | A leader's damaged machine was replaced by a checkpoint that held its pending proposals. They were acknowledged with no result, and a write's result is what tells the intake to send labels again. | Their outcome is unknown. |
| **Short read** | 3 of 200 | A node came back with a disk from when it had been a group's only voter, had nobody to ask, and elected itself. | It waits for the voters that the catalog names, and [first asks around for a newer catalog](forgetful-disks.md). That step is outside the simulation, which no longer deals the fault; `test/cluster` does. |
| Stuck | first 200 | A follower that fetched a checkpoint and restarted was never asked again: the leader judged by its commit index that it needed nothing, while raft still had it before the start of the log. | Go by raft's own progress. |
| Stuck | first 200 | The log was trimmed while a replica was fetching, so it fetched again, for ever. | The lender keeps its log while there is room. |
| Stuck | a few of 1,500 | Of two voters, one knew that it had been demoted, and had the longer log. It would not stand, and the other could not win. | A replica without a leader tells a candidate what is committed. |
| Stuck | 1 of 1,500 | A new replica was promoted on its word before its log was on disk, and a crash left a voter without a log. | It is ready only once that is synced. |
| Stuck | 1 of 1,500 | A restarted node remembered its peers so well that they saw no reason to answer, and nobody ever vouched for it. | It asks. |
| Stuck | 2 of some 8,000 | Learners that were wrongly told to go deleted themselves just as they were promoted. | A learner stays while it hears its leader. |
| Stuck | 1 of 10,000 | A replica was removed, added again and promoted while its disk was full. After a power cut it knew only of the removal, and deleted itself. | It is ready only once its present membership is synced. |

Some failures were the simulation's own, and it was changed. Its disk replayed a folder's removal over a new one of the same name. Its pauses reordered a node's inputs. Its smallest messages and log could carry less than its fastest
clients sent, so no replica could ever catch up: a calm now [holds them to what the limits can carry](changed-fault-tests.md#the-calms-again). And it allowed 90 s for a dropped replica to go, where one with nobody left to ask is meant to wait ten minutes.

## Can it fail?

The code was broken on purpose, one way at a time, and run until ten seeds had failed or 300 had passed. [The rules for reads](leaderless-reads.md) have their own table.

| Break | Seeds that failed | Checks that caught it |
|---|---|---|
| Answer before the write | 11 of 12 | replicas diverge, short read, short quorum, short barrier, a window twice, a good disk called stale |
| Never sync the log | 12 of 12 | a good disk called stale or damaged |
| Never sync its folder | 11 of 14 | the same, mostly |
| Read from one replica | 10 of 14 | short quorum, short read |
| An old or emptied disk votes | 10 of 55 | replicas diverge, a window twice, short barrier |
| Votes are not saved | 10 of 210 | two leaders in a term, replicas diverge |
| Trim what is applied, not what is checkpointed | 11 of 23 | no healing |
| A starting node votes without waiting to be vouched for | **none** | Peers that know better ignore it anyway. |
| A new replica's checkpoint need not follow a fresh entry | **none** in 500 | It matters only if a replica is deleted while its leader still counts on it. |

The last two are second lines of defence, and nothing shows that they work.

## The long run

The first attempt at 10,000 seeds was stopped after three failures, and the second had one; all four are in the table above. The third, on the code of `4aab918`, passed, in under ten minutes on four cores of a shared machine.
It checked 13.8 million reads and reached every path that it counts. Some of them:

| Path | Times | Seeds |
|---|---|---|
| A leader elected | 212,230 | 10,000 |
| A read that heard of two memberships | 428,546 | 8,362 |
| A checkpoint installed from another node | 81,673 | 8,434 |
| An old or emptied disk turned away | 7,195 | 5,135 |
| A torn write cut off | 12,560 | 4,564 |
| Uncommitted entries overwritten | 9,690 | 4,540 |
| Killed in the middle of a job | 12,542 | 4,145 |
| Two nodes that both think they lead | 130,952 | 2,276 |
| A machine rebuilt from the whole log | 134 | 132 |

With [the stricter calms](changed-fault-tests.md#the-calms-again), seeds 1 to 5,400 passed on `326bcbc`, and all 10,000 on `5040c79`. Three calms in four ran at full pace throughout.

The worst bug showed in one seed of thousands, so the 500 that CI runs would most likely have missed it. Run 10,000 after any change to the core.
