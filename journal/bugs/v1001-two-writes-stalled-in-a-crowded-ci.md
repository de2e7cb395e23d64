# V1001: two fault runs had a stalled write on a crowded machine

Area: Checking the fixes

**This bug is open.**

## Known issue

In one run of CI on a shared machine, all nodes' writes slowed for some seconds, and three writes of two fault runs were still unanswered after 10 s. The cause is not shown. No test shows it yet.

## How it showed

CI ran on 0571d6ba beside other work, most of it at idle priority. `TestPromises/three-failures` and `TestPromises/fan-out` each broke the fifth promise. Nothing was lost, and no answer or page was wrong.
Each of the three writes had met its sender's timeout of 2 s three times. In `fan-out` the first two tries went to the muted node, and the third fell in the five seconds after the mute, when the median write took 1 to 1.7 s at both sound nodes.
In `three-failures` the median write took 2 to 5 s for four seconds, at both live nodes, as the stall of the failover ended.

## What was tried

- Huge pages were new on small nodes, but the kernel had counted no stall for compaction.
- Both runs were played on that build and on 375ddd35 at the same time, on the same four cores. All four passed. The new build took 226 and 243 processor seconds, and the old 227 and 259.

Both passed in the next run of CI, which had the machine to itself. We saw no sign that the code has got slower. Starvation is likely, and not proved. Both stalls came as a fault ended, so look first at what a return costs with 512 partitions.
