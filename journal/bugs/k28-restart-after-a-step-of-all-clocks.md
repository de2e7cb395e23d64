# K28: a node that was restarted after a step of all clocks did not become ready

Area: Clocks

## How it showed

The machine that ran the tests was suspended three times, and its wall clock stepped forwards by 95 s in all. In `Promises/upgrade`, the node that was restarted across the first step said that its clock was 11 s ahead of the cluster's, and refused writes for three minutes, until the test gave up. All three nodes read the same clock. `TestAReplicaKeepsItsBlocksUntilItCanReadTheBucket` failed in the same way.

## The cause

A running node keeps its old time while a step is on trial, but a starting node takes the wall clock's. So the others outvoted it until they believed the step. Without senders that takes 10 minutes. The senders of `tidemark-lab verify` date their points by monotonic time, so they contradict the step, and the trial never ends.

## The fix

An intake that is outvoted asks the other nodes for the time, and the answer now says what their wall clocks show. If one of them has made a step to the same wall time, and has it on trial, the intake takes up the cluster's time and joins that trial, as if it had been running. It inherits the trial's age, so that all believe the step together. A node that starts with a clock which no running node shares is still not ready.

We did not have the others believe the step instead. A restart is no evidence for it, and the watermarks would have run ahead of the senders that keep the old time.

## The tests

`TestANodeThatIsRestartedAfterAStepOfAllClocksBecomesReady` and `TestANodeThatIsRestartedAfterAStepOfAllClocksFollowsItWithTheOthers` have a fake clock. `TestAfterAStepOfAllClocksNoAnswerIsShortAndARestartedNodeBecomesReady` has real processes, whose clocks are stepped by a fault. Each fails without the fix. `TestNodesThatStartWithTheSameWrongClockDoNotVouchForEachOther` guards the other side.

We also ran `tidemark-lab verify` with every node's clock stepped by 95 s, through the fault and through the clock that a restarted node is given. The senders kept their time, as in the first case.

| Faults and seed | Without the fix | With it |
|---|---|---|
| `--items --faults restart,kill`, 5 | The restarted node was never ready, and writes stalled | Every promise kept |
| `--faults wipe,amnesia,old-disk,bit-rot`, 5 | The same, and a roll call held a tenant for as long | Every promise kept |
| The kills, wipes, pauses and bucket faults of seed 10 | Not run | Every promise kept |
| `--items --faults kill,kill-all,wipe,isolate,receiver-down`, 20 | Not run | `lost-item` for expiring points, after all nodes were killed. We ended the run in its calm phase, where it showed [K31](k31-many-late-senders-hold-for-good.md) |

The second row is the hold that did not end in two fault tests which spanned the machine's steps. The roll call was waiting for the node that never became ready. In the last row all nodes started anew with the wall clock's time, so points expired 95 s before the checker expected it. There the checker's time is the one that is behind the machine's.

## What it cost

An outvoted intake makes one more call with each heartbeat. The answer of `heartbeat.time` has four more fields, which older nodes ignore.

**The others must run this release.** While the first node is being upgraded, they cannot tell their wall clocks, and it waits until they believe the step, or are restarted too. That was the first case, so a suspension just then can still fail `Promises/upgrade`. And if most nodes are restarted at once, their new time outvotes the old.

## What failed first

We suspected the same cause of the false pages that `verify --items` once gave when the machine's clock stepped. In the failed upgrade, watermarks did come early as soon as two nodes had been restarted, and so were 95 s ahead of the senders. But a rolling restart after such a step paged nobody on a fake clock, even without the fix, and none of the runs above reported a false page. The last of them suggests that silences ended early by the checker's time, as its points did. That guess was wrong: such pages have since been reproduced, and were [C9](c9-a-silence-after-a-step-of-all-clocks.md).

## How it was attacked

A second reader ran 40 random stories on a fake clock, with three and five nodes. Two or more clocks were stepped by 95 s, by 30 days or back by an hour, and those nodes were restarted six times while senders kept the true time. No ready node was ever off, no node's time for destroying leapt, as it did in S3, and all served again a minute after the clocks were set right. Wiped nodes and pagers were not part of that. A restart did make queries short again, which is [K33](k33-a-restart-forgets-points-of-a-step.md).
