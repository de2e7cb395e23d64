# What grows with the cluster

**Problem.** Everything had been built and measured on six nodes, where each holds 256 replicas and they share every message and every fsync. On 1,000 nodes each holds one or two, and they share nothing.
We wanted to know what gives way first.

**How it was measured.** All on one 32-core virtual machine, each node a process: `tidemark cluster` and `tidemark bench` with `--nodes` and `--intakes`, and `GOMAXPROCS=1` for nodes that are no intakes.
Other work shared the machine, often heavily, and each figure is from one run. Processor times can be compared; latencies only roughly. **We had no separate machines,** so whether 48 of them each take 80% of the ingest
of six is not known. [Capacity](../docs/capacity.md) has the figures to size a cluster by.

| Size | The first bottleneck |
|---|---|
| 6 nodes | The work itself: [rounds, requests and cache misses](cores.md). |
| 12 to 48, all intakes | Messages. Every intake writes to every leader on every beat. |
| 1,000, idle | Timers, and then the intakes' heartbeats. |
| 1,000, under load | The one disk; without it, a round of replication for each partition on each beat; then the probes of wide tenants' queries. |
| 30,000 tenants | Parsing 400,000 rules at once. |

## A thousand idle nodes

They formed a cluster at the first try. With eight intakes:

| | Before (c95a4bf) | After |
|---|---|---|
| From the first process to the last that is ready | 22 s | 17 s |
| The median node, of a core | 1.15% | 0.80% |
| An intake | 10.4% | 8.0% |
| An intake's memory | 131 MiB | 60 MiB |

A wake-up costs more than anything that an idle node does with it. Every node measured its processor's queue 43 times a second, to pace requests that only intakes get. And every connection kept 64 KiB of buffers at each end;
it now keeps 4 and borrows the rest.

An intake misses the aim of 5% of a core: it makes 1,000 calls a second, and half of their cost is the kernel's. Beating only to leaders would halve that, but a new leader would then start without any beats. We left it.
The steward took 12 to 14% of its node, so it now surveys a cluster of this size every 20 s, not every 3.

Reading the code found more that was quadratic, or ran on every node for every change. Only the first of these was measured by itself.

- Planning the placement looked at every node for every replica, also when nothing could be better: 170 to 210 ms a round, and now 25.
- Every change of the catalog, a new rule too, set off a poll and a save of the whole catalog on each node, and a survey. Only changes of members and placement are urgent now. The price is that a
  node of a large cluster hears of a rule half a second later, and that its copy on disk can be a minute old.
- Covering a query's partitions with few nodes counted all of them again for each node that it chose. An intake counted all nodes' opinions of its clock for each answer.

## A thousand nodes under load

**The first run, at a quarter of the stand-in, never caught up.** A write to the log took 170 to 270 ms, because 1,000 logs were syncing on one disk. That says nothing about 1,000 machines, so the later runs keep their data in memory.
*They do not pay for an fsync.*

**The second never caught up either,** and a smaller load would hardly have helped. The largest tenant is on all 512 partitions, so even a little traffic gives each partition something on every beat. On six nodes that is six rounds.
Here it is 512, each with a dozen messages of its own, and more: a leader gathers proposals only when it has dozens, so with one partition it gave each intake a round to itself (832 rounds for 872 proposals).

So a leader now also waits when proposals for one group overlap, which a lone writer's never do. And the beat follows the number of leaders that it goes to: an eighth of a second from 16, and a quarter from 128.
The third run held its load, with 5.1 rounds a second for 13.5 proposals. The price is the write's latency, which is 280 ms at the median there.

Its dashboard p99 was 505 ms, on a crowded machine. A query of the largest tenant sends 1,000 probes and some 300 calls, and a call that is out for 4 ms sets off another probe, though it may only be queueing behind
its own query's. The waits before a hedge now grow with the number of calls. The last run (b00f922) had that and a calmer machine, and we can't say which did more:

    tidemark bench --nodes 1000 --intakes 3 --scale 0.25 --qps 12 --fill 10m --warmup 20s --duration 40s \
        --victim 500 --scenario stall,pause,burst --scenario-duration 90s --recovery 8s

| | Cores | Dashboard p50, ms | p99, ms | Marked incomplete | Write p99, ms |
|---|---|---|---|---|---|
| Steady | 13.0 | 15 | 149 | 0 of 505 | 427 |
| A partition stalls | 13.4 | 17 | | 166 of 1,069, as they must be | 8,002, the refusals |
| A node is frozen | 13.2 | 22 | 192 | 0 of 1,091, and 1 of 99 just after | 632 |
| A burst of 750,000 series | 12.9 | 17 | **661** | **2** of 1,084 | **1,630** |

Nothing was wrong, and all 85 pages came, with no false one. But the burst is a miss: neighbours did slow down. The slow queries came between its 60th and 81st second, after the minting had ended.
That is when the benchmark audits the burst, it is near the logs' first checkpoints, and other work had about ten cores. We did not find out which it was. The whole stand-in was not tried: a quarter takes two thirds of the 20 cores.

**The catalog is the weak spot while rules are loaded.** Five nodes send every change to all the others. With one thread each, among 1,000 busy processes, they took ten rule groups a second, and in one run on a
crowded machine they timed out until the benchmark gave up. Passing changes down a tree would cure that, and is not built.

## 6 to 48 nodes

Every node an intake, and the load in step with their number: 3,100 points a second for each, which is very little, so that this shows what a node costs and not what it can take.

| Nodes | Cores allowed | Used | For each node | Dashboard p99, ms |
|---|---|---|---|---|
| 6 | 2 | 1.5 | 0.25 | 233 |
| 12 | 5 | 3.3 | 0.27 | 115 |
| 24 | 9 | 4.5 | 0.19 | 102 |
| 48 | 12 | 10.1 | 0.21 | 492 |

A node's cost does not grow with the cluster. The p99 is over 200 ms at both ends, where the cores were three quarters full or more and each node had one thread. Shorter runs of those two, a little earlier, read 174 and 93.

The longer beat is what keeps the cost flat. Of two clusters of 24 side by side, a node took 23% of a core with the beat of a small cluster, and 14% with the longer one.

## 30,000 tenants, 400,000 rules

`tidemark bench --scale 0.6 --tenants 30000 --rules 400000 --qps 20 --scenario refuse`, six nodes on 14 cores.

Creating the tenants took 17 ms of processor time each. The answer to a `PUT` includes the tenant's usage, and for that every node reported on all its replicas. It now reports on the tenant's. (Most of that first figure was our own mistake:
with as many tenants as hosts, the benchmark put each on all 512 partitions.)

The rules loaded in 53 s, as 30,192 groups. The catalog is then 115 MB of JSON, and was saved twice on the way. It is not small, but it is nearly all the rules' own text, and nothing reads it but a start.
A node that holds the catalog's log has it in memory twice.

Heartbeats did stay small, since a refused tenant costs [one hold in each twelfth of its horizon](watermarks.md), however often it is refused:

| For the whole cluster, a second | Sent | Logged |
|---|---|---|
| All is well | 4 KB | 7 KB |
| Every tenant is limited to a point a second, at the worst | 410 KB | 820 KB |

Dashboards did not notice (p99 102 ms against 109), and no page was false or missed.

**What went wrong came right after loading.** For half a minute one node's writes timed out and some answers were marked incomplete. A profile taken then had 12% of a node in parsing each group a second time, to learn which
rules read which. The scheduler may start 512 groups at once, and nothing paced their parsing. A group is now parsed once where it runs, and on half the processors at most. In a second run, on a calmer machine, the 35 s after loading had no failed write, no marked answer and a p99 of 62 ms.

## A node lost, or added

`tidemark bench --scenario lose`, and `add`, under the whole stand-in. Dashboard p99 was 60 and 57 ms meanwhile, and the replicas were in place after 5 and 18 s. There were only 15 minutes of history to move.

An earlier run did both in a row while the machine was full of other work, and its p99 was 121 ms during the loss and **2,200 ms** while the node was added. Its profile shows nothing new at work, and we did not find the cause.

That run also still lacked 12 of its 87 pages when it was stopped, four minutes after the loss. We take that for the [roll call](watermarks.md): the lost node was an intake, and a small tenant whose host really dies
cannot be told from one whose agent knows only that address. We did not wait the ten minutes to see them come.
