# What does a flood get, and what do dashboards keep?

Date: 2027-01-10. Status: current.

Area: Tenants, strangers and overload

**Problem.** After [the bounds on six loops](overloads-that-end.md), a flood by 50 tenants got more of the fleet's writes refused than on 9bd76629, seemed to store 5 to 13% less, and left dashboards at their timeout.
With two slow machines their p99 was 0.9 to 4.8 s.

## The regression

Six nodes of one core had half of that page's load, and a flood of 1.25 million points a second for 75 s. Four such clusters ran side by side on 32 cores, three times.

    tidemark-lab bench --scale 0.9 --tenants 15000 --rules 200000 --qps 60 --nodes 6 --zones 3 --partitions 256 --probes --fill 2m --range 2m \
        --interval 14999ms --mix host=600,service=295,tenant=100 --serve-arg=--memory=4GiB --write-requests 12000 --cpus 0/1/2/3/4/5 \
        --warmup 25s --duration 15s --incidents 0 --scenario ingest=1250000 --scenario-duration 75s

In the first run the host withheld so much that the flood had barely begun when it was stopped. In the second the cores waited 640 s for the host, and in the third 1 s.

| Third run, and the second in brackets | 9bd76629 | 375ddd35 | The same without early refusals |
|---|---|---|---|
| Million points stored a second | 1.27 (0.65) | 1.23 (0.54) | 1.26 (0.56) |
| The fleet's writes refused | 0 (2,617) | 3,713 (27,417) | 0 (37,423) |

So on a quiet host the refusals were the standing queue's, and it cost 3% at most. In the one run on a busy host the loss was larger, and was not that queue's. We did not trace that part further.

## Three causes

We sampled every node's queues and delay every 5 s, and took profiles.

1. **The window of surges had no memory.** It was 4 MiB a core at a delay of 100 ms, and the whole room of 240 MiB at 8 ms. Writes cost little until the next flush, so each quiet moment let in a second of work. The median node's delay was 40 to 180 ms, and the worst 670.
   Those bytes then counted against the fleet's own window, whose writes queued, and were turned away because the *flood's* had waited in vain.
2. **A newcomer's first request counted as usual.** Fifty of 4.5 MB filled the room at once.
3. **Dashboards were guaranteed a number under way, and not a rate.** A small query mostly waits. At a delay of 100 ms a node passed about two a second, and the others queued for 5 s to save a few hundredths of a core.

## What we built

| Option | Verdict |
|---|---|
| A small fixed window for surges | On paper: the right size depends on round trips and disks, so idle processors would stay idle |
| The same window, by a slower average of the delay | On paper: it is still wide open when a flood begins |
| A window that grows and shrinks gradually towards a delay of 12 ms | Built, and lost: 0.90 and 0.98 million points a second, with a dashboard p99 of 1.2 to 1.7 s |
| **The same towards 24 ms** | Kept: 1.04 and 1.14 million, with 1.3 to 2.0 s |
| More places for dashboards as the delay grows | On paper: it guesses how often a query waits |
| **40 starts a second for each core** | Kept |

A surging tenant now keeps its usual rate and a quarter more. Without that, a large tenant that had merely fallen behind got only the surges' guarantee for 20 s at a time.
Our first rule for newcomers went by a usual rate of 0. A saturated node learns none, so four floods of eight passed for newcomers for good and shut out the others. `TestASurgeIsStillOneAfterHalfAnHour` found that.

The two rows with figures are from the second and third runs of the first version, which had no tiers and still got 552 to 4,471 of the fleet's writes refused. In the third run the flood left dashboards a p99 of 3.0 to 6.2 s on 9bd76629, and 6 to 10 s on 375ddd35.
We have no figure for each change alone on real processes. `excess_test.go` has their tests.

## Results

The same clusters, three runs each on a machine that ran nothing else. They were 52 to 67% busy in health, and not the 75% that we meant. No answer was wrong, no page false, and every refusal could be retried.

**A flood of 1.6 million points a second for five minutes,** with both builds side by side. The first run of each was stopped before its audit, and no page was cued.

| | 9bd76629 | 6923b126 |
|---|---|---|
| Million points stored a second | 1.30, 1.40, 1.38 | **1.12, 1.24, 1.20** |
| Worst half minute, of the best | 54%, 68%, 60% | **43%, 66%, 64%** |
| The same without the first, which makes the series | 70%, 68%, 61% | 70%, 66%, 64% |
| The fleet's writes refused | 1,029, 93,108, 3,175 | 0, 32, 0 |
| The fleet's backlog at most, s | 35, 113, 37 | 5, 16, 11 |
| Dashboard p99 by half minute, s | 10, the timeout, after the first | 1.6 to 2.5 |
| p99 of the flood's requests, stored or refused, s | 6.6 to 6.7 | 4.2 to 4.3 |

**So the fleet is spared, and 11 to 14% less is stored in all.** Dashboards are now answered, and about 7% of the cores stay idle. We chose that: the flood can be sent again.

**The aim of 90% in every half minute is missed.** The cores used stay level while the points stored fall, so a point gets dearer. The flood's relays send out of order, and such points are read back, which copies a series' whole head.
That took 9% of a node 10 s into one flood, and 14% after 40 s. We have no later profile. It is the copy that [A45](bugs/a45-some-memory-is-in-no-budget.md) names: copying only the segments that overlap a request would bound both.
We did not time refusals apart from stored requests. Those in a flood's first moment, of tenants at their usual rates and of an overbooked node can still take 4 s. And a flood still holds every tenant's alerts (V102).

| Trouble | Result | Aim |
|---|---|---|
| **Two of twelve nodes at half speed,** with 30,000 tenants and 400,000 rules, on 0571d6ba | Dashboard p99 439, 249, 325 ms, against 311, 276, 287 in health. Writes 621, 320, 537, against 354, 363, 369. No window was over 19 s late | Met, at 63 to 67% busy |
| **A minute without the load balancer,** on 6923b126 | Senders had caught up within a minute, with 0 to 1,375 writes refused. Windows were as before after 135 to 155 s. All 202 pages came | Met for senders. Windows took over a minute more, since holds last a retry horizon |
| **All clients stop** 55 s into a flood, on 0571d6ba | Every log was applied within 10 s. The nodes went on using 2.4 to 4.1 cores, mostly 2.8, against 3.1 to 3.3 in health | **Missed:** three quarters |
| **A zone is killed** for two minutes, on 0571d6ba | Dashboard p99 762, 669, 440 ms, and 808, 420, 408 after its return, against 189, 93, 99. No write was refused, and senders stayed within 2 s. Windows were as before after 96 to 98 s | **Missed** for dashboards |

Clients were stopped by freezing the benchmark for 70 s, which also froze the load balancer and the receiver of pages. One earlier run, on fae64c90, fell to 1.4 cores until early passes began after 45 s. We did not profile the difference.
Of six runs with a zone, on the two commits, we stopped five before their end, and in three of those 6 of the 202 pages had not come yet. We do not know whether they would have.

## What is left

| Bug | State |
|---|---|
| A41, T295 | With 2,500 tenants a core, three runs of three recovered from a minute without the load balancer. The bugs' own loads, of 7,500 and 11,000 a core on fuller cores, were not run again |
| A42 | A flood no longer stops the storing. A cluster that is too small for its usual load was not run |
| A45 | Not fixed. See above for reading back |
| T760 | Not fixed. It needs the balancer to move replicas off a node before that has caught up |
| A55 | A flood's first requests no longer pass for usual. The rest was not worked on |
| C5 | Not fixed. Some answers were marked during one flood on a busy machine |
| C53 | Not fixed: see the zone's return above, and [at full size](a-zone-at-full-load.md) |
| A64, C6 | Not worked on |
