# A41: 30,000 tenants do not recover from a minute without the load balancer

Area: Tenants, strangers and overload

Harm: Lost pages

Cause: Overload and stalls

**This bug is open.**

## Known issue

After a minute without the load balancer, 30,000 tenants on four cores, 80% busy or more, had not recovered in 160 s. Senders were still 70 to 205 s behind, alerts fell over five minutes behind, and five of six due pages had not come when the runs were stopped. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: bound what a heartbeat carries, as that page proposes.

## What has been tried

Its cause is that of [T295](t295-no-recovery-after-a-minutes-outage.md), and large heartbeats are now [sent in stages](../heartbeats-in-stages.md). That was first measured with 7,500 tenants on one core, where a part of the overload came back.

## With 30,000 tenants, before and after the fixes

Three runs each of 1a1dfa2e (old) and 24611f7a (new), alternately, each with its own benchmark. Six nodes shared four cores of a virtual machine of 32 that ran nothing else.

    timeout --foreground -s INT -k 25 405 tidemark-lab bench --scale 0.4 --tenants 30000 --rules 400000 --qps 10 --fill 2m --range 2m \
        --interval 14999ms --probes --serve-arg=--memory=4GiB --write-requests 6000 --cpus 12-15 \
        --warmup 30s --duration 30s --scenario balancer-down --recovery 160s

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| **In health,** at 120,000 points a second: cores | 2.82 | 3.01 | 2.98 | 3.74 | 3.19 | 3.33 |
| Memory, GiB | 12.50 | 12.49 | 12.61 | 15.17 | 12.84 | 13.20 |
| Write p99, ms | 136 | 309 | 335 | 2,362 | 358 | 333 |
| Dashboard p99, ms | 55 | 188 | 145 | 1,338 | 245 | 215 |
| Evaluation delay p99, s | 17 | 17 | 18 | 351 | 17 | 18 |
| **In the outage:** cores | 2.87 | 3.09 | 2.74 | 3.85 | 2.71 | 2.96 |
| Memory, GiB | 13.45 | 13.53 | 13.34 | 17.35 | 14.07 | 13.77 |
| Dashboard p99, ms | 97 | 153 | 103 | 535 | 123 | 107 |
| **In the 160 s after it:** cores | 3.99 | 3.99 | 3.99 | 3.99 | 3.98 | 3.99 |
| Memory, GiB | 19.88 | 20.04 | 20.08 | 20.00 | 20.00 | 20.06 |
| Points a second | 70,044 | 85,146 | 106,270 | 158,755 | 148,989 | 157,810 |
| Write p99, s | 78 | 75 | 52 | 22 | 32 | 19 |
| Dashboard p99, s | 7.4 | 7.2 | 5.8 | 6.1 | 5.7 | 5.4 |
| Oldest backlog at the end, s | 221 | 221 | 221 | 70 | 205 | 199 |
| **In both:** writes refused | 119,659 | 103,215 | 79,261 | 13,973 | 31,944 | 16,731 |
| Writes unanswered | 349,975 | 346,270 | 344,796 | 337,537 | 343,647 | 341,959 |
| Oldest window, s | 307 | 330 | 328 | 322 | 320 | 329 |
| **In the whole run:** pages missed, of 6 | 6 | 5 | 6 | 5 | 5 | 5 |
| Delay of the page that came, s | | 25 | | 45 | 156 | 193 |
| The machine's cores waited for its host, s | 406 | 32 | 44 | 288 | 228 | 81 |

**No run recovered:** each had `recovered=0`, with 160 s for writes, dashboards and windows alike. No page was false, and no answer wrong.

- **After the outage the new code stores more than the fleet makes,** and the old code less. Alerts are as late as before.
- **In health it took 12% more processor time and 6% more memory,** by the medians, and every new run took more of both than every old one. Its dashboards were slower too. We took no profile.
- New 1 was overloaded before the outage. The host's waits may explain that, and a part of the cost, but Old 1 waited longer and was healthy. We do not know in which phases they fell.
- `timeout` stopped every run (status 124) while it waited for pages, about four minutes after the balancer's return. So a missed page had not come by then, and may have come later. The final audits did not run.
- The benchmark's 6,000 connections were a limit after the outage in every run: 238,000 to 357,000 writes waited for one.

## Since then

An outside test of f5a61808 found it much milder, in one run at 77% busy: senders had caught up after 75 s, and all six pages came. But evaluations were up to 224 s late, and had not recovered after 240 s. It has not been run with [the later changes](../after-an-outage.md), for lack of cores.
