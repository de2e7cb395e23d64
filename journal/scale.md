# What grows with the cluster

Date: 2027-01-01. Kind: record. Status: current.

**Problem.** Everything had been built and measured on six nodes, where each holds 256 replicas and they share every message and every fsync. On 1,000 nodes each holds one or two, and they share nothing.
We wanted to know what gives way first.

**How it was measured.** First on one shared 32-core machine, each node a process. Then on 8, and later 16, virtual machines of 8 cores with their own disks. We had asked for 56 and could not get them.
Those machines are noisy. Their traffic passes through a tunnel that has one thread, and their host took up to half, or more, of a machine's processor time, which Linux reports as *steal*.
**Each figure is from one run.** Processor times can be compared; latencies only roughly. [The tables](#the-tables) are at the end. A later page goes on to [Harborlight's own size](harborlight.md).

| Size | The first bottleneck |
|---|---|
| 6 and 12 nodes | The work itself: [rounds, requests and cache misses](cores.md). |
| 24 and 48, all intakes | Rounds of replication: a leader hears from dozens of intakes, and began one for every two or three. |
| 1,000, idle | Timers, and then the intakes' heartbeats. |
| 1,000, under load | Packets a second at the intakes; then the number of wake-ups, whatever each carries. |
| 30,000 tenants | Parsing 400,000 rules at once. |

## 6 to 48 nodes

Each node has two cores to itself and all roles. One benchmark can't load so many, so `--part` lets several share a cluster, each with tenants of its own; they keep in step through a series that they write to it.
There is one for every three nodes, on the machines' spare cores:

    tidemark bench --url ... --receiver ... --part 3/16 --scale 0.25 --qps 12.5 --warmup 35s --duration 90s \
        --scenario ingest=2.5e6 --scenario-duration 40s --recovery 1s

So each node has 25,000 points a second, and is then offered 860,000. [A table below](#figures-for-6-to-48-nodes) has all four sizes. The first run of 48, three to a machine, missed:

| 48 nodes | Rounds a second on a leader | Steady: µs a point | Dashboard p99, ms | Write p50, ms | Offered too much: points a second and node | Of the 676,000 of six (32345e7) |
|---|---|---|---|---|---|---|
| A common beat of an eighth of a second (32345e7) | 70 | 35 | 153 to 186 | 162 | 399,000 | 59% |
| Leaders take turns, four times a second (1b07df5) | 45 | 30 | 106 to 153 | 269 | 421,000 | 62% |
| And wait for the whole turn (dd78c46) | 18 | 27 | 109 to 202 | 272 | 505,000 | 75% |

The range is over the 16 benchmarks. In the last row 41 of their 17,962 queries took over 200 ms, so the p99 of all is under it.

Eight beats a second should have made eight rounds. But all 48 intakes sent to all 48 leaders at the same moment, which takes tens of milliseconds, and a leader that has 32 proposals takes them for a whole burst and waits only 3 ms for more.
Taking turns, which we had [just built for 1,000 nodes](#the-whole-load-on-separate-machines), halves the messages and spreads them over the second. We expected it to cure the rounds too, and it hardly did: one leader's 48 messages are still 500 proposals.
So a message now says that it is one of a turn, and the leader gives the others 20 ms. **The price is a write's latency,** a quarter of a second from 32 leaders on.

What is left: when the flood begins, [the window](overload.md) needs about 8 s to open on 48 nodes and 3 s on six. Over the last 20 s of the 40, a node of 48 took 80% of what one of six did. But six, run again on calmer machines, took a fifth more, which makes the 75% into 63%. The nodes were then only two thirds busy.
Nearly every request needs every leader, so we think that the machine with most steal sets the pace, but did not show it.

Backfill does not wait for turns, since that would leave an importer with four connections 16 requests a second. It scales worse for it: 2.2 million points a second on each of six nodes, and 1.0 to 1.2 million on each of 48.

**Not explained.** In the last run of 48, as the agents began after the fill, one machine's nodes grew by 4 GiB in 8 s and two intakes stood still for seconds. Watermarks froze, rightly, and windows were a minute late at the start of the steady phase.
The two runs before it had refusals at that moment too. The window's floor did not allow for the wait for turns, and now does (7ad93e4). With that, 24 nodes still had windows up to 55 s late there, after some seconds of refusals: a fleet that starts all at once has no usual rate yet, so all of it counts as a surge.
And on 45 nodes an intake again fell silent at that moment. So the floor was not the whole cause.

**Twelve nodes took turns,** though that is meant to begin at 16 leaders. An intake counted messages, and a leader gets one for each class of points, so a beat with the agents' points and the rules' could count 24.
Turns then last while three quarters of 16 remain, which twelve always do. It now counts leaders (703a3f7). The gain is small, and hardly shown: with twelve nodes and a quarter of the stand-in on nine shared cores, write p50 was
139, 117 and 112 ms before, and 107, 95 and 121 after, run alternately. In one more pair, one intake of the twelve was taking turns before and none after, but other work spoiled the times (85 and 374 ms).
A pair on separate machines (367 and 167 ms) shows nothing either, as the first lost three times as much to steal.

The wait for turns itself stays. Nearly every write needs several leaders, so it waits for nearly a whole round of turns, and only a common beat or more turns would shorten that. Both lost above, in processor time.
A second request for 48 machines, of one core each, was refused too.

## A thousand nodes on one machine

`tidemark bench --nodes 1000 --intakes N`, with `GOMAXPROCS=1` for the nodes that are no intakes. The beats that this part speaks of have since become turns.

### Idle

They formed a cluster at the first try. With eight intakes:

| | Before (c95a4bf) | After |
|---|---|---|
| From the first process to the last that is ready | 22 s | 17 s |
| The median node, of a core | 1.15% | 0.80% |
| An intake | 10.4% | 8.0% |
| An intake's memory | 131 MiB | 60 MiB |

A wake-up costs more than anything that an idle node does with it. Every node measured its processor's queue 43 times a second, to pace requests that only intakes get. And every connection kept 64 KiB of buffers at each end;
it now keeps 4 and borrows the rest.

An intake misses the aim of 5% of a core: it makes 1,000 calls a second, and half of their cost is the kernel's. Beating only to leaders would halve that, but a new leader would then start without any beats. We left it for the time.
The steward took 12 to 14% of its node, so it now surveys a cluster of this size every 20 s, not every 3.

Reading the code found more that was quadratic, or ran on every node for every change. Only the first of these was measured by itself.

- Planning the placement looked at every node for every replica, also when nothing could be better: 170 to 210 ms a round, and now 25.
- Every change of the catalog, a new rule too, set off a poll and a save of the whole catalog on each node, and a survey. Only changes of members and placement are urgent now. The price is that a
  node of a large cluster hears of a rule half a second later, and that its copy on disk can be a minute old.
- Covering a query's partitions with few nodes counted all of them again for each node that it chose. An intake counted all nodes' opinions of its clock for each answer.

### Under a quarter of the load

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
That is when the benchmark audits the burst, it is near the logs' first checkpoints, and other work had about ten cores. We did not find out which it was.

## The whole load, on separate machines

The same 1,000 processes on seven machines, now syncing to real disks, and the benchmark on an eighth. They held the whole stand-in at once, but dashboards were slow. These runs had 2 to 5 minutes of history:

| | Intakes | Dashboard p50, ms | p99, ms | Write p50, ms |
|---|---|---|---|---|
| As it was (d8d1299) | 4, on one machine | 72 | 749 | 309 |
| Leaders take turns, four times a second | 4, on one machine | 52 | 1,052 | 312 |
| Lost packets are sent again sooner, and reads are spread less | 7, one on each | | collapsed | |
| Turns twice a second | 3, on three | 25 | 208 | 512 |
| Majorities are probed first, and the catalog is saved in turn | 3, on three | 23 | 202 | 504 |

**Our first guess was the burst:** all leaders woke on the same beat, 166 to a machine, and queries stood behind them. Turns did not help the p99. A slow query's own account showed 13 ms in the server and a second on the wire.
The intakes' machine was dropping 1.4% of its packets, as its tunnel could take no more. A frame is one packet with none behind it, so each loss cost Linux's least timeout of 200 ms, and a wide query sends a thousand.
Peers now ask the kernel for 25 ms.

**Our second guess was more intakes,** to spread the packets. That was worse: each intake sends to each leader, so seven make nearly twice the messages of four, and the machines ran out of processor time.
No function stood out in the profiles. A third was system calls, and storing points was under 5%. At this size a message costs the same whatever it carries, so the only cure is fewer:

- A leader's turn comes twice a second, from 256 leaders on. This did most.
- A query is spread over all replicas only if each call then has half a millisecond of work. With this little history, the widest went from 520 calls to 370.
- A probe of over 64 nodes asks two of each three replicas, and the third once all but an eighth of the partitions are decided. The widest probe's median went from 41 ms to 32; the p99 of all queries did not show it.

**Any change of the catalog was saved by all 1,000 nodes in the same moment,** megabytes of JSON each. A node now waits for a random part of 20 s, unless its own replicas move. In the 35 s after the rules were loaded, the p99 fell from 1,387 ms to 250, in the run that also had the new probes.
That may be what the burst above met, too, since its tenant is created just before. Loading the 15,000 rules takes 9 to 21 s here. On the one machine it had timed out, which we had put down to the catalog's design; it was the machine.

**Idle,** an intake now beats only to leaders, and to a partition's followers once its leader has missed one. A new leader has its first beat a tick or two late, of the four that it allows. The intake also stops timing its processors while nobody writes,
and the catalog's polls last longer. The catalog's nodes went from 4.5 to 6.4% of a core to under 4%. **Intakes went from 8% to between 4.9 and 6.1%, which still misses the aim of 5%.** What is left is 512 calls a second. Two later clusters gave 4.7 to 6.2%. In a profile a quarter was system calls, a fifth the scheduler's wake-ups and a twentieth making the beats, so only fewer messages would help, and we left it.

### The three failures

    tidemark bench --url ... --receiver ... --duration 90s --scenario stall,pause,burst --scenario-duration 90s --recovery 20s --victim -1

**The first run failed, with 20 false pages.** It had an hour of history, on the seven machines, whose host was by then taking 10 of their 56 cores. The steady p99 was 821 ms. As the burst was about to begin, the intake on a machine that was losing half its time fell behind.
Its 4,000 connections from the benchmark filled up, and further writes queued *inside the benchmark*, for up to 23 s: the intake timed 1,108 requests at over 10 s in the whole run, while the agents gave up on 36,931 in that phase. Its heartbeats went on, as it had read all that reached it.
We inferred that the pages were for points which had reached no node, and which [no watermark can cover](../docs/on-call.md). That run had not recorded enough to show it; [a later one did](#tracing-the-false-pages).

The second run (7ad93e4) had the same flags but for a faster fill, the later fixes, and 15 machines where the first had seven. The machines probably did more than the fixes. It passed, with a steady p99 of 123 ms; its table is [below](#figures-for-a-thousand-nodes).

### Tracing the false pages

Passing on twice the machines proved nothing about the failure. So the benchmark now keeps every attempt of a sender that is in trouble: when it began, when its headers were written to a connection, to which node, and what came back.
For each false page it finds the hosts whose points were missing, and says whether a node could have known of them within the lateness. If in doubt it blames the system. The page fails the run either way.

We then ran the same 1,000 nodes on seven machines, with the old pool (fc66da3, on the servers of 5593792) and 20 minutes of history. The hosts were calmer than before, so a real-time process took 35 to 65% of every core of one intake's machine,
in slices of some milliseconds, for most of the run. That left it about the 3.4 cores that it had had in the failure. **It paged falsely 14 times, for seven hosts, and all seven have the same story:**

| cart-0-82518, whose point was taken at 09:49:38.4 | To | Written to a connection | Ended |
|---|---|---|---|
| 09:49:38.6 | the slow intake | never | timed out after 5 s |
| 09:49:53.6 | the slow intake | never | the same |
| 09:50:09.6 | the slow intake | never | the same |
| 09:50:25.4 | *the page, for the window that ended at 09:50:09.0* | | |
| 09:50:26.8 | another | at once | 204 |

Each was a Telegraf, which gives up after 5 s and waits 10 or more, and the balancer had dealt it the slow intake three times running. Each time it waited out its 5 s for one of the pool's 4,000 connections to that node.
No node saw a byte of those points until they were 18 to 54 s old, and the window over 15 s past. 436,511 writes had queued in the pool. The intake's machine had turned no connection away: its accept queue never overflowed.
**The fault was the benchmark's.** The first run's 20 pages can't be traced now, but they came of the same queue under the same conditions. A real load balancer that queues would do the same, which [the on-call page](../docs/on-call.md#what-to-set) now says.

A real agent has its own connection, and never waits for another's answer. One process can't keep 83,000, so a request now borrows an idle one or opens its own, up to a bound for all nodes together.

**The first version of that was worse** (08fb372). It only took the bound off Go's transport, which dials for every request that finds no idle connection, and goes on dialling after the request has been given another. The surplus was closed,
each closed one kept its port for a minute, and the machine had 16,000 ports. The benchmark then spent three of its four cores in the kernel looking for one, and sent almost nothing. We stopped that run in its third minute, without a verdict.
The pool is now our own (a9013d8), and closes nothing that it could use. Against three stubs, one of which took 8 s over each write, it kept the whole stand-in going on 1.3 cores, with 13,600 connections to the slow one and no write queued.

Then the seven machines again, with that pool and the same theft of processor time. Two things differed: the servers were newer (2755b05), and as no eighth machine was to be had, the benchmark ran on one of the seven, whose share of the nodes was cut from 151 to 111.

| One run each | The old pool | The new |
|---|---|---|
| False pages | 14 | **0** |
| Missed, of 87; wrong answers, of 22,000 | 0; 0 | 0; 0 |
| Writes refused | 30,931 | 154,643 |
| Writes without an answer | 89,347 | 40,505 |
| Writes that waited for a connection, of 2.1 million | 436,511 | 427,550 |
| A page's delay: median and worst, s | 76 and 513 | 159 and 641 |

The slow intake now got the load that it had been spared, on up to 12,000 connections or so. It refused what it could not take, and many times fell too far behind to send a heartbeat. Both hold the watermark, so alerts were late and not wrong.
Dashboard p99 was over the 10 s limit in both runs, as a third of the queries were put to that intake.

**That pass shows less than it seems to.** The intake's silences froze all tenants for most of the run. And as many writes as before waited in the benchmark, since at the worst all 15,000 connections were busy, which is what a limit of 20,000 files allows.
They now wait for any connection, not for the slow node's, but one could still time out there and page. The report would say so. `--part` spreads the agents over several processes, and we did not try that here.

Three nodes on one machine, with a fifth of the load and one of them slowed, showed nothing: no write queued with either pool, and no page was false.

## 30,000 tenants, 400,000 rules

On the one machine: `tidemark bench --scale 0.6 --tenants 30000 --rules 400000 --qps 20 --scenario refuse`, six nodes on 14 cores.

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

On six separate machines, with all 5 million series and 50 queries a second, nothing new showed. The rules loaded in 35 s. Heartbeats reached 610 KB a second sent and 1.2 MB logged while every tenant was limited, and were back to 4 and 7 KB some 40 s after.

## A node lost, or added

On the one machine, under the whole stand-in, dashboard p99 was 60 and 57 ms meanwhile. But an earlier run, while the machine was full of other work, had **2,200 ms** as the node was added, and we did not find the cause.
It did not come back on separate machines, with an hour of history: 64 ms as a seventh node joined, and 73 ms as one was lost. We now take it for the other work.

## The tables

These are of earlier commits than [Capacity](../docs/capacity.md) now describes, and each figure is from one run; where there are two, both are given. *One machine* is a shared 32-core virtual machine.
Cores are those of Tidemark's processes alone. The *stand-in* is 1,000 tenants, 5 million series, 300,000 points a second in 5,000 requests, 15,000 rules and 50 dashboard queries a second.

### Six nodes on one machine

| Load | Cores | Memory, GiB | Dashboard p99, ms |
|---|---|---|---|
| The stand-in | 5.5 | 5.8 | 41, 50 |
| The same with 400,000 rules, on a build and host that took 6.6 cores without them | 12.8 | 11.7 | 55 |
| 30,000 tenants, 400,000 rules, 3 million series, 20 queries a second | 8.9, 7.5 | 13.0, 16.6 | 62, 109 |

Those rows are from before [one target's series shared two partitions](write-path.md). Since then, one short run each of 49347fa, with two minutes of history and panels of two minutes, which flatters the dashboards:

| Load | Cores | Memory, GiB | Dashboard p99, ms | Write p99, ms |
|---|---|---|---|---|
| The stand-in | 4.5 | 6.0 | 44 | 74 |
| A sixth of Harborlight on 16 cores: 25 million series, 1.5 million points a second, 75,000 rules, 50 queries a second | 13.7 | 18.8 | 111 | 189 |

In the second, the panel of 500,000 series took 5.5 s at the median. On 10 cores the same load was too much: 1.1 million points a second were stored, and the benchmark, which ran out of connections, [saw false pages](write-path.md#false-pages-when-overloaded).

### Figures for 6 to 48 nodes

Each node has two cores and all roles. For every three nodes there are 250 tenants, 1.25 million series with an hour of history, 75,000 points a second, 3,750 rules and 12.5 queries a second, so 48 carry four times the stand-in.
Then, for 40 s, each node is offered 860,000 points a second. **Only 6 and 12 had a machine for each node.**

| Nodes | Machines | Commit | Dashboard p99, ms | Write p50, ms | Processor µs a point | Offered too much: points a second and node | µs a point |
|---|---|---|---|---|---|---|---|
| 6 | 6 | 32345e7 | 56 to 58 | 99 | 24 | 676,000 | 2.5 |
| 6 | 6 | 7ad93e4 | 38 to 49 | 86 | 25 | 801,000 | 2.2 |
| 6 | 2 | 7ad93e4 | 37 to 47 | 89 | 19 | 658,000 | 2.6 |
| 12 | 12 | 7ad93e4 | 35 to 40 | 138 | 29 | 714,000 | 2.4 |
| 24 | 8 | 7ad93e4 | 52 to 63 | 167 | 31 | 594,000 | 2.5 |
| 45 | 15 | 7ad93e4 | 75 to 146 | 265 | 27 | 527,000 | 2.7 |
| 48 | 16 | dd78c46 | 109 to 202 | 272 | 27 | 505,000 | 2.7 |

Each three nodes have a benchmark of their own, and the p99 is the range over those. On 48 nodes, 0.2% of all queries took over 200 ms. The steady cost of a point includes the rules and the queries.

**A node of 48 took 63 to 77% of what a node of six did, which misses the aim of 80%.** Forty-eight machines were not to be had, so how they would do is not known. The twelve nodes were probably taking turns, by a miscount that has since been fixed.
While too much is offered, dashboard p99 is 370 to 860 ms at every size. From 24 nodes on, some windows at the start of the steady phase were up to a minute late, after [trouble as the agents began](#6-to-48-nodes).

### Figures for 30,000 tenants

Six machines, with the stand-in's series, points and queries, and 3 minutes of history. The rules loaded in 35 s, and the catalog is a file of 117 MB on each node, nearly all of it their text.

| | Cores | Memory, GiB | Dashboard p99, ms | Heartbeats and holds sent, KB a second | Logged |
|---|---|---|---|---|---|
| All is well | 8.8 | 14 | 36 | 4 | 7 |
| Every tenant is limited to a point a second for 60 s, and two thirds of all writes are refused | 7.7 | 15 | 44 | 610 at most | 1,220 at most |

Those are for the whole cluster. No page was false or missed.

### Figures for a node lost, or added

Six machines with four cores for each node, under the stand-in with an hour of history. Dashboard p99 was 53 ms before. A node held only 0.9 GiB, so the times say little about a full disk.

| | Until all replicas are in place | Dashboard p99 meanwhile, ms | Write p99, ms |
|---|---|---|---|
| A seventh joins | 18 s | 64 | 173 |
| Then one is killed for good | 6 s from when it is given up, which `--dead-after` sets | 73 | 892 |

No answer was marked. The lost node was an intake, so alerts [waited for its senders](../docs/on-call.md), for up to 133 s.

### Backup and restore

On two cores for everything, with 300,000 series and 66 million points. A backup of three nodes under load took 9 s, and is 131 MB. Restoring it onto two nodes took 25 s, and [they then agreed](backups.md#how-long-it-takes).
A restore takes time by the point: the command needs a core for each 3.6 million a second, and the cluster as much as for any backfill.

### Figures for a thousand nodes

512 partitions, so that a node holds one or two replicas; 21 to 80 nodes on each of 15 machines; three intakes, which also take the dashboards. They form a cluster in 12 s.
Idle, the median node uses 0.7 to 1.5% of a core, by its machine, and none but the intakes over 4%. **The intakes use 4.7 to 6.2%.**

Under the whole stand-in, with an hour of history:

| 90 s each | Cores | Dashboard p50 / p99, ms | Write p99, ms | |
|---|---|---|---|---|
| All is well | 25 | 19 / 123 | 655 | The nodes' memory came to 88 GiB. |
| One partition stops | 25 | 16 / not counted | 8,040, the refusals | The 505 answers of 4,597 that needed it were marked, and 2 others took over 200 ms. Its tenants' alerts waited. |
| A node that leads is frozen | 23 | 13 / 89 | 558 | No answer was marked, and no write refused. |
| A tenant tries to mint 3 million series in a minute | 23 | 13 / 79 | 548 | 370,000 were admitted. Tenants that share its partitions had a p99 of 104 ms. |

No answer of 23,840 was wrong, and of 87 pages none was missed and none false.

**On seven machines the same run failed.** Their host was taking a fifth of their time. Dashboard p99 was 821 ms, one intake fell behind, and 20 pages were false.
A second such run gave 14, and [traced each](#tracing-the-false-pages) to writes that had timed out in the benchmark's own queue without reaching a node. With that queue mended, a third run had none false, missed or wrong,
but pages were up to 11 minutes late, and the benchmark still ran short of connections. In both, about half of one intake's machine was taken away on purpose.
