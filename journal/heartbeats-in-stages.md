# How can thousands of tenants be held without feeding the overload?

Date: 2027-01-09. Status: replaced by [bounded heartbeats](bounded-heartbeats.md).

Area: Tenants, strangers and overload

[Bounded heartbeats](bounded-heartbeats.md) have replaced the stages, which 9bd76629 has.

**Problem.** After a minute's outage, a nearly full cluster never caught up: [T295](bugs/t295-no-recovery-after-a-minutes-outage.md). With 11,000 tenants, one intake sent 108 MB of heartbeats in 77 s.
Making, sending and applying them took about half of each node, and taking writes 3 to 8%. What is not yet committed is sent again each second, so the intakes were soon taken for lost. They then refused every write, which made more holds.

All runs have three nodes on one core, on a machine whose other cores were busy and whose speed drifted. **They are single runs.**

    tidemark-lab bench --scale 0.095 --nodes 3 --partitions 64 --tenants 7500 --rules 75000 --qps 5 --fill 2m --range 2m --interval 14999ms \
        --probes --serve-arg=--memory=3GiB --write-requests 3000 --cpus 3 --duration 30s --scenario balancer-down --recovery 270s

## The idea

A partition's clock is its oldest heartbeat. So an intake that gives no new time holds every tenant, at no cost, and meanwhile its holds merge.

| Option | Result |
|---|---|
| Ask for rough time instead of holds | Not built. Rough time holds for three horizons at most, so a longer overload would page for late data. |
| Repeat a large heartbeat for up to 8 s | With 11,000 tenants, heartbeats still took half of a node. A trial, not committed. |
| Repeat it for ten times as long as it took to commit, up to a minute | With 9,000, writes flowed during the rest: 14 and 19 failures in 15 s. But the next heartbeat had 17,000 holds, the intakes were lost within 7 s, and failures rose to 15,000. Likewise. |
| **Send it to a few partitions each second** | With 9,000, an intake went unheard after 30 s, since stages that were slow to commit piled up. |
| **The same, and a stage waits up to 2 s for the ones before it** | Kept. With 9,000, which the core could by then hardly carry in health, the first loss came after a minute, and it had not caught up after two. |

With 7,500 tenants, the same code with and without the stages, a few minutes apart:

| | The senders caught up after | Failed writes until then |
|---|---|---|
| Without | Not in 270 s | About 150,000 |
| With | 75 s | 1,055 |

The second fell behind again two minutes later, so T295 stays open.

## How it works

An intake that is short of processor time and has 1,000 holds or more freezes that heartbeat, and gives it to the partitions in up to 45 stages of about 400 holds (`heartbeat/stages.go`).
Its messages name the other partitions as *deferred*. Their leaders count no miss for it. If it was lost or has a new epoch, they record that at the time that they already have, so it may take writes again before their turn.
Nothing changes in what a log entry means. Leaders of the last release would take a deferring intake for lost, so it needs cluster version 10.

## Is it safe?

We forced the stages on in the simulation of alerts, for half of the time, with 10 to 39 stages, and with its limits on delay switched off. All 120 seeds of mixed faults kept the checks for early watermarks, false pages and lost points.

A first try, in which the stages began before any group had evaluated a window, failed 3 of 40 seeds. In one, the oracle took an early pass's look at a recorded series for a window.
In two it disputed an early page or its end. Both fit the points in the trace, and by reading the oracle needs the recording group's first window, which had not been evaluated.

## What it costs

While it lasts, **every** tenant's watermark may lag by twice the time of the stages: 8 s at 1,000 holds, 94 s from 18,000, and up to three times that while commits are slow. That also delays the pages of tenants whose data is on time.
