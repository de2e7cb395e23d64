# What may a backlog take, and why does a flood's rate sink?

Date: 2027-01-10. Status: current.

Area: Tenants, strangers and overload

**Problem.** After a minute without the load balancer, all of Harborlight had dashboards of a second, writes of 15 s and nearly twice the memory ([E536](bugs/e536-an-outages-backlog-slows-dashboards-and-writes.md)). A flood left dashboards at 2 s ([E516](bugs/e516-a-flood-of-writes-slows-everybodys-dashboards.md)), and its worst half minute stored [43 to 66% of the best](spare-capacity.md#results).

**Every figure here is one run of three nodes, on a machine whose host withheld 20 to 60% of the cores.** Dashboards' p99 was 140 to 750 ms in health. So the figures compare builds that ran side by side, and say nothing about 200 ms. The run with 30,000 tenants was not made.

## What a backlog did

1. **It was no excess.** For 40 s after a silence no rate counted as usual, so the backlog had the window of live writes. That closes only at a delay of over 100 ms, and dashboards are short from 32.
2. **Then it was a flood.** A tenant's usual rate fades to a twentieth in a minute of silence, and a full node learns no new one. So after those 40 s a large tenant kept a quarter more than almost nothing.
3. **A slow node admitted more than it could finish.** That window has no memory, as that of surges [once had not](spare-capacity.md#three-causes). In a collapse, nodes with a third of a core each had over 100 MiB under way, and one or two requests in five timed out after their work was done.
4. **The memory is probably garbage.** A busy node [lets four times its live heap gather](the-cost-after-narrow-tenants.md#more-garbage-on-a-busy-node). A backlog makes it busy, and adds to what is live. That accounts for the 3.4 GiB a node by arithmetic. In our run the live heap grew by a fifth.
5. **The slowest writes are timed from before they have a connection** in the benchmark, which has a bounded number. A node's own deadline is 9 s from a request's arrival. We cannot divide the 15 s at full size.

## What we built

| Change | By itself, in its test on simulated time | Without it |
|---|---|---|
| For three minutes after a silence, what a known tenant sends beyond its rate is excess, and no flood | A delay under 50 ms, at over 90% of the capacity | 95 ms |
| It keeps its rate from before the silence | Over 70% of that rate, on a node that something else keeps busy | 23% |
| A busy node admits what it finishes in 2 s, and its guarantee at least (`drain.go`) | No write is under way for 2.5 s | 8.1 s |
| Garbage takes a node to 1.3 times its average size of two minutes at most | A rush of a minute takes under 1.6 times the memory | 2 times, which is half of `--memory` |

| Lost | Why |
|---|---|
| Reading a waiting request's first timestamp, to let those on time go first | On paper: it allocates, tries four formats and fails for zstd. And a small tenant's first request must pass in any case |
| A window for all writes by the node's rate before the outage | On paper: tenants on time would wait in it too, and a restart forgets the rate |
| Garbage up to 1.5 times the least that the node had lately needed | Built. A node that is growing then collects all the time: 5% of a flooded node, against 1% |

The first change at first took any tenant with a series for one that returns. So a flood in a node's first three minutes, which had made a few series through other nodes, passed for a backlog. In one run it left ordinary tenants 54 s behind, where the old build left them 18 and the mended one about 13. A tenant must now come within 20 s of the others, as `TestAFloodSoonAfterAStartIsNoBacklog` checks.

On real processes, with two cores, 4,000 tenants and 60,000 points a second, about three quarters busy:

    tidemark-lab bench --nodes 3 --scale .2 --partitions 64 --tenants 4000 --rules 12000 --qps 20 --mix host=600,service=295,tenant=100 --fill 2m --range 2m \
        --interval 14999ms --probes --incidents 0 --serve-arg=--memory=4GiB --write-requests 12000 --warmup 40s --duration 15s --scenario balancer-down --recovery 120s

| In the 120 s after the outage | 5805f5d4 | All four changes |
|---|---|---|
| Dashboard p99, ms; in health | 3,161; 750 | 2,038; 611 |
| Dashboards that timed out | 5 | 0 |
| Slowest write, s | 10.8 | 9.4 |
| Writes refused; unanswered | 5,641; 1,065 | 7,014; 731 |
| The rush was over after, s | 32 | 35 |
| GiB, from 3.6 | 5.7 | 5.3 |

**That is a small gain, and may be chance.** Windows were still late when both runs ended. With 36,000 points a second on three cores, the old build had them on time after 113 s.
With 90,000 on three cores, and no core to spare, **neither the old build nor one with the first two changes recovered:** they stored 80,000 and 69,000 a second for 150 s. The profile was flat, and the benchmark's own core was full too. That led to the third change, with which this load was not run again.

What is left is the tenants that write too seldom to surge. Their backlog passes for usual, which `TestTheBacklogOfManySmallTenantsLeavesANodeItsDashboards` shows. Only the age of a request's points could tell it.

## A flood's neighbours

The excess always has 4 MiB a core, and a place for one request however large. On a small node that alone makes a delay of 70 ms, where the window aims at 24. So its controller does nothing.

9af3e444 let the window fall to 256 KiB, had it rest after a larger request, and aimed at 8 ms.

| A flood of 700,000 points a second on two cores | Before | 9af3e444 |
|---|---|---|
| Points stored a second | 276,000, 299,000 | 216,000 |
| Neighbours' dashboards, typical and p99, ms | 126 and 958, 128 and 962 | 58 and 696 |
| Their writes, likewise | 429 and 3,312, 412 and 1,814 | 150 and 1,115 |

It halves the typical time for a quarter of the flood. **We took it out again.** The delay stayed near 50 ms, and we did not find what still let the flood in. And on a host whose delay is 20 ms in health, it could starve every backlog. It is the thing to try next, on a quiet machine, and for floods alone.

## Why a flood's rate sinks

A relay with several requests under way delivers out of order, and such points are read back. A reader could never pass over a segment whose times were out of order, so each read-back decoded the times of the series' whole head.
A full segment now remembers how far its latest time is beyond its last, in six spare bits.

| Five minutes of 450,000 points a second, on two cores | Before | After |
|---|---|---|
| Worst half minute, of the best | 39% | 65% |
| Cores that the nodes got, by half minute | 0.6 to 1.3 | 1.2 to 1.5 |
| Thousand points for a second of processor time, in the second half minute and the last | 291, 223 | 278, 220 |
| Reading back, early and late, % of a node | 17, 38 | 35, 38 |

**The aim of 90% is missed, and the better ratio is the host's doing,** for the two did not run side by side. A point still gets a fifth dearer in five minutes.
What grows now is the walk itself. A series' pieces are a list from the newest to the oldest, and any of them may have a late time, so a read-back follows it to its end. That was 1.4% of a node after half a minute, and 11.8% after four and a half, while decoding times fell from 8.9 to 7.6%.
A bound on all earlier times, in the piece that ends a segment, would stop the walk. Snapshots, at 3 to 6%, were no obstacle in these runs.
