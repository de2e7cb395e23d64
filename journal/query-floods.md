# Large queries give way

Date: 2027-01-01. Status: replaced by [one scheduler](scheduler.md), which kept giving way and newest first.

**Problem.** Queries get a node's cores a millisecond at a time, fairly between tenants, so we expected a flood of huge queries to hurt only its sender. The benchmark's `flood-queries` said otherwise. With six nodes sharing 15 cores, the neighbours'
query p99 was 2.2 s and their writes took 5 s in the median. Turns order the queries of one process. Writes and the log take no turns, and each of six processes believed that all the cores were its own.

Times below are p99 in ms unless they say otherwise, and every figure is of **one run**. Those at a fraction of the stand-in come from six cores of a shared machine whose host took up to a quarter of their time, so they show only large differences.

## First, pacing (until 7078b84)

A node measured how much of each turn its thread spent off the processor, and steered two limits by it, each cut by 30% or raised by 5% after every 20 ms of work: one for tenants that flooded, and one for all large jobs. It helped: the
neighbours' queries and writes went from 2,152 and 10,471 to 259 and 355 on 13 cores. But on 11 they were 587 and 1,155, against 87 and 203 without a flood. A million-series query counted as a flood, sank to the lowest pace and took over ten seconds, where it had taken one or two.
And 1,500 ordinary queries a second collapsed the cluster, writes included. Reading the code again showed three more faults:

- The number of cores was read once, at the start. A node confined later went on handing out 31.
- The flood's `quantile_over_time` was Prometheus's own, which copies and sorts the window at each step. That is about a megabyte of garbage a series, and no pace keeps a collector away from the neighbours. It now keeps its window sorted.
  This also makes the benchmark's flood cheaper for each series, but that is a closed loop, and takes all that it is given. `mad_over_time` still makes such garbage.
- Hedges were held to a tenth of the calls. In an overload the late calls are the large ones, and a tenth of the calls is most of the work. A late hedge now pays by its cost.

## Idle threads, or giving way

The kernel knows of all processes, so the obvious design is to run large turns on threads of its idle class. We built that beside the others, behind a switch that one run could flip (7078b84). At 0.3 of the stand-in, with the old `quantile_over_time`:

| During `flood-queries` | One host's panel, p50 / p99 | Writes, p50 / p99 |
|---|---|---|
| No flood | 19 / 74 | 121 / 300 |
| Pacing | 26 / 282 | 164 / 530 |
| Turns alone | 72 / 251 | 271 / 570 |
| Offering the core eight times a turn | 84 / 261 | 291 / 549 |
| Idle threads | 59 / 267 | 165 / 566 |
| Idle threads, and twice as many of Go's processors | 44 / 261 | 153 / 407 |

Nothing won: all had about the same tail, which is what sent us after the garbage. Idle threads had the better medians, and we dropped them on an argument that we did not measure. Such a thread can be kept waiting anywhere: while it holds a shard's lock, or one of Go's
processors, or while the collector waits to stop the world. On a machine that something else fills, the log would wait with it.

So a large job gives way by itself, where it holds nothing: it calls `sched_yield` every 125 µs. That is also a sensor, since the call takes long only if someone wanted the core. If someone did, and the tenant is greedy, the core **rests**, 16 to 64 times as
long, up to 50 ms. There is no pace to find and none to recover from. With the garbage gone, at 0.2 of the stand-in (8b2256e):

| During `flood-queries` | One host's panel | Writes |
|---|---|---|
| No flood | 49 | 176 |
| Turns alone | 177 | 507 |
| Giving way | 58 | 181 |
| Giving way and resting | 40 | 249 |

That could not tell the last two apart. At full size on 11 cores it could: 117 and 517 without rests, 62 and 294 with up to 16 times, 33 and 188 with up to 64, against 22 and 167 without a flood. What else it took:

- **Greed begins at 400 ms** of a node's time in the last few seconds ([later more](#a-large-panel-is-no-flood), on a large node). At first it began at 64, and the 100,000-series panel rested too: 2 s during a flood. Many modest tenants together count as one greedy one.
- **Work to come counts.** Second by second, most of the harm was in a flood's first six, while its tenant still looked modest. A job knows its size after its first turn.
- **Time taken counts**, at a quarter of the weight of time given, since a thread that wakes does not always wait for an offer. And the last core's rest, which is short so that work goes on whatever else runs, went from 3 to 12 ms. At full size on a quiet host,
  all queries and writes were at 96 and 174 with neither, 80 and 162 with the longer rest, and 66 and 164 with both, against 51 and 158.
- **A tenant that is alone takes no rests.** With them, its many clients got 60 to 70% of their former throughput while other programs wanted the cores. Alone means that no other tenant's query or rule has come for a minute, so tenants that only write have only the giving way to protect them.

The price: on a lightly loaded cluster, a query of 150,000 series took 574 ms in the median, against 346 with no restraint at all, while writes stayed at 61 where they had risen to 173.

## Shedding before the work

Fair turns make every large query late together, and a query that times out has wasted all that it had. So the node that is asked now holds them back: a few at a time for each tenant and size, by what the same shape cost before.

That was not enough. At 1,000 queries a second on six cores, writes still took 2.8 s in the median, because most of a small query is parsing, calls and JSON, which take no turns. So there is also a **door**, by which all queries come in a few at a time. A query that
is only waiting for the network gives up its place after 5 ms. With four places the same writes took 201 ms and with two 100, and as many queries were answered. A refusal comes only when a later query arrives, and after a wait, so a client gains nothing by asking again at once.

Two mistakes:

- The door first stood before the probe, and a test noticed that queries no longer shared one. It does so now only in an overload.
- Lines served the newest first as soon as the oldest had waited 250 ms. That suits an open loop, and starves a fixed crowd of clients who each wait for their answer: a quarter of their queries were refused. A line is now served in order until 256 are waiting (c643001).
  That costs an open loop just over its limit, whose largest queries all grow old together. It also let them fill their tenant's seats, and 513 one-host panels failed in 30 s at 1,500 a second, so a query that stands in line now gives up its seat.
  At a tenth of the stand-in, with 120 of the largest panels a second, that took the failed one-host panels from 26 to none. With the whole mix in overload it gained nothing (634 failed, against 439).

That flood of one panel was served badly: only 17 of 2,656 were answered in time. Serving the newest first once a client had given up in line made no difference (24 answered), and nor did it when we tried it again (28 against 34).
The reason is that **nobody gives up in line**. The oldest query gets its place just before its client's time is up, begins its work, and is cancelled, which lets in the next, whose time is all but up too. The line never grows to 256, and no work is ever finished.
A line now also notices a client that leaves after its query has got in. In a simulated minute with room for 240, that took the answers from 48 to over 220. At full size on 11 cores, with 60 such panels a second for 24 s, it took them from 29 to 45 up to 74 to 121.
The rest are refused or time out, since a flood gets only about four of those cores.

## A large panel is no flood

After all this the 100,000-series panel took half as long again, and we blamed the giving way. To find out, we put eight changes behind switches that one run could flip (01a834a), and asked the stand-in 200 queries a second, on 32 cores of a machine of its own.
Each figure is 14 s, with about 14 of those panels.

| | The panel's p50 | All queries' p99 | One host's p99 |
|---|---|---|---|
| First run: as it was | 142, 129 | 50, 46 | 11, 10 |
| Only greedy tenants give way | 143, 143 | 43, 57 | 13, 13 |
| And greed is counted in processor time | 155, 134 | 49, 60 | 13, 12 |
| And fewer workers, and nobody gives way | 92, 84 | 71, 54 | 20, 19 |
| Second run, with a faster `rate`: as it was | 126, 141 | 53, 64 | 11, 9 |
| Processor time, fewer workers, greed from 1.5 s | 82, 68 | 44, 50 | 11, 10 |
| **And modest jobs under 32 ms don't give way** | 74, 69 | 40, 46 | 12, 11 |
| That, with greed from 3.1 s | 70, 61 | 40, 46 | 12, 10 |
| That, with as many workers as before | 63, 63 | 47, 54 | 18, 20 |

So giving way was innocent, and it does protect small queries. It was the **rests**. We had taken the panel for 90 ms of work on each node, and its statistics said 200 to 260, with 2.5 to 3.8 s queued, summed over its workers. Two within a few seconds made a tenant greedy,
and those who then wanted its cores were its own workers, 30 in each of six processes. What changed:

- Greed begins at 50 ms for each core, and not at 400 ms whatever the node's size. Twice that gained little, and left less margin in `flood-queries`.
- A large turn is charged its thread's processor time. By the wall clock, a busy machine made everyone greedy.
- A job of n turns gets √n workers, and a turn is taken to be half as many points.
- The same statistics showed panels with 150 calls where six would do: all six were late, and their hedges were hedged. While most of a job's calls are out, a late one now [waits eight times as long](hedging.md). This was not measured apart.

Two switches lost. Not counting many modest tenants as one greedy one took writes from 740 to 3,277 at 1,500 queries a second. And making large rules stand in line showed no gain in `flood-rules`.
That scenario's one miss did not come back, on the old code or the new, and we found no cause. Its p99 is the twelfth slowest of 1,200 queries, and calm phases on 11 cores gave anything from 51 to 84.

Still wrong: on a node of four cores that it shares with the benchmark, 30 medium panels a second made the largest tenant greedy, and a tenth of them timed out with cores to spare. And within a tenant, a stream of medium queries can starve its large ones.

## Why a confined cluster is slower even when calm

It uses 4.4 of its 11 cores, but not evenly. We counted the machine's runnable threads in each tenth of [the 125 ms beat](batching.md): 31, 44, 22, 9, 6, 6, 10, 6, 6, 11, the benchmark's own included. For a third of the time there are two to four threads for each core, since all six
nodes write at the same moment. On separate machines they would not meet. We left that.

## The cost of a query

At 1,000 queries a second no function stands out: the largest are the system calls, at about a tenth, and the loops of `rate` and `sum`. Reading ahead for 32 series at a time, as [appending does](cores.md#reading-ahead), and looking up a series' partition only after intersecting the lists, took 4 to 33% off
the reads of `BenchmarkNode`, and 13% off the fleet-wide one.

The large panels are as flat. Of a scan's time, on one node at half the stand-in, the kernels took 43%, reading and decoding 33% and labels 9%. Finding `rate`'s windows in the loop that computes them, and searching a rising counter once and not twice,
took `BenchmarkSeries` from 3.2 to 2.3 µs (medians of 15 alternating runs on a shared machine; the best were 2.2 and 1.9). Nothing else was made cheaper.

[The benchmarks](earlier-benchmarks.md#many-queries-and-large-ones) have the outcome.
