# V1001: two fault runs had a stalled write on a crowded machine

Area: Checking the fixes

**This bug is open.**

## Known issue

In one run of CI on a shared machine, all nodes' writes slowed for some seconds, and three writes of two fault runs were still unanswered after 10 s. The cause is not shown. No test shows it yet.

## How it showed

CI ran on 0571d6ba beside other work, most of it at idle priority. `TestPromises/three-failures` and `TestPromises/fan-out` each broke the fifth promise. Nothing was lost, and no answer or page was wrong.
Each of the three writes had met its sender's timeout of 2 s three times. In `fan-out` the first two tries went to the muted node, and the third fell in the five seconds after the mute, when the median write took 1 to 1.7 s at both sound nodes.
In `three-failures` the median write took 2 to 5 s for four seconds, at both live nodes, as the stall of the failover ended.

`seed-7` also failed once on 5805f5d4, on a machine that ran only CI, and its report was not kept. It then passed 20 runs of 20. One run on a starved machine showed a fault of the harness that may be the cause: it repeated a node's removal that had succeeded, and took the 404 for a failure. That is mended.

## What was tried

- Huge pages were new on small nodes, but the kernel had counted no stall for compaction.
- Both runs were played on that build and on 375ddd35 at the same time, on the same four cores. All four passed. The new build took 226 and 243 processor seconds, and the old 227 and 259.

Both passed in the next run of CI, which had the machine to itself. We saw no sign that the code has got slower. Starvation is likely, and not proved.

Both stalls came as a fault ended, so each node's processor time was read every second, in one run of each. Both runs passed.

| Cores for each node | Before the faults | In the busiest second, as the fault ended | Afterwards |
|---|---|---|---|
| `fan-out` | 0.25 | 0.54 to 0.59 | About 0.4, for 20 s |
| `three-failures` | 0.23 | 0.46 to 0.72 | About 0.3, for 10 s |

So a return doubles what the nodes need, and that is when a short machine would first show. `three-failures` also failed in just this way when other work took its cores for 15 s, [beside a control](../the-lane.md#under-faults) whose slowest write took 7.7 s.
That makes starvation likelier. It does not show that nothing else can stall a write.
