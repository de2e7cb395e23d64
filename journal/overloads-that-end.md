# How does an overload end by itself, and a slow machine slow nobody else?

Date: 2027-01-10. Status: current, but the fixed share of early passes [has been replaced](waiting-gives-way.md).

Area: Tenants, strangers and overload

**Problem.** All of Harborlight ran on 24 machines of 8 cores with 9bd76629. Two machines lost three and four cores to their hosts, and the cluster slid into an overload that fed itself. At worst it stored 40% of what was sent.
A minute after the last client had gone it still used 98 cores. Profiles and goroutine dumps showed seven loops. [Bounded heartbeats](bounded-heartbeats.md) has two, and the judging of silent sources is left as it was. This page has the other four:

| Loop | What was seen |
|---|---|
| Writes that wait for a slow leader fill the intake | Five healthy intakes each had 4,980 writes waiting for one node, in 255 of their 256 MiB |
| Leaders pile up | 647 were shed. Five nodes led nothing, and one three times its share |
| The watchdog explains every late tenant | 9% of the processors, and 34,697 calls queued on one node |
| Early passes for every held tenant | 11%, and 28% without clients |

[Earlier work](calm-in-trouble.md) made each step cheaper, and the loops stayed. So each now has a bound that does not depend on the number of tenants.

## Writes

**Invariant.** On a node that is not overloaded itself, a write at its tenant's usual rate that waits for a partition far slower than the rest holds no place that another write needs, once that has lasted longer than a failover.

| Option | Verdict |
|---|---|
| A share of the window for each leader, checked before admission | On paper: a request touches two of its tenant's eight partitions, and only decoding tells which. With twelve nodes, half of all tenants would wait for the sake of a sixth of the requests |
| Any write leaves the window after half a second | On paper: when all leaders are slow, the window is what bounds the cluster's load. And a write that is turned out has been forwarded already |
| Refusing whenever the stalled writes' room is full | On paper: a lone tenant with large requests would be refused in an ordinary failover |
| A node that queues says that it is not ready | Not built. A load balancer that drops nodes makes the others queue |
| **A room of their own, for partitions that lag beside the quickest quarter** | Kept |

In `TestWritesThatWaitForOneLeaderNeverTakeTheRoomOfTheOthers` a third of the writes wait for one node, and all others are stored within 200 ms. Without the room they are refused.

**Refusing early.** The old check went by the tenant's own queue, and so never fired for 30,000 tenants with one request each. Now a queue *stands* once a write has waited out its 4 s, and then takes only two seconds of work.
Going by the age of the first waiter was dropped on paper: at ten times the capacity it lets ten seconds of work in before it notices.

One mistake: a queue that was out of room, and not out of places, kept its waiters in a set that is tried again every 25 ms, so the rule never applied. The places now end a sixteenth before the room.
Another: the first version counted bytes without asking whose they were. The benchmark's flood then had small tenants refused, as the table below shows. Giving them the head start that the queue's order does only halved that in a test, so a tenant that uses far less than those that wait is now never turned away.

A third mistake showed in that flood. In a general overload some leader always lags, and the flood's writes for it left their places, which let more in: one node had 249 MB stalled beside 93 MB under way. Surging writes, and all on an overloaded node, now keep their places.

## Leaders and slow machines

**Invariants.** A node takes over at most half its share again, which [includes what it inherits from lost nodes](harborlight-once-more.md#the-irregular-fleet-for-its-profiles), and one group more for each other node that sheds in the same tick. Nothing is shed while most nodes are starved.
The receiver cannot refuse, since it does not know whether a disk has failed. So each batch of Raft messages says how many more the sender will take. Without that, the seeded test passes the bound at once.

The old sign of a slow machine was late ticks, which a busy one has too. So at 75% nothing moved, unless round trips differed threefold, which they do by chance.

| How to measure speed | Verdict |
|---|---|
| Cores had, divided by the pressure | On paper: on shared cores a node with less work looks slower, and is then given less |
| The runtime's idle time | It is brought up to date only by a collection |
| The lateness of the scheduler's probe, less the processor time meanwhile | On paper: its 11 ms sleep cannot resolve slices of 10 ms |
| Timing a fixed piece of work | Not built. It would also find a processor that is merely older, which we miss |
| **The same lateness with timers of 1 ms for a tenth of each second, or the kernel's stolen time if that is more** | Kept. It runs only after a probe was late |

Nodes that were stopped for 10 ms of every 20 gave themselves weights of 0.22 to 0.27, where 0.25 is right, in all four runs. No other node was slow at the end of any phase. Stolen time was not tried on a real host.
Our first rule took a node for slow when all had slowed together, because it noticed a tick before the others. It now takes five seconds.

HAProxy takes a weight only from an agent check. We spared a port by having that send an HTTP request, which is answered with one bare line. It cannot do that through TLS.

## Early passes and the watchdog

A pass was admitted by the load of the node that asked, and after an interval it counted as a current window. So no controller held it back. Its scans now share 6% of the node that runs them.
That makes a pass slow, and its group can do nothing else meanwhile. We first meant to hold passes back at admission while scans queue. On paper that leaves 16 groups waiting for good, even once their own hold has ended. So only 128 may be under way.

A round of the watchdog makes 64 checks, of one explanation each, where it made one of two for every late tenant every 30 s. Explaining from local state alone would be cheaper still, but cannot see a silent source in another partition, and would page twice for it.

## Memory

[U800](bugs/u800-full-disks-filled-memory.md) is fixed. Reading back retried points is bounded over all tenants, which narrows [A45](bugs/a45-some-memory-is-in-no-budget.md). [T760](bugs/t760-a-burst-overfills-a-follower-that-was-away.md) is as it was.

## Processor time by kind

Timing each piece of work would cost every write, and miss half: the runtime, the network and whatever comes next. A profile of one second in twenty has it all. A test checks that the functions which it goes by still exist. We did not measure its cost alone.

## The benchmark's senders

One slow node could take all of the benchmark's connections. Each node now has a share, and a full one is passed over. A process cannot have a connection for each of 150,000 senders, so a queue remains when all shares are used. The nodes' probes wait in it too.
We meant to send the excess over HTTP/2, but the nodes speak that only to gRPC.

## Results

Two clusters ran side by side on a machine of 32 cores that did nothing else, each of twelve nodes with one core. Old is 9bd76629. New is a6e40ba9, which has this page's changes and the bounded heartbeats. They ran alternately, three times each, under the same benchmark.

    tidemark-lab bench --scale 1.8 --tenants 30000 --rules 400000 --qps 120 --nodes 12 --zones 3 --probes --fill 2m --range 2m \
        --interval 14999ms --mix host=600,service=295,tenant=100 --serve-arg=--memory=4GiB --write-requests 12000 \
        --cpus 0/1/2/3/4/5/6/7/8/9/10/11 --warmup 25s --duration 15s SCENARIOS

One had `--scenario balancer-down --recovery 210s`, and the other `--scenario slow-machines,ingest=2500000 --scenario-duration 90s --recovery 45s`. No answer was wrong, and no page false.
**Every run was stopped after 400 s,** and loading took 142 to 224 s of that, where we had expected 100. So the last phase of each is cut short, the old ones more, and no final audit ran. The host withheld much from the first old run.

| | Old | New |
|---|---|---|
| **In health,** both clusters: cores of 12 | 9.4 to 9.8 | 8.5 to 9.3 |
| Dashboard p99, ms | 532 to 3,186 | 368 to 785 |
| Write p99, ms | 487 to 1,728 | 349 to 695 |
| **Two nodes at half speed:** dashboard p99, ms | 10,000 (the timeout), three times | 4,825, 1,155, 913 |
| Write p99, ms | 2,339, 2,544, 2,333 | 2,115, 843, 785 |
| After a minute, the median second's slowest dashboard, ms | 5,631, 10,000, 10,000 | 3,846, 690, 607 |
| The same in health | 3,714, 546, 509 | 372, 397, 360 |
| Evaluation delay p99, s | 108, 117, 164 | 33, 21, 21 |
| Most partitions that a node led at the end, for a share of 43 | 77, 128, 75 | 68, 72, 69 |
| Windows on time again after, s | Not in 45, three times | 21, 0, 0 |
| **A minute without the load balancer:** cores meanwhile | 6.8, 6.5, 7.0 | 6.4, 5.7, 5.7 |
| Senders caught up within, s | 90, three times | 90, three times |
| Seconds watched afterwards | 91, 152, 158 | 148, 170, 172 |
| Pages of 222 that had not come by then | 206, 192, 162 | 207, 27, 23 |
| **A flood of 2.5 million points a second:** stored, the fleet's included | Cut short, 2.2, 2.3 million | 2.1, 2.4, 2.4 million |
| The fleet's writes that were refused | 4,000, 4,000, under 1,000 | **35,000, 28,000, 48,000** |
| The fleet's backlog at the end, s | 16, 30, 12 | **70, 63, 74** |

- **The old nodes fail with slow machines,** as on the 24. With the load balancer down they did not collapse here: their senders caught up as soon as the new nodes' did.
- **The flood was worse for the fleet,** which led to the last two corrections under [Writes](#writes).
- A node led more than one and a half shares, which is 64. The bound does not hold elections back, and we did not count those.
- Without the load balancer, early passes took 10 to 13% of the time used, which is 5 to 7% of the cores. Outlooks took 7 to 10%, ticks 7 to 8%, explanations 3 to 4% and heartbeats up to 3%.
- We have no figure for each change alone on real processes. The tests named above give each one's effect on simulated time.

### The flood, after the corrections

These are single runs of a quarter of the load, on three nodes with a core each. The benchmark shared its cores with other work, and the middle run had the busiest machine. The flood was `ingest=650000` for 60 s.

| | Old | Before the corrections | With them (acc40e17) |
|---|---|---|---|
| Points stored a second: in all, and in the worst and best 30 s | 701,000, 636,000, 798,000 | 581,000, 392,000, 781,000 | 676,000, 660,000, 804,000 |
| The fleet's writes: refused, and p99 in ms | 0, 3,129 | 24,289, 8,027 | 0, 2,588 |
| The fleet's backlog at the end, s | 3 | 56 | 3 |

The middle build had the head start. So the first version made a flood worse, though all its tests passed, and the corrections undid that.

Then the full load ran again on the quiet machine, with a flood of 75 s in each cluster and no incidents. New is acc40e17, which has much other work besides. The host was busy during the first pair of runs, which began overloaded and were cut short,
and it slowed the second new run, which took over 10 cores in health. No answer was wrong, no page false, and every refusal could be retried.

| Flood | | Old, second and third runs | New, second and third | New, first |
|---|---|---|---|---|
| 2.5 million a second | Million points stored a second | 2.06, 2.23 | **1.95, 1.95** | 1.42 |
| | The fleet's writes refused | 9,171, 3,054 | **30,181, 6,917** | 23,456 |
| | The fleet's backlog, s | 17, 6 | **23, 31** | 40 |
| | Worst 30 s, of the best | 59%, 52% | 58%, 52% | 65% |
| 1.2 million | Million points stored a second | 1.65, 1.65 | 1.61, 1.58 | 1.14 |
| | The fleet's writes refused | 546, 4,385 | 1,022, 7,270 | 13,482 |
| | The fleet's backlog, s | 10, 9 | 5, 7 | 51 |
| | Worst 30 s, of the best | 67%, 55% | 69%, 62% | 59% |

The first old run had only 7 and 12 s of its floods. Dashboards' p99 was the timeout in every run, and the benchmark's connections were a limit. The worst 30 s may be those in which the flood makes its series, which we did not check.
**So under a flood the new build gains nothing, and in the larger one it stores 5 to 13% less and refuses more of the fleet.** We have not traced that. Early refusals are the first suspect, since a sender that is refused backs off for longer than it would have waited.

For the aim of 2 s we also cut the time for which an overbooked node keeps a refusal back, from 4 s to 1.5. That wait is the fix of C4, and no run had senders that ignore `Retry-After`, so we put it back.

## What is not met, or not measured

[A later page](spare-capacity.md) traces the flood's refusals, and has longer runs of each row.

| Aim | State |
|---|---|
| Waiting takes at most 10% of a node | Not met: 14 to 20% while all tenants were held. Outlooks, ticks and the composing of notices have no fixed budget. In health, heartbeats take 9 to 11% of the time used |
| After a minute without the load balancer, senders catch up in 5 minutes, and windows a minute later | The senders do. Windows, dashboards and writes were not as before when the runs ended, within three minutes |
| Half as much again as the cluster can take, for 5 minutes | Not met in 75 s, where the worst half minute stored 52 to 69% of the best, and not run for longer. Refusals come later than 2 s in the first 4 s, for a small tenant, from an overbooked node, and when a partition has not stored a write in 8 s |
| With one node in six at half speed, p99 is within twice that of health after a minute | Two runs of three, going by the median second and not by p99. All three were as before within a minute |
| All clients stop at the worst moment | Not measured. With writes stopped in health and dashboards going on, the cores were 64 to 72% of health's |

A41, A42 and T295 stay open until a longer run shows them gone. A55, A64, C5, C6 and C53 were not worked on.
