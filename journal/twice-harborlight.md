# What stops twice Harborlight, and does real traffic now survive a dark zone?

Date: 2027-01-10. Kind: record. Status: current, but its figures [have been replaced](harborlight-once-more.md).

**The questions, written before the machines were borrowed.** [Irregular senders with real rules](harborlight-with-real-traffic.md) overloaded the cluster once a zone was dark, mostly with work about waiting. That work has been cut, and tenants are narrow.
Does it hold now, and with TLS and tokens, which no full-size run has had? And do the same 24 machines carry twice Harborlight in health: 300 million series, 16 million points a second, 800,000 rules and 3,000 queries a second? One machine holds a sixth.

## The first two runs found one bug

Both were of b78e0704, and **both collapsed.**

| | Irregular, real rules, TLS and tokens | Twice Harborlight |
|---|---|---|
| How far it got | Health: 74 cores, 177 GiB, dashboards 23 ms typically and 313 at p99. With the zone dark 59 and 2,223, where the earlier run had 219 and a time-out | The nodes had 300 million series in 152 GiB. Most of the load's machines had filled and begun to send, and never caught up |
| Then | After the zone's return, heads grew until the kernel killed two nodes. 600 of 1,149 pages had not come seven minutes later, when we stopped it | Heads grew until the kernel killed six nodes. No rule or dashboard had run |
| Wrong answers, false pages | None of 713,637; none | |

The load's first machine ran out of memory in both, so the first column lacks the largest tenant's requests. The hosts withheld 10 to 16% of the cores.

The cause was [W1300](bugs/w1300-a-period-for-every-second-of-an-overload.md): once an intake held the partitions' clocks, they began a new head every second. No run on one machine had shown it, since a head's table is small there.

**The question for the next runs, written before the machines were borrowed again.** With that mended, do these two loads hold?

## Irregular senders, real rules, TLS and tokens: it recovers

This is one run of 218a78eb. **The cluster is overloaded while the zone is dark, and has caught up 75 s after its return.** All 1,190 true pages came, the slowest after 467 s, and no false one. No node came near its memory.
The hosts were the worst so far. In health a node lacked over 30% of its machine in 17% of all two-second spans, and a bare round trip took 7 ms typically and 119 at p99.

**The benchmark called 51 of its 811,196 answers wrong.** Those that it listed were all audits of recorded series, at times under 140 s old, made while all tenants were held. It takes a rule's newest window, of which an early pass may have recorded only some series.
We asked again for the 24 that it listed, three minutes later. Each series then had the right value for that window, and the value that the audit had seen was the one from 30 to 90 s before. So those records were late, and not wrong. We did not see the other 27. The audit should keep behind the watermark, and does not yet.

| | Fill | Health | Zone dark | It returns |
|---|---|---|---|---|
| Seconds | 204 | 150 | 150 | 150 |
| **Cores of the nodes**; the limit in health is 5.4 | 76 | **75** | 72 | 84 |
| GiB | 147 | 184 | 144, on 16 | 211 |
| Half, 90% and all of the load's machines: filled, or within 10 s | 174, 181, 204 | 60, 60, 60 | never | 20, 130, 130 |
| Writes, typical and slowest 1%, ms | | 157, 614 | 447, 12,700 | 163, 3,240 |
| **Dashboards**, ms; in the fault from 10 s on | | 26, **295** | 70, **2,359** | 29, 794 |
| The largest tenant's | | 57, 503 | 211, 9,624 | 71, 2,657 |
| Delay of windows, s | | **48, 390** | 207, 398 | 90, 302 |
| Senders behind at most, s | | 19 | 116 | 130 |
| Computing, % of the live machines | 35 | 33 | 49 | 38 |
| Sending: the nodes' calls and HTTP | 6 | 6 | 7 | 7 |
| Interrupts and other programs, the tunnel among them | 11 | 11 | 11 | 12 |
| Waiting for the disk | 1.4 | 0.7 | 0.4 | 0.7 |
| Withheld by the hosts | 13 | 15 | 12 | 11 |
| Idle | 35 | 34 | 20 | 32 |
| Cores for writes; for queries | 31 | 20; 17 | 18; 15 | 22; 20 |
| Checks for late series, and early passes | | 6.1 | **12.3** | 8.1 |
| Ticks; outlooks for rules | | 0.4; 0.4 | 0.7; 0.6 | 0.6; 0.7 |

Ticks and outlooks took 5.7 cores with the zone dark [before](harborlight-with-real-traffic.md), and now take 1.3. The last in the fault were the largest tenant's senders and panels, whose slowest 1% waited over a second for a core.

**What stands in the way**

1. **One node's hiccup still holds every tenant's windows for 100 s.** That happened three times with no fault: once before the zone went dark, and twice after its return. Each time a node logged that TLS handshakes waited for processor time, so that it might have missed senders.
   For minutes at a time hardly any window was evaluated, and early passes sent the pages about values. That is [X6](bugs/x6-handshake-flood-holds-all.md), met here with no attacker.
2. **Those early passes and the panels' checks take 17% of the nodes' time with a zone dark,** where all work about waiting should have 10%. The scans of early passes keep to their 6% of the machine. But that is 9% of what a node really gets here, and the passes' own work comes on top.
3. **Sixteen of these machines are too few for this load.** It needs about 70 cores, and they give about 90 once the tunnel and the hosts have had theirs.

**Two more questions for the same machines.** What does the regular fleet now do with a zone dark? And twice the load?

## The regular fleet: still 374 ms with a zone dark

This is one run of 218a78eb. None of 809,961 answers was wrong, all 1,183 true pages came and no false one, and the audit found every point.
A node lacked over 30% of its machine in 5% of the two-second spans of health, and 7% of those of the fault. A bare round trip then took 7 ms typically, and 67 at p99.

| | Fill | Health | Zone dark | It returns |
|---|---|---|---|---|
| Seconds | 151 | 150 | 180 | 120 |
| **Cores of the nodes**; the limit is 6.4, and 12 in the fill | 70 | **58** | 52 | 63 |
| GiB | 106 | **103** | 101, on 16 | 133 |
| Half, 90% and all of the load's machines: filled, or within 10 s | 128, 149, 151 | 0, 0, 90 | 30, 150, 150 | 0, 60, 70 |
| The same of the nodes, for 99% of dashboards within 200 ms | | 0, 110, 120 | never | 0, 10, 100 |
| Writes, typical and slowest 1%, ms | | 126, 346 | 160, 1,156 | 128, 447 |
| **Dashboards**, ms; in the fault from 10 s on | | 19, **215** | 33, **374** | 19, 169 |
| Those of the load's machines that were not starved themselves | | 19, 116 | 29, 389 | 19, 157 |
| The largest tenant's | | 29, 153 | 80, 691 | 33, 215 |
| Delay of windows, s | | 18, 36 | 54, 320 | 60, 157 |
| Pages about values; about dead hosts, s | | 30, 82; 75, 327 | 36, 49; 114, 296 | 35, 48; 88, 124 |
| Senders behind at most, s | | 18 | 19 | 15 |
| Computing, % of the live machines | 33 | 26 | 36 | 28 |
| Sending: the nodes' calls and HTTP | 4 | 5 | 6 | 5 |
| Interrupts and other programs, the tunnel among them | 11 | 14 | 14 | 14 |
| Waiting for the disk | 1.6 | 0.7 | 0.5 | 0.7 |
| Withheld by the hosts | 14 | 11 | 10 | 11 |
| Idle | 37 | 44 | 34 | 42 |

In health the slowest 1% spent 395 of their 440 ms outside the node. With the zone dark they spent 226 of 570 waiting for majorities, and the last nodes were those whose hosts withheld 1.2 to 1.9 cores.
So [the finding of the run before](harborlight-with-narrow-tenants.md#why-the-last-were-last) stands: the typical dashboard takes half as long as with wide tenants, and the tail is set by a starved replica that no read can do without.

## Twice the load: not measured

The second try, on 218a78eb, never reached its rules or dashboards. To save time we had every machine fill with 96 requests at once, where eleven usually have 24. Three of the twelve gave up after repeated 503s, and the others waited for them.
What it does show is writes alone, for 40 s: **288 million series and 11.5 million points a second on 62 cores and about 135 GiB.** No node passed 9 GiB. Eight machines' senders stayed within 3 s.
The ninth had the largest tenant, with 60 million series, and fell behind by a second every second. We have not shown whether that was the machine or the cluster. The benchmark cannot yet split a tenant between machines.
