# Does Harborlight hold through a dark zone on the final design, and does twice the load?

Date: 2027-01-10. Kind: record. Status: current.

**The answer.** Both fleets now keep every promise through the loss of a zone, and their senders keep up. Dashboards miss their targets: [145 ms in health and 219 with a zone dark](#half-an-hour-through-every-fault), against 100 and 200, and [150 and 405](#the-irregular-fleet-with-less-to-do) with the irregular fleet. [Twice the load](#twice-harborlight-does-not-hold) is stored, but not served.

**The questions, written before the machines were borrowed.** [The last runs](twice-harborlight.md) left two.

1. The irregular fleet with real rules, TLS and tokens takes 17 cores and 80 GiB more than the regular one, and overloads 16 nodes. Which functions take them? We did not keep those runs' profiles, and a small local run has neither the large tenants nor a network.
2. Do the 24 machines carry twice Harborlight in health? The benchmark could not send a tenant of 60 million series from one machine, so `--max-hosts` now keeps the largest at Harborlight's 30 million, and gives the rest to the others.

## The irregular fleet, for its profiles

This is one short run of efd4cba6, whose nodes are those of [the last runs](twice-harborlight.md). We stopped it 45 s after the zone's return, with 801 of 1,190 pages outstanding and no audit, so it says nothing about lost pages or points. None of 480,385 answers was wrong, and no page false.

| | Health, 90 s | Zone dark, 120 s |
|---|---|---|
| Cores of the nodes; withheld by their hosts | 84; 33 of 192 | 71; 15 of 128 |
| Million points stored a second | 8.02 | **7.01** |
| Dashboards, typical and slowest 1%, ms | 32, 430 | 74, **6,476** from 10 s on |
| Cores for writes; queries; early passes and checks; heartbeats and the survey | 20; 16; **14.6**; 5.3 | 17; 13; **11.6**; 4.7 |

All tenants were held for the whole healthy phase: nodes had reported slow handshakes eight times by then. So a sixth of the cores went to early passes with no fault. [That is mended](slow-handshakes.md).

**A slow node could shed no leader while a zone was dark.** Node 17 got 36% of its processors for a minute and a half, knew it, and led 35 or 36 partitions all that time, where the mean was 32.
Replicas sit in sets, so it had one peer left. A node takes over at most half its share again, and that peer had spent this room on its half of the dark node's partitions.
A share now includes what a node inherits from the nodes that it does not hear. In `TestASlowNodeShedsToItsOnlyPeerWhileAZoneIsLost` the slow node goes from 36 groups to 18, and stayed at 36 before.

In health, node 12 led 42 partitions for a minute at a third of its speed. It had taken them from its set's other nodes, which were slow first. We take it that none of them could have taken any back. That is the price of sets, and is as it was.

## Twice Harborlight does not hold

This is one run of the same code, with the regular fleet, five minutes of history at the start, and no tenant over 30 million series.

**Writes alone hold: 300 million series and 16 million points a second, on 70 to 75 cores and 153 GiB.** One of the load's twelve machines lost up to 40% of its cores to its host, fell a minute behind and gave up. We wrote its marks for the others' meetings by hand, and the run went on with eleven.
So what follows is 92% of twice the load: 14.8 million points a second, about 730,000 rules and 2,750 queries a second.

| | Fill | Writes alone | With rules and dashboards, 180 s |
|---|---|---|---|
| Cores; the limit is about 12 with everything | 76 | 70 to 75 | **102 to 113** |
| Withheld by the hosts, of 192 | 26 | 19 to 39 | 24 to 33 |
| GiB | 179 | 153 | 197 to 211 |
| Half, 90% and all of the load's machines: filled, or within 10 s | 236, 260, 296 | | never |
| Writes: typical, by stretches of 10 s, ms | | 160 to 200 | 330 to 970 |
| Dashboards: typical, ms; the slowest 1% | | | 94 to 148; **timed out** |
| Senders behind at most, s | | 6, without the starved machine | 104 |

None of 485,248 answers was wrong. All 1,281 true pages came, the slowest after 233 s, and no false one. 27,200 audits found every point. 4.4% of the dashboards failed, timed out or were marked.
The nodes stored what was offered, but intakes that were behind held all tenants, and hardly a window was evaluated until the last 20 s. So even those cores leave out most of the rules' cost.

The slowest 1% of answered dashboards waited 4.0 s for a core for their scan, and 1.9 s for admission. These machines give about 135 cores once the tunnel and the hosts have had theirs, and unevenly, so the slowest were full while others idled.

**The fill has a limit of its own.** A leader lets 16,384 series be in creation at once, so that readers of its logs do not wait. Where commits are slow, that is few a second. One leader at half speed had 312 batches waiting, and the fill's senders, with 48 requests each, all came to wait for it while most machines were half idle. One sent 0.5 million points a second for a minute, and others 4.
A first try with 24 requests each could not keep up with the present, and we stopped it.

## The irregular fleet, with less to do

**The question, written before the machines were borrowed again.** Slow handshakes no longer hold all tenants, early passes give way on a full node, a slow node can shed with a zone dark, and decoding and scans are cheaper. Do 16 nodes now carry the irregular fleet with real rules, TLS and tokens? None of those four has been seen on a node that its host starves.

**They do.** This is one run of 37e86f13. Senders stayed within 29 s, where they had fallen 116 and 121 s behind. **Dashboards with a zone dark still miss their target, at 405 ms.**
None of 856,418 answers was wrong, and that includes the audits of recorded series, which now keep behind their groups. A second reader then found that this audit let a group pass that had stopped altogether. That is mended, but was so in this run. All 1,190 true pages came and no false one, and the audit found every point.

| | Health | Zone dark | It returns |
|---|---|---|---|
| Seconds | 150 | 180 | 150 |
| **Cores of the nodes**; the limit is 5.4 | **56.5** | 51 | 65 |
| GiB | 150 | 129, on 16 | 185 |
| Half, 90% and all of the load's machines: within 10 s | 0, 0, 0 | 50, 140, 170 | 0, 0, 0 |
| The same of the nodes, for 99% of dashboards within 200 ms | 0, 20, never | 160, never, never | 20, 120, 140 |
| Writes, typical and slowest 1%, ms | 134, 465 | 180, 1,935 | 142, 484 |
| **Dashboards**, ms; in the fault from 10 s on | 15, **150** | 29, **405** | 18, 176 |
| Delay of windows, s | 18, 60 | 58, 290 | 42, 124 |
| Pages about values: typical and worst, s | 36, 145 | 35, 243 | 36, 94 |
| Pages about dead hosts | 75, 314 | 110, 284 | 75, 148 |
| Computing, % of the live machines | 25 | 35 | 29 |
| Sending: the nodes' calls and HTTP | 5 | 6 | 6 |
| Interrupts and other programs, the tunnel among them | 12 | 12 | 11 |
| Waiting for the disk | 0.6 | 0.4 | 0.7 |
| Withheld by the hosts | 13 | 13 | 15 |
| Idle | 45 | 35 | 39 |
| Cores for writes; for queries | 14.6; 13.8 | 13.0; 12.3 | 15.8; 15.4 |
| Checks for late series, and early passes | **0.3** | **3.8** | 3.2 |

**Don't credit the code with all of it.** These were other machines, and four changes came at once. Cores fell by a third from the profiled run. Half of that is early passes that no longer run in health, which the log bears out: no node reported slow handshakes, where they had 28 times.
Writes took 28% less, where [the changes' own timings](a-target-is-read-once.md) would give about 6% of all cores. The hosts withheld about as much in the fault, but a core that is shared with a busy neighbour does less, and we cannot see that.

With the zone dark the slowest 1% of dashboards waited 227 of their 630 ms for majorities. The last nodes were those that led the most. Early passes, checks, ticks and outlooks took 9% of the nodes' cores, and 15% with heartbeats and the survey.

Two things are as they were. All windows stand for 100 s when the zone goes, and again when it returns, since its intakes may have missed senders. And in health 287 leaders were shed and 247 returned within 140 s, as the hosts' share wavered. We have not measured whether that helps the tail or makes it.

## Half an hour, through every fault

**The question, written before the run.** No run has lasted half an hour, had a full hour of history, or played the brief's three failures since tenants became narrow. Does the regular fleet's whole table hold on the final design?

This is one run of b725ecfe, built with the fault endpoint, on the machines of the run before. History grew from 35 minutes to over an hour. Three minutes of recovery followed each fault.
**Of 2,844,608 answers none was wrong. All 1,183 true pages came and no false one, and the audit of one metric in each tenant found every point.**

| | Fill | Health | Burst | Stalled partition | Frozen node | One killed | Zone dark | It returns |
|---|---|---|---|---|---|---|---|---|
| Seconds | 259 | 370 | 60 | 90 | 30 | 120 | 180 | 190 |
| **Cores of the nodes**; the limit is 6.4, and 19 in the fill | 67 | **50** | 52 | 51 | 51 | 48 | 42 | 53 |
| GiB | 121 | **121** | 120 | 123 | 118 | 124 | 108, on 16 | 144 |
| **Half, 90%, the last** | | | | | | | | |
| The load's machines: filled, or within 10 s | 192, 232, 259 | 0, 0, 320 | 0, 0, 0 | never | 20, 20, 20 | 10, 10, 10 | 20, 20, 20 | 0, 0, 0 |
| Nodes: 99% of dashboards within 200 ms | | 0, 340, 350 | 0, 20, never | never | 0, 0, 0 | 0, 20, 100 | 170, never, never | 0, 110, 160 |
| Nodes: 99% of windows within 30 s | | 0, 350, 350 | 0, 0, 40 | 0, 0, 0 | never | 110, 110, 110 | 110, 110, 110 | 100, 100, 110 |
| **Typical, and the slowest 1%** | | | | | | | | |
| Dashboards, ms; in a node's fault from 10 s on | | 17, **145** | 15, 131 | 14, marked | 17, 121 | 16, **180** | 25, **219** | 17, 150 |
| The largest tenant's, over the whole phase | | 29, 176 | 27, 191 | marked | 36, 191 | 30, 191 | 59, 374 | 31, 195 |
| Writes, ms | | 128, 313 | 126, 319 | 128, 20,400 | 128, 278 | 126, 353 | 145, 664 | 126, 313 |
| Delay of windows, s | | 17, 18 | 17, 19 | 17, 211 | 98, 139 | 49, 108 | 47, 199 | 18, 110 |
| Pages about values: typical and worst, s | | 35, 48 | 33, 45 | 32, 61 | 25, 42 | 32, 45 | 29, 46 | 33, 45 |
| Pages about dead hosts | | 74, 94 | 74, 92 | 77, 151 | | 85, 98 | 224, 258 | 74, 92 |
| Senders behind at most, s | | 20 | 3 | 92 | 18 | 12 | 19 | 5 |
| **The live machines' time, %** | | | | | | | | |
| Computing | 32 | 22 | 22 | 22 | 27 | 22 | 28 | 23 |
| Sending: the nodes' calls and HTTP | 4 | 4 | 5 | 5 | 1 | 5 | 5 | 5 |
| Interrupts and other programs, the tunnel among them | 12 | 13 | 13 | 14 | 14 | 14 | 14 | 13 |
| Waiting for the disk | 1.5 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 | 0.5 | 0.8 |
| Withheld by the hosts | 13 | 15 | 14 | 12 | 12 | 13 | 13 | 15 |
| Idle | 39 | 45 | 45 | 48 | 46 | 46 | 40 | 44 |

| The target | |
|---|---|
| Health: dashboards under 100 ms | **Missed:** 145 |
| The largest tenant's under 200, writes under 500, windows within 30 s, 55 cores | Met |
| 110 GiB | **Missed:** 121. The runs with a third as much history had 96 and 103 |
| One killed: under 200 ms throughout, and windows as before within 2 minutes | Windows took 110 s. The phase had 176 ms, but **three of its twelve stretches of 10 s had 207 to 405** |
| A zone dark: under 200 ms from 10 s on | **Missed:** 219, and from 110 to 430 by stretches |
| Senders under 30 s behind, and all as before within 3 minutes of its return | Met: 19 s, and windows after 100 to 110 s |
| The brief's three failures: neighbours within 1.5 times health | Met: 0.9 times in the burst, and 0.8 with the frozen node. With the stalled partition it was 97 ms, on the ten load machines that were no limit themselves |

The stalled partition was one of the largest tenant's, so its answers were marked and its senders waited. They had caught up a minute after its end.

## What stands in the way

**In health, the tail is mostly not in the nodes.** The slowest 1% of dashboards spent 409 of their 525 ms before or after a node had them, since the load's machines are starved at times too. One of the twelve had a p99 of 1,724 ms. But the best had 105, so we would miss 100 without it as well.
A typical dashboard spends 1.2 of its 17 ms scanning and evaluating. The rest is three round trips on a network whose packets need a core of a machine that its host has put aside.

**With a zone dark, the slowest 1% waited 156 of their 321 ms for majorities,** with the machines 40% idle. So [that finding](harborlight-with-narrow-tenants.md#why-the-last-were-last) stands: each read needs both replicas that are left, and only a lease would spare it the starved one.
The figure was 374 ms a run earlier. Slow nodes can now shed leaders in that state, but the hosts differ too, and we have no run that separates the two.

**The nodes use 7.8 times the limit.** Writes take 12.5 cores, queries 11.6, calls between nodes and HTTP 8.1, replication 3.5, storage 3.1, heartbeats and the survey 2.7, and the collector 2.3. No one of them would bring it within twice the limit.

One node led 54 of its 71 partitions for some minutes in health, while its peers were slow. That is within the bound only if it is the preferred leader of 36, which we did not check.

## The cost of the final code

`make check-cost OLD=9bd76629` ran once on b0bbfe90, with the machine to itself.

| A 24th of Harborlight | 9bd76629 | Now |
|---|---|---|
| Cores | 3.07 | 2.23 |
| Of those, the survey; applying; scans | 0.29; 0.30; 0.37 | 0.04; 0.13; 0.13 |
| Rules; snapshots and sealing; the collector | 0.09; 0.04; 0.13 | **0.12; 0.08; 0.19** |
| GiB | 5.5 | 4.2 |
| Dashboard p99; write p99, ms | 17; 86 | 17; 76 |

The ratio of cores is 0.73, and was 0.72 [before today's tuning](the-cost-after-narrow-tenants.md). So on the regular fleet at this size that tuning does not show.
An earlier run, of 8741c36c, shared its cores with other work, and both builds' latencies were seconds. Its cores had the same ratio, but the new build then took 8.9 GiB against 6.2. A node that finds its processors busy lets more garbage gather, which may be why.
