# Ten minutes of overload, and a simpler queue

Date: 2027-01-01. Status: current, but the windows of writes have been replaced by [one admission controller](admission.md).

**Problem.** Offered three times what it could take, a cluster stored 53 to 81% as much in its worst half-minute as in its best, and we had [never run ten minutes](backlogs-and-overload.md#why-an-overload-of-small-requests-sank).
Meanwhile `scheduler.Queue` had become [two queues in one type](taking-stock.md#what-to-simplify-most-useful-first).

**Every figure is one run**, of three nodes that share two cores, or one where it says so, on a machine whose other cores were crowded. The fleet is a tenth of the stand-in, and 50 more tenants bring the overload.
The WAL's limit was cut to 384 MiB to save disk, so snapshots come more often than they would, except in the first table. A fixed piece of work, timed beside the nodes, took from 2.2 to 3.7 ms as the machine's other load came and went,
and usually longer on one pair of cores than on the other. So differences of a fifth between two runs mean little.

## Where the cores went

| Of one node, two and a half minutes into an overload | Small requests | Large requests |
|---|---|---|
| Holds of the watermark: proposing and applying them | **27%** | 6%, to apply |
| HTTP and the intake, refusals included | 24% | 17% |
| Applying points | 13% | 20% |
| Snapshots | under 2% | **27%** |
| The collector | 9% | 5% |

We had expected refusals, and work for writes that then time out. But only one small request in five was refused, and hardly any failed once admitted.

The holds were those of backlogs. In an overload every sender falls behind, and each intake reported that every second, by tenant, age and sender, to all of the tenant's partitions. A refusal's hold covers these only if it lasts as long,
and after a slow answer they last a whole horizon, so it seldom did. This cost does not depend on what is stored, so it also deepened every dip.

**Now a throttled tenant has one hold** (d09bf02). If a surging tenant's write has waited over a second, what it would have held goes into the tenant's hold for refusals, which is stricter, and is sent once in 1.5 s.
Side by side, small requests stored 256,000 points a second with that and 187,000 without, though on the faster cores, and the holds were under 2% of the node. A test has log entries of 77 bytes where they had 3,067.

The price is paid by that tenant. Its senders are not told apart, and it is held for up to 45 s after its last late write, where a sender's next request could have ended the hold after 10. A failover does not throttle a tenant at its usual rate.
We rejected keeping such holds back at the intake, since they would be lost with it, and rounding them, which changes what a sender with a slow clock holds.

## What the scheduler lost, and what it kept

A `Queue` no longer knows of writes. It is given two functions, for its order and its number of places, and an optional pacing. `dispatch.go` went from 380 lines to 266. Newest-first and pacing each have a file, and so the package is hardly shorter.
*Pressed*, *favoured* and *resuming* are gone, and [one page](../docs/sharing.md) has the rules.

| Mechanism | | Why |
|---|---|---|
| First place for writes that had waited a second, for 40 s after a start, unless just refused | Removed | One order serves at all times: by arrival, and half a second later for each tenfold of usage. A backlog is then served about in order, and a lasting overload still refuses the heaviest. The old tests of both pass. |
| Waiting 5 s, and 3 s for 10 s after a refusal | Removed | A write always waits 4 s. Only queries still have a state of being backed up. |
| Three windows of writes, one with its own count of bytes | Now one, and a quarter of it for surges | |
| A narrower window for surges | Kept | At a fixed 8 and 32 MiB for each core, the same was stored. But the fleet's writes took 950 and 2,650 ms at p99 in small requests, and one host's panel 290 and 740. |
| A window that follows what is finished | Kept, by a model only | With a fixed 16 MiB, the tests of a node that returns to a slow cluster lost a third and more of its writes, and 32 MiB is the slow case above. We did not run that on a cluster. |
| Booking retries | Kept | On one core, starting 2 million series at twice its capacity, the cluster settled at 75,000 points a second with it. Without, on a core that was a tenth slower, it collapsed to 11,000 or less. |
| Pacing, newest-first, the bounds on starting queries and rules, delayed refusals | Kept | They have their [earlier measurements](scheduler.md), and were not measured again. |

So there is one feedback loop fewer in the scheduler, not several. The fixed windows differed by one line, and were not committed.

Requests to pagers and deletions now wait in a `Queue`, and `rest.Limiter` is gone. The portions of memory are one table in `budget`, and "no more than it leaves free" is one function, `budget.Share`.
We did not make the portions add up to `--memory`. Those for work shrink with what is free. The others bound what tenants keep, so lowering them would refuse rules and alerts that fit today.

## Two ways in which a surge passed for usual traffic

Both gave it the wide window and the first place, which are meant to protect the others. The old code had the same rules, and short runs hide them.

1. **Waiting made it look quiet.** A tenant that gets one large request through every few seconds has almost no recent usage by the time that the next is due. A surging tenant that waits now stays surging for 20 s (8fe4d1e).
   On one core, in large requests, the fleet's writes then took 624 ms at p99 and none failed. The old code beside it had 5,275, and 65 failed. Those are of the same 15 s, late in the run.
2. **A saturated node's pressure is 0.93 to 0.99**, and a delayed tenant's usual rate grew in proportion to what was missing from 1. Over ten minutes that adds up. It now stops growing from 0.9 on (05f34fd).

## Ten minutes

Both ran 05f34fd's scheduler. The large requests had one core, 128 partitions and half the fleet, so that their points would fit the disk.

| | Small requests | Large requests |
|---|---|---|
| Points offered, and stored, in a second | 1,100,000 and 301,000 | 2,810,000 and 891,000 |
| The best half-minute, and the worst | 488,000 and 214,000: **44%** | 1,201,000 and 560,000: **47%** |
| The fleet's writes: p99 in ms, and how many failed | 752, none of 285,180 | 701, none of 142,651 |
| One host's panel at p99 | 360 ms | 459 ms |
| Normal again after the end | Within 30 s | Within 15 s |
| Wrong answers, and false or missed pages | None | None |

**The target of 80% is missed in both,** and by more than in our shorter runs. The rate no longer sinks: it rises and falls, and in small requests the best half-minute was in the seventh minute.
Much of that is the machine. In large requests the best half-minute came when the timed piece of work took 2.3 ms, and the worst when it took 3.1, but dividing that out gives only 62%. In small requests, decoding the same points cost twice as much
in some ten seconds as in others, and other programs at times took an eighth of the two cores. A dip also feeds itself a little, since more writes are then refused. We cannot say how much would remain on a quiet machine, and the runs should be repeated on one.

An earlier run of small requests, before the two fixes above, fell to 36% in its last two minutes, just as another benchmark took some of its cores. That made us look for the second of them, which only a unit test shows.

When the overload of small requests ended, 8,000 senders hung up at once, and the fleet's writes took up to 4.5 s for 15 s. We suspect the holds, since one that hangs up while it waits in the queue still gets its own. That is the next thing to try.

### Again, on machines that ran nothing else

**We had blamed the crowded machine too much.** Each run was repeated on 48443bc, on a virtual machine of its own, with the usual limit on the WAL. The ratios were no better.

    tidemark-lab bench --nodes 3 --fill 3m --range 2m --warmup 35s --duration 30s --scenario-duration 10m --recovery 60s \
        --scale 0.1 --cpus 0-1 --scenario agents=1.1e6    # or: --scale 0.05 --partitions 128 --cpus 0 --scenario ingest=2.8e6

| | Small requests | Large requests |
|---|---|---|
| Points offered, and stored, in a second | 1,100,000 and 202,000 | 2,810,000 and 892,000 |
| The best half-minute, and the worst | 258,000 and 104,000: **40%** | 1,819,000 and 439,000: **24%** |
| The fleet's writes: p99 in ms, and how many failed | 812, none of 285,175 | 675, none of 142,656 |
| Afterwards | Writes took 4.6 s for 15 s, and four timed out. Then p99 was about 250 ms, against 100 before. | No backlog, but p99 was 230 to 420 ms for the minute that we watched, against 58 before. |
| Wrong answers, and false or missed pages | None | None |

Neither rate sinks for good. In small requests, which were five times what these slower cores could take, the worst half-minute was the first, in which the series are made. After it the rate stayed around 200,000.
In large requests the best was the first, and after a minute and a half the rate went to and fro between about 1.1 and 0.4 million. That fits the snapshots that the profile above shows, which begin once the WAL has filled and come in waves.
We took no profile of these runs. If it is so, the early peak is work put off, and the cure for the waves is to spread the snapshots evenly.

## Neighbours

The fleet needs half of the two cores, and asks 40 queries a second. Each cell has the p99 in ms of two runs, between which old and new swapped cores.

| | Queries: old | New | Writes: old | New |
|---|---|---|---|---|
| Steady | 45, 56 | 47, 48 | 71, 97 | 75, 80 |
| `flood-queries` | 63, 73 | 65, 54 | 95, 84 | 100, 84 |
| `flood-unlimited` | 62, **108** | 66, **80** | **187, 177** | **156, 197** |
| `burst-unlimited` | 30, 44 | 39, 45 | 64, 87 | 75, 78 |
| `flood-rules` | 42, 38 | 55, 32 | **118**, 68 | **136**, 61 |

Old and new cannot be told apart. Both miss 1.2 times the steady figure and 10 ms under a flood of points, which they [met on five cores](backlogs-and-overload.md#neighbours).

## A cold start, and every agent at once

**This is still missed** whenever the backlog is more than about ten seconds of the cluster's work. Short of a collapse, each attempt has its answer within 10 s. But a write that is refused twice has stalled, and with more senders than can be served in 4 s some are.

| | Old | New |
|---|---|---|
| 600,000 series start on two cores | Nothing refused | Nothing refused |
| 900,000 start on most of one core, which is less than they need afterwards | 35,846 stalled, and 47,403 refused | 49,611 stalled, and 47,313 refused |
| 25,000 agents return after a minute, to two cores: refused, and the slowest attempt | 14,318, 7.0 s | 24,581, 6.8 s, on the slower cores |
| 17,000 return to most of one core | Collapsed for minutes, on the slower core | Caught up in a minute |

The last two rows disagree, each in favour of the faster cores, so we claim no gain. In a collapse nearly half of a node goes to connections and refusals, and every step of an admitted write waits behind them.
The new code also collapsed when a second cluster took half of its core.

One run of the old code, with `balancer-down` after a warm-up of only 10 s, had 967 false pages and 13 missed ones. The benchmark traced every false one to points that reached no node in time. **We did not look into the missed ones.**
