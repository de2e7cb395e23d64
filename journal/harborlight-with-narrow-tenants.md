# Does Harborlight hold through each failure, now that tenants are narrow?

Date: 2027-01-10. Kind: record. Status: current.

**The question, written before the machines were borrowed.** With a zone dark, [dashboards waited for the slowest of 16 nodes](where-the-time-goes-again.md), and their p99 was 413 ms against a target of 200. A small tenant now has one partition, and the checks of a held tenant's panels are cheaper.
Is the target met? And do the brief's three failures, which have never been played at full size, leave neighbours alone? On one machine every node shares the same cores and no network, so it cannot say.

**The answer.** Memory now meets its target and cores all but do. **Dashboards with a zone dark still miss theirs: 319 ms, from 413.** The hosts were far noisier this time, so that understates the change, and we cannot say by how much.

## The run

This is one run of a64c2a27, built with the fault endpoint, which the stalled partition needs. It had the regular fleet, and the machines, script and [limits](where-the-time-goes.md#the-limit) of the earlier runs.
Of 2,056,969 answers none was wrong. All 1,183 true pages came, and no false one. The audit of one metric in each tenant found no point missing or doubled.

| The hosts | [The last run](where-the-time-goes-again.md) | This one |
|---|---|---|
| Two-second spans in which a node lacked over 30% of its machine: in health; with the zone dark | 1.3%; none | **8.2%; 8.7%** |
| The bare network's round trip with the zone dark: typical, 90% and 99%, ms | 6, 12, 25 | 5, 18, **54** |

The load's machines were starved too, and two of them fell behind by themselves. A query that waits in the benchmark counts, so the table has dashboards twice: all of them, and those of the machines that reported no such trouble in that phase.
The second set never has the largest tenant in health, and so flatters.

| | Fill | Health | Burst | Stalled partition | Frozen node | One killed | Zone dark | It returns |
|---|---|---|---|---|---|---|---|---|
| Seconds | 141 | 150 | 60 | 90 | 30 | 120 | 180 | 130 |
| **Cores of the nodes**; the limit is 6.4, and 12.5 in the fill | 74 | **56** | 64 | 59 | 55 | 60 | 52 | 62 |
| GiB | 88 | **96** | 99 | 99 | 92 | 107 | 84, on 16 | 119 |
| **Half, 90%, the last** | | | | | | | | |
| The load's machines: filled, or within 10 s | 104, 130, 141 | 0, 0, never | 0, 0, never | never | 20, 20, 20 | 20, 20, 20 | 20, 20, 20 | 0, 0, 0 |
| Nodes: 99% of dashboards within 200 ms | | 0, 30, never | 0, 20, never | never | 0, never, never | 0, 90, 100 | never | 0, 70, 120 |
| Nodes: 99% of windows within 30 s | | 20, 20, 120 | 0, 0, 0 | 0, 0, 50 | never | 100, 110, 110 | 110, 120, 120 | 100, 100, 100 |
| **Typical, and the slowest 1%** | | | | | | | | |
| All dashboards, ms; in a node's fault from 10 s on | | 15, 664 | 16, 2,054 | 18, marked | 19, 284 | 17, 494 | 29, **319** | 18, 219 |
| Those of the load's untroubled machines | | 13, **103** | 14, **105** | 15, **150** | 14, **163** | 15, **112** | 25, 346 | 17, 173 |
| The largest tenant's | | 35, 262 | 70, 1,112 | marked | 41, 691 | 48, 1,007 | 78, 778 | 33, 524 |
| Writes, ms | | 136, 987 | 145, 17,100 | 148, 37,700 | 142, 614 | 139, 1,180 | 169, 1,027 | 139, 524 |
| Pages about values, s | | 34, 48 | 23, 46 | 30, 108 | 30, 46 | 38, 47 | 26, 47 | 25 |
| **The live machines' time, %** | | | | | | | | |
| Computing | 35 | 25 | 29 | 26 | 29 | 28 | 36 | 27 |
| Sending: the nodes' calls and HTTP | 4 | 4 | 5 | 5 | 1 | 5 | 5 | 5 |
| Interrupts and other programs, the tunnel among them | 11 | 13 | 13 | 13 | 13 | 14 | 14 | 14 |
| Waiting for the disk | 1.5 | 0.6 | 0.7 | 0.7 | 0.6 | 0.7 | 0.6 | 0.8 |
| Withheld by the hosts | 10 | 10 | 10 | 13 | 12 | 10 | 10 | 11 |
| Idle | 39 | 47 | 43 | 43 | 45 | 44 | 35 | 43 |

In health the slowest 1% of all dashboards spent 1,588 of their 1,646 ms before or after the node had them. With the zone dark they spent 262 of 567 waiting for majorities, and a typical one 8.5 of 30, where it had been 25 of 59.

## Why the last were last

We listed every two seconds in which over 25 dashboards took more than 200 ms inside the nodes. **In all 11 of those from health to the end of the burst's recovery, some node lacked over 45% of its machine.** With the zone dark, nearly all had a node that lacked 25% to 55%.
A node that is so starved sheds its leaders and its clients within some seconds. But with a zone dark it is still one of the two replicas that every read of its partitions must hear from.

We see no way round that without trusting clocks. A leader's lease would let a read skip the starved replica. We also thought of having the two that are left agree that no write is acknowledged without both, so that either could answer alone.
But ending that agreement needs both. If one of them died just as the zone came back, a live majority could then not write, unless the agreement ran out by a clock. Neither is built.

## The brief's three failures

- **A burst** of 3 million series left the untroubled machines' p99 as it was. The 58 dashboards of tenants on the bursting tenant's first partition took 38 ms at most.
- **A partition that stood still for 90 s** was one of the largest tenant's, so all its answers were marked, and its senders waited. Other tenants' p99 was 1.46 times that of health. Its backlog took 110 s to clear, during which the benchmark's machine for it was itself full.
- **A frozen node** made that 1.58 times, over the whole phase. The target is 1.5.

## Where the cores go

Serving requests is now 31% of the profile, of which decoding is 8 and the survey of senders 5. Scans are 19%, applying 8%, Go's scheduler 5% and the collector 5%. Heartbeats fell from 27 MB a second to 6.
