# C53: dashboards are slow for some seconds while a node on the same cores catches up

Area: Tenants, strangers and overload

**This bug is open.** It breaks promise B14. No answer is wrong or marked.

## Known issue

While a node catches up after a pause or an absence, it takes at least half a core. If it shares its cores with other nodes and they have little to spare, dashboards can take a second or two, and not 200 ms, for five to ten seconds after a pause of a minute. The answers are right. Give each node cores of its own.

## How it shows

`tidemark-lab bench --nodes 3 --scenario pause` freezes one node for a minute. In the ten seconds after it woke, the p99 of dashboards was [987 ms](../promise-check-at-version-6.md#the-promises-about-speed) in one check and [484 ms](../promise-check-at-version-7.md#the-promises-about-speed) in the next.
Each time, the three nodes and the load shared eight cores. [On a machine that ran nothing else](../cost-of-the-fixes.md#with-a-node-paused) it was 41 to 54 ms in six runs.

## The cause

We ran half the stand-in on four cores at 755861b2, with `--scale 0.5 --warmup 30s --duration 20s --recovery 15s --seed 800101`, and noted each query's calls and each process's processor time.
The p99 was 47 ms when steady, 84 in the pause, and 273 in the 15 s after it, when 16 of 741 queries took over 200 ms.

- **The cores were full.** About a third of them was idle before the node woke, and under a tenth for the next five seconds. Most of the slow queries began in those seconds.
- **The woken node took 1 to 1.6 cores,** about twice its usual share. Half of that went into applying the log, in equal parts to the points and to the ticks of the watermark, and a tenth into snapshots. The two others took up to 1.3 each.
- **The slow queries waited for a processor.** In the traces that we read, calls to the two healthy nodes took two to over ten times the time for which they were busy. The woken node refused what it was behind on. Some small queries spent most of their time outside the engine, in the node's server or in the benchmark, which shares the cores.

The scheduler paced only what clients ask for, so a node that was a minute behind took all that it could get, also from other nodes on its machine.

## The test

`TestDashboardsStayFastWhileANodeOnTheSameCoresCatchesUp`, a slow test in `test/cluster`, confines three nodes to one core. In three runs the slowest dashboard took 96 to 124 ms before the node woke, and 275 to 485 ms afterwards.
It measures real time, so it is marked as failing by chance. On a busy machine it can fail without the node's help, and the mark allows that too.
A second reader had it stop asking after a query of 5 s, since forty that each waited out their minute would have outlasted the suite's time limit. It confines only its own nodes.

## What was tried

We ran the benchmark once more, and gave the paused node the lowest priority by hand, which is about the most that yielding could gain. The p99 after the pause was then 133 ms, and 4 of 740 queries took over 200 ms, the slowest 704.
The cores were still full for four seconds. So that helps, and does not end the slow queries. It is one run against one, on a machine whose other cores were in use.

But a thread that Go has lowered holds up all who wait for its locks, among them the node's heartbeats.

[The controller](../admission.md) now paces the applying, while the replica logs and votes at once. **That did not mend the test:** its slowest dashboard took 685, 371 and 290 ms, against about 112 before the node woke.
The guarantee is half of its one core, and sending and logging the entries are not paced. A smaller guarantee might never catch up. In the benchmark, on three cores at 55%, the p99 after a pause of 30 s was 94 ms with the controller and without.
