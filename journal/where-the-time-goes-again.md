# Does Harborlight hold with a zone dark, now that its first bottlenecks are mended?

Date: 2027-01-10. Kind: record. Status: replaced by [the run with narrow tenants](harborlight-with-narrow-tenants.md).

**The question, written before the machines were borrowed.** [The first run](where-the-time-goes.md) missed its targets with a zone dark, for reasons that 24 nodes on one machine had not shown. Dashboards' checks for gaps now have a budget, whole series page while slow intakes hold everyone,
small panels scan together with their probe, leaders avoid a slow last peer, and plain writes have a lane. Are dashboards now under 200 ms with a zone dark, and what is the next bottleneck?
Those faults showed only on the 24 machines, so it takes them again.

**The answer.** Not yet. With a zone dark, dashboards' p99 fell from 2,554 ms to 413, where the target is 200. Senders stayed within 19 s, and pages about values were on time throughout. Health now meets its targets for latency, and misses those for cores and memory.

## The run

This is **one run** of 0571d6ba, on other machines of the same kind, with the same script, phases and [limits](where-the-time-goes.md#the-limit). Two runs cannot tell a change of code from a change of hosts: in health these withheld 6% of the cores, and the first run's 10%. Four things differed in the benchmark:

- Tenants had the default limits after the fill, and every part had 15,000 connections.
- The killed node led 30 partitions, where the first run's led 5.
- The benchmark's load balancer now ends the writes under way to a node that has failed five checks, as `deploy/haproxy.cfg` now does. **That, and no change in the nodes, is why senders fell less far behind.** It does not end queries, so those that were sent to the dark zone before it was dropped still wait 10 s.
- The bare network was timed under load. A round trip took **2.4 to 6.9 ms** at the median, by node, and 5 to 22 ms at the 90th percentile.

Of 1,433,619 answers none was wrong. All 1,183 true pages came, and no false one. The audit of one metric in each tenant found no point missing or doubled.

## The table

Three figures are the second of the phase from which half, 90% and all of the machines met a goal, and kept it to the phase's end.

| | Fill | Health | One killed | It returns | Zone dark | It returns |
|---|---|---|---|---|---|---|
| Seconds | 142 | 180 | 120 | 190 | 180 | 190 |
| **Cores of the nodes** | 77 | **63** | 66 | 65 | 61 | 72 |
| The limit | 12.9 | **6.4** | 6.4 | 6.4 | 6.4 | 6.4 |
| GiB, the sum of their peaks | 106 | 127 | 123 | 132 | 101, on 16 | 150 |
| **Half, 90%, the last** | | | | | | |
| The load's machines: filled, or within 10 s | 140, 142, 142 | 0, 0, 0 | 10, 10, 10 | 0, 0, 0 | 20, 20, 20 | 0, 0, 0 |
| Nodes: have their series, or have applied their logs | 110, 120, 120 | 0, 0, 0 | 0, 0, 0 | 0, 0, 40 | 0, 0, 0 | 0, 30, 40 |
| 99% of writes within 500 ms | | 0, 130, 170 | 50, 100, 110 | 0, 120, 170 | 120, 160, never | 170, 170, 170 |
| 99% of dashboards within 200 ms | | 0, 0, 170 | 50, 100, 110 | 0, 120, 180 | 150, never, never | 10, 170, 170 |
| 99% of windows within 30 s | | 0, 0, 130 | 110, 110, 110 | 0, 10, 130 | 120, 120, 130 | 110, 110, 110 |
| **Typical, and the slowest 1%** | | | | | | |
| Writes, ms | | 139, 252 | 157, 494 | 145, 319 | 187, 794 | 153, 430 |
| Dashboards, ms; in a fault from 10 s on | | **17, 86** | 37, **228** | 22, 145 | 59, **413** | 29, 183 |
| The largest tenant's part, ms | | 22, 112 | 51, 313 | 27, 150 | 81, 763 | 38, 228 |
| Delay of windows, s | | 17, 18 | 49, 108 | 17, 19 | 53, 199 | 20, 114 |
| Pages about values, s | | 32, 47 | 34, 46 | 35, 52 | 30, 48 | 30, 48 |
| Pages about dead hosts, s | | 75, 137 | 85, 131 | 75, 296 | 124, 263 | 82, 94 |
| Senders behind at most, s | | 3 | 12 | 3 | 19 | 4 |
| **The live machines' time, %** | | | | | | |
| Computing | 37 | 28 | 31 | 30 | 42 | 33 |
| Sending: the nodes' calls and HTTP | 4 | 5 | 5 | 5 | 6 | 5 |
| Interrupts and other programs, the tunnel among them | 13 | 16 | 15 | 16 | 16 | 15 |
| Waiting for the disk | 1.6 | 0.5 | 0.6 | 0.6 | 0.4 | 0.7 |
| Withheld by the hosts | 7 | 6 | 9 | 7 | 5 | 10 |
| Idle | 37 | 45 | 39 | 42 | 31 | 37 |
| **Computing, in cores** | | | | | | |
| Writes | 34.1 | 19.3 | 19.7 | 19.1 | 16.5 | 21.3 |
| Queries, and the reading of rules | | 14.6 | 14.6 | 16.2 | 15.1 | 18.0 |
| Heartbeats, with the survey of senders | 0.3 | 5.0 | 5.3 | 4.9 | 4.6 | 5.1 |
| Checking series for gaps | | 0.1 | 0.8 | 0.1 | 2.8 | 0.6 |
| Snapshots and blocks | 16.8 | 2.1 | 3.9 | 2.8 | 2.1 | 4.4 |
| Replication | 9.4 | 2.7 | 2.7 | 3.0 | 1.7 | 3.4 |

### What dashboards waited for

These are mean milliseconds, along the call that ended last.

| | Client and HTTP | Majorities | Earlier calls | A core for the scan | The scan | The call itself |
|---|---|---|---|---|---|---|
| Health: typical | 5.3 | 2.9 | 1.4 | 0 | 0.4 | 6.6 |
| The slowest 1% | 30 | 25 | 30 | 3 | 5 | 29 |
| One killed: typical | 6.6 | 12.5 | 4.6 | 0.1 | 0.7 | 11.5 |
| Zone dark: typical | 8.2 | **25** | 7.7 | 0.5 | 0.8 | 16 |
| The slowest 1% | 37 | **244** | **154** | **117** | 5 | 54 |

On this network the limit for a typical dashboard is two round trips of about 3.7 ms and its scan, or 8 ms. In health it takes twice that.

### Why the last were last

| Phase | The last | Why |
|---|---|---|
| Health | One node, in the last 30 s | The hosts then withheld 15 cores, where they had withheld 9. The cluster's p99 went from about 65 ms to 135 |
| One killed | A node that led 39 partitions for a share of 22, and one that lacked 1.5 cores | More work, and a slower machine. The hosts withheld up to 21 cores just then, so we cannot say how much of this phase's miss is the fault's |
| Zone dark | Nearly all alike | Waiting for others: each read needs both of the replicas that are left, in each of its partitions |
| Each fault, and the zone's return | All alike, for windows | Waiting: every tenant's windows stood for 100 s, for the retries of senders |

## What is left, and what shows it

1. **With a zone dark the machines wait, so the next change is in how they coordinate.** They are 31% idle, and a typical dashboard waits 25 ms for majorities, against 3 in health. A tenant has 8 partitions or more, so nearly every read meets the slowest of 16 nodes.
   Narrow tenants would make most reads meet two. Not reading from the last majority at all would take leaders' leases, and so a bound on clocks. Neither is built.
2. **The p99 is worst while windows are held.** It was 270 to 825 ms in those 110 s, and 190 to 350 in the minute after. Dashboards check series for gaps then, and for 40 s early passes ran 8,000 to 17,000 times a second. We have not shown that those are the cause.
3. **The nodes take ten times the limit, and these changes took only 4 cores off 67.** The survey of senders fell by 4.4. Writes did not fall, though [the lane](the-lane.md) saves 14% on three nodes. [Its saving lies outside that row](the-cost-of-a-request.md).
   Serving requests is 25% of the profile, scans 18%, applying 11%, system calls 11% and Go's scheduler 6%.
4. **A zone's return holds all windows again,** for 100 s.

## The same changes on one machine

`make check-cost OLD=9bd76629` ran once on ab0b15be, on a slow host. It is a 24th of Harborlight, with both builds side by side.

| | 9bd76629 | ab0b15be |
|---|---|---|
| Cores | 4.75 | 4.07 |
| Of those, HTTP and admission; the survey of senders; rules | 0.53; 0.36; 0.09 | 0.37; 0.13; **0.15** |
| GiB | 5.44 | 5.36 |
| Dashboard p99, ms | 44 | 36 |
| Write p99, ms | 114 | 104 |

These rules are plain thresholds, which kept windows do not help. We have not traced why they cost more.

A sixth of Harborlight ran on a machine of 32 cores that ran nothing else, alternately, three times each, with 16 cores for six nodes:

    tidemark-lab bench --probes --scale 5 --cpus 0-15 --serve-arg=--memory=7GiB --mix host=600,service=295,tenant=100,large=5 \
        --qps 250 --rules 66667 --interval 16800ms --fill 10m --warmup 40s --duration 45s --scenario kill --scenario-duration 20s --recovery 15s

| | 9bd76629 | ab0b15be | Aim |
|---|---|---|---|
| Cores | 10.65, 10.63, 10.12 | 8.69, 8.28, **failed** | 5.8 |
| GiB | 18.6, 18.7, 18.4 | 18.5, 18.4 | 16 |
| Dashboard p99, ms | 51, 52, 46 | 34, 32 | 33 |
| The same with a node killed | 48, 40, 44 | 58, 37 | |
| Write p99, ms | 201, 194, 190 | 179, 175 | 140 |
| Seconds that the cores waited for their host | 130, 45, 12 | 3, 2, **2,837** | |

**The third run of ab0b15be fell minutes behind before its fault, and was stopped at 420 s.** It stored 41% of the load with the node killed, and 59 of its 103 pages had not come by then. No answer was wrong, and no page false.
Its host withheld over six cores on average. That is the likely cause, but one run cannot rule out the code, and [A64](bugs/a64-four-of-six-runs-at-a-sixth.md) has earlier runs like it. The old build's runs waited longer for the host than the two good new ones, which may flatter the gain.

`check-cost` with `--irregular` gave no comparison. It had only 16 cores of the slow host, and both builds fell minutes behind, with pages outstanding, until it was stopped at 220 s. So no gain here has been shown on the irregular fleet.
