# Where does the time go when all of Harborlight runs on 24 machines?

Date: 2027-01-10. Kind: record. Status: current, but its figures have been replaced by [a second run](where-the-time-goes-again.md).

**The question, written before the machines were borrowed.** Release 0.4 collapsed under all of Harborlight with no fault, and [its loops have been bounded since](overloads-that-end.md).
Does the load now hold on 24 machines of 8 cores: in health, with one machine killed, and with a zone dark? And what do requests wait for there?

One machine cannot say. It holds a sixth of the load. With 24 nodes as processes it has the messages, but neither the series nor a network, and no machine that is slower than another.
The nodes alone took 68 to 110 cores last time, so nothing smaller than the 24 machines will do.

**The answer.** It no longer collapses. Every phase stored 8.03 million points a second, and no promise was broken. **With a zone dark, dashboards took seconds and pages came minutes late.**
The nodes use 10.6 times the least processor time that the work needs, yet in health their machines are 40% idle, and a request's time is nearly all waiting.

## The run

This is **one run** of 9ed40367, by [`lab/bench/harborlight.sh`](../docs/benchmarks.md#on-many-machines): 30,000 tenants, 150 million series, 400,000 rules and 1,500 dashboards a second.

- There were 24 virtual machines with 8 AMD EPYC cores and 32 GiB, in three zones with no added delay, and twelve more for the load. None was replaced. Their network is a tunnel that runs on their own cores, with a round trip of at least 1 ms.
- Settings were the defaults, but for `--memory 16GiB`, the large tenants' `max_series`, and no limits on the rate of writes or on the small tenants' series. There was no TLS or token. The benchmark stood for the load balancer, and answered the nodes' probes.
- History was 14 to 29 minutes, so a panel of an hour read a quarter to half of what it would.
- One node was killed with `SIGKILL`. **It happened to be on the slowest machine,** and led 5 partitions for a share of 21, so that fault was milder than most.
- The dark zone's packets were dropped in both directions, and its nodes ran on. All of the load's machines stayed up.

Of 1,432,877 answers none was wrong. All 1,183 true pages came, and no false one. At the end, one metric's acknowledged points were counted in each of the 30,000 tenants, and none was missing or doubled.

## The table

Three figures in a cell are the second of the phase from which half, 90% and all of the machines met a goal, and kept it to the phase's end. They go by stretches of 10 s, so one bad stretch late in a phase sets them. A fault's victims count only once they are back.

| | Fill | Health | One killed | It returns | Zone dark | It returns |
|---|---|---|---|---|---|---|
| Seconds | 168 | 180 | 120 | 190 | 180 | 190 |
| **Cores of the nodes** | 68 | **67** | 66 | 68 | 68 | 78 |
| The limit | 10.9 | **6.4** | 6.3 | 6.4 | 6.4 | 6.4 |
| GiB, the sum of their peaks | 113 | 134 | 129 | 142 | 113, on 16 | 164 |
| **Half, 90%, the last** | | | | | | |
| The load's machines: filled, or within 10 s | 135, 141, 168 | 0, 0, 0 | 10, 10, 10 | 0, 0, 0 | 60, 110, 110 | 0, 20, 20 |
| Nodes: have their series, or have applied their logs | 110, 110, 120 | 0, 0, 0 | 0, 0, 0 | 0, 0, 50 | 0, 0, 0 | 0, 30, 40 |
| Ready, with a leader for every replica | | 0, 0, 140 | 0, 0, 100 | 0, 0, 150 | 0, 50, 50 | 0, 30, 110 |
| 99% of writes within 500 ms | | 0, 150, never | 70, 110, 110 | 150, 160, 170 | never | 110, 130, never |
| 99% of dashboards within 200 ms | | 0, 110, 140 | 0, 110, 110 | 0, 160, 170 | never | 100, 170, never |
| 99% of windows within 30 s | | 0, 0, 0 | 110, 110, 110 | 0, 0, 50 | never | 110, 110, 110 |
| **Typical, and the slowest 1%** | | | | | | |
| Writes, ms | | 150, 332 | 153, 389 | 153, 367 | **319, 5,528** | 160, 1,027 |
| Dashboards, ms | | 25, 139 | 26, 163 | 24, 126 | **199, 2,933** | 30, 447 |
| The largest tenant's, ms | | 32, 139 | 35, 211 | 34, 169 | 332, timeout | 42, 2,359 |
| Dashboards refused or failed, % | | 0 | 0.002 | 0.007 | 0.43 | 0.04 |
| Delay of windows, s | | 17, 18 | 51, 110 | 17, 20 | **126, 273** | 21, 117 |
| Pages about values, s | | 33, 47 | 35, 48 | 28, 191 | **100, 191** | 30, 46 |
| Pages about dead hosts, s | | 75, 137 | 75, 114 | 80, 302 | 114, 268 | 85, 104 |
| Senders behind at most, s | | 4 | 12 | 5 | 65 | 17 |
| **The live machines' time, %** | | | | | | |
| Computing | 32 | 30 | 30 | 30 | 47 | 35 |
| Sending: the nodes' calls and HTTP | 4 | 5 | 6 | 6 | 7 | 6 |
| Sending: interrupts, and other programs, chiefly the tunnel | 11 | 14 | 14 | 14 | 13 | 14 |
| Waiting for the disk | 1.4 | 0.5 | 0.4 | 0.5 | 0.3 | 0.5 |
| Withheld by the hosts | 13 | 10 | 8 | 9 | 7 | 7 |
| Idle | 39 | 40 | 41 | 41 | 26 | 37 |
| **Computing, in cores** | | | | | | |
| Writes | 29.7 | 18.9 | 18.7 | 19.0 | 18.3 | 20.6 |
| Queries, and the reading of rules | | 13.9 | 12.4 | 14.0 | 13.6 | 13.2 |
| Heartbeats, with the survey of senders | 2.2 | 9.4 | 9.3 | 9.6 | 9.6 | 10.1 |
| Checking series for gaps, in early passes and dashboards | | 0.1 | 1.9 | 0.0 | 7.6 | 3.4 |
| Ticks, outlooks, sweeps and explanations | 1.0 | 1.7 | 2.0 | 1.7 | 2.0 | 2.4 |
| Snapshots and blocks | 13.1 | 3.3 | 1.9 | 3.2 | 1.5 | 4.4 |
| Replication | 7.4 | 2.2 | 2.0 | 2.3 | 1.3 | 2.7 |
| Rules | 0.1 | 1.3 | 0.8 | 1.3 | 0.4 | 1.3 |
| Go's collector, and the rest | 7.3 | 6.6 | 6.5 | 6.6 | 5.5 | 7.6 |

The shares are those of whole phases, from each machine's `/proc/stat` and the nodes' `tidemark_processor_seconds_total`. A failed query counts as 10 s.
A request or a page counts for the phase in which it began or fell due, so the late pages of the fourth column waited for the dark zone.
Two of the load's machines lost half of their cores for some of the healthy phase. Without those two, dashboards' p99 was 107 ms there.

### The limit

| For each | Least processor time | Counted as | Cores at this load |
|---|---|---|---|
| Point | 300 ns | Decoding, lookup, and three copies with their snapshots | 2.4 |
| Write, of 127,500 a second | 19.5 µs | One read and one write of a socket, and 1.5 µs to note it for the watermark | 2.5 |
| Dashboard | 530 µs | 4 ns a point of a full hour, and two hops | 0.8 |
| Rule | 20 µs | An estimate | 0.3 |
| Flush | | One sync and one message | 0.4 |

The first two rest on a prototype that did nothing else, and stored 675,000 points a second three times on 0.39 to 0.42 cores of one machine. The others are estimates. None counts the tunnel.

| | Took | The limit | Counted as |
|---|---|---|---|
| The fill, of 5.9 billion points | 168 s | 9 s | 300 ns a point on 192 cores, and nothing for making the series |
| A typical write | 150 ms | 5 ms | Four round trips of 1 ms, and a sync of 1.2 ms |
| A typical dashboard | 25 ms | 2.4 ms | Two round trips, and the 0.4 ms of its scan |
| A window | 17.4 s | 16 s | The tenant's lateness, and one heartbeat |
| Applying what the dark zone had missed | 40 s | 2.3 s | 180 million points on each node, at 100 ns on 8 cores |

Neither disks nor the network were near theirs. In health a node wrote 14 MB/s to a disk that was 5 to 23% busy, and sent 20 MB/s.

### What requests waited for

These are mean milliseconds of answered dashboards, from the statistics of each answer, along the call that ended last.

| | Client and HTTP | Majorities | Admission | Earlier calls | A core for the scan | The scan | The call itself | Evaluation |
|---|---|---|---|---|---|---|---|---|
| Health: typical | 6.1 | **9.9** | 0 | 0.4 | 0 | 0.4 | **7.8** | 0.2 |
| The slowest 1%, without those two machines | 41 | **52** | 3 | 17 | 3 | 3 | 30 | 3 |
| Zone dark: typical | 13 | **118** | 1 | 19 | 3 | 0.8 | 40 | 0.5 |
| The slowest 1% | 95 | 507 | **1,061** | 748 | **1,162** | 9 | 94 | 49 |

Waiting for a replica to apply its log took at most 3 ms in any row. We did not time the bare network under load, so we cannot say how much of each hop of 6 to 10 ms is the tunnel's.

A write spent 128 ms in its node, where a sync took 1.5 ms and a core came within 0.4 ms. So it waits for its leaders' turn in the flush. With the zone dark it spent 330 ms there.
One dump of the 16 nodes then had 42,000 writes waiting for leaders, 640 for the forwarder's lock, and 240 for the scheduler's.

### Why the last were last

| Phase | The last | Why |
|---|---|---|
| Fill | The machine that sent the second largest tenant | More work: 9% of the points, with as many requests under way as those with 7%. The fill was bounded by the benchmark's 360 requests, and not by the nodes |
| Health, and after either fault | For writes and dashboards, nodes that led 29 to 35 partitions for a share of 21 | More work, which they had taken over from slower machines. Two hosts withheld 3.8 and 2.0 of 8 cores, and the median one 0.5 |
| One killed | All alike, for windows | Waiting: every tenant's windows stood for 100 s, for the retries of the dead intake's senders |
| It returns | The victim, which was ready after 44 s | The fault, on a machine that lacked 3.3 cores |
| The same, after 135 s | Nearly all, for writes | A slower machine. Its host took 5 cores for some seconds, while it led 17 partitions at full weight. The cluster's p99 was 2 s for that stretch |
| Zone dark | Six of the 16 ended most queries, with a p99 twice the others' | Two lacked 1.8 and 1.9 cores, and one of those led 46 to 63 partitions at full weight. The other four used 4.6 to 4.8 cores. With two replicas left, a majority needs the slower |
| It returns | The victims, and a node that led 29 | The fault; and all tenants' windows stood again, for 100 s |

## Against the targets

| | Target | Measured |
|---|---|---|
| Health | Dashboard p99 under 100 ms, and 200 for the largest tenant | **Missed:** 139, or 107. The largest met it, with 139 |
| | Write p99 under 500 ms, and windows within 30 s | Met |
| | 55 cores and 110 GiB | **Missed:** 67 and 134 |
| One killed | Dashboard p99 under 200 ms throughout | 163 over the phase, but **up to 339** in two stretches of twelve |
| | Windows as before within 2 minutes | Met, in 110 s |
| Zone dark | Dashboard p99 under 200 ms from 10 s on | **Missed:** 2,554 |
| | Senders under 30 s behind | **Missed:** 65 |
| | All as before within 3 minutes of its return | Met for the cluster's latencies and windows, in 110 s. Memory was still 15 GiB higher |

The burst, the lagging partition and the stalled node were not run at this size. Nor were irregular senders, real rules, tokens, TLS, or twice the load.

## What stands in the way

1. **With the zone dark, dashboards check their series for gaps.** A dashboard asks for that once a sender has been refused, or if it names one source. Merging the partitions' outlooks took 7.8% of the processor time, most of it in `watermark.union`, which is quadratic in the troubles. The checked scans took 11% more. Neither has a budget.
2. **Then early passes stopped too.** From 24 s into the fault, each of the 16 live intakes logged that it held all tenants. Early evaluations fell from 3,700 a second to none, while none waited for its turn, so we infer that none fell due. No window was evaluated for 165 s.
   The benchmark may have had a part in that: in this phase 3.3 of its 23 million writes waited for a connection, and the nodes' probes wait in the same queue.
3. **Latency is hops.** A typical dashboard scans for 0.4 ms, and spends 24 on three round trips. A node has one probe under way to each peer, so a slow peer's delay counts up to twice.
4. **Requests cost more than points.** Serving writes was 35% of the healthy profile, of which surveying their senders was 11 and decoding 5.5. Applying them three times was 9.5%, and all scans 17%.
5. **Work comes in waves.** Every five minutes all replicas took their snapshots together, with 13 more cores for 20 s. When a hold ended, 130,000 to 150,000 rules were evaluated in each second for ten, on 94 to 107 cores, and dashboards' p99 rose to 280 to 340 ms.
6. **A write that is under way to a dark node hangs for its sender's whole timeout,** which is up to 60 s. Only the load balancer can end that. `deploy/haproxy.cfg` does not, and the benchmark does as that does.

## What we guessed wrongly, and what the benchmark got wrong

- 24 nodes as processes, with 30,000 tenants and 2 million series, had passed through a frozen zone with a dashboard p99 of 83 ms. That showed nothing of the first two points.
- Nine evaluations of rules failed in each second, and we feared that the largest tenant's rules did not run. A node with that tenant alone showed errors only for the benchmark's own rules that time the windows, whose `ALERTS` [find no room](../docs/rules.md#series) in a tenant at half its limit. They page all the same. The audit now lists any other rule that fails.
- The first report had the nodes' windows on time while all were held, since a window that is not evaluated is not counted as late. A node that evaluates under a third of what is due now misses that goal.
- Faults began with their phases, so the writes that they broke counted for the phase before. They now begin a second later.
- A starved machine of the load went unnoticed in the mean of a phase. It is now named, and the queries are also given without it.
- The limits that are lifted for the fill stayed lifted. Parts now restore the defaults, and give large tenants rates of their own.
- Eleven parts had 9,000 connections, and now have 15,000. Profiles are now taken in the middle of a phase, and each machine times the network's round trip.
