# One scheduler and one budget for memory

Date: 2027-01-01. Status: current, but the window of writes and the bounds on starting queries have been replaced by [one admission controller](admission.md).

**Problem.** Writes had four semaphores, three ranks and three windows, and queries had five kinds of queue, a concurrency limit and rests. Each had been added for a measured reason ([writes](overload.md), [queries](query-floods.md)),
but together they sensed a shortage of processors in four ways, and nobody could say what they would do. An overload in small requests still collapsed a cluster.

[The design](../docs/sharing.md#the-scheduler) (e3b58b4) has one kind of queue, one signal and one rule for memory. Every figure below is **one run**, on three nodes with 0.4 of the stand-in, and is a p99 in ms unless it says otherwise.
Old and new ran side by side on separate cores of a quiet machine.

## Why turns are not enough

The obvious design gives every piece of work a turn on a core. But most of a write's cost comes after its turn, in the logs of three nodes, and nodes may share their cores. So the scheduler measures the *pressure*: every 11 ms a goroutine
goes to the back of Go's run queue and the kernel's, and notes whether anyone was there. It read 0.2 to 0.5 on a cluster that used half of its cores, since work comes in bursts, and over 0.9 during a fill.

By Little's law, a node that admits only what it finishes in a given time keeps writes about that quick, whatever they cost. Dividing that window by the pressure opens it when writes are slow for another reason, such as a failover.
That replaced three windows with their rates of opening and closing, and the cohorts that told which requests were late.

A write is charged 100 µs, 3 ns for each byte that it may hold, and 20 µs for each new series. These are rough estimates from the stand-in's cost, and were not measured apart.

## Overload

Four cores, 30 s each, before the last tuning. Fifty tenants offer 12 million points a second in large requests, or 1.5 million in small ones, beside the fleet's 120,000.

| | Large: accepted a second | The fleet's writes, and one host's panel | Small: accepted a second | The fleet's writes that failed |
|---|---|---|---|---|
| Old | 1,860,000 | 881, 341 | **82,000** | 68,982 |
| A window of 1 s | 1,813,000 | 2,732, 973 | 232,000 | 9 |
| 500 ms | 1,730,000 | 2,138, 394 | 213,000 | 346 |
| **250 ms** | 1,636,000 | 697, 293 | 221,000 | 0 |

We chose 250 ms, for 12% of the old rate in large requests. Afterwards its floor went from 1 to 2 MiB, and the room of tenants at their usual rate from two windows to four, so that slow disks or links do not close it.

With that, 290 s of `ingest=6e6` gave 1,574,000 to 1,934,000 points a second in its half-minutes, so **the worst was 81% of the best**. Writes were normal 3 s after the end, and queries after 6 s. The fleet's writes took 1,676 meanwhile, and 82 of them
failed. The largest panel took 7 s at the median, and 40 timed out. We did not run ten minutes.

In small requests, 120 s of `agents=0.9e6` without rules, which is about twice what was taken, **misses the target of 80%**: the half-minutes had 360,000, 447,000, 591,000 and 556,000 points a second, so the first was 61% of the best. It includes creating 2 million series.
The old code had 207,000, 319,000, 619,000 and 497,000. None of the fleet's writes failed, against 7,884, and 65 of its queries did, against 3,068. Writes were normal 3 s after the end, but some queries took 7 to 10 s for another 15 s, and the largest panel was among them.
That panel is paced until the node has learnt what is usual: half a minute after a start it took up to 1.3 s, against 0.5 with the old code.

**A cold start** of 2 million series on two cores of a busy machine, for 40 s, with the window of 500 ms: the slowest write took 5.9 s where it had taken 14.3, and 99,000 points a second were stored where it had been 59,000.
37,212 attempts got 503 and 246 timed out in their senders, against 51,509 and 6,405.

## A noisy tenant

Five cores, of which the fleet needs 1.9, for 45 s each. The old code is 6930f25, and the new a17715c. The target is 1.2 times the steady figure and 10 ms.

| | Queries: old, new | One host's panel | Writes | The flood got: old, new |
|---|---|---|---|---|
| Steady | 33, 25 | 7, 7 | 77, 78 | |
| `flood-queries` | 34, 35 | 9, 12 | 79, 83 | 789, 536 requests |
| `flood-unlimited` | 34, 34 | 12, 12 | 88, 89 | 730,000, 476,000 points a second |
| `flood-points` | 44, 34 | 13, 12 | 90, 87 | 596,000, 489,000 |
| `burst-unlimited` | 32, 30 | 8, 9 | 80, 81 | All of it |
| `flood-rules` | 44, 36 | 8, 10 | 80, 82 | |

Both meet it in this run, and the new gives a flood a fifth to a third less. The neighbours' largest panel takes about half as long as it did (81 ms against 162 at the median, when steady), since it no longer rests.
In an earlier run, on a busier host and before writes were flushed more often, both missed the target for queries during `flood-queries`: 85 against 48 steady, and 77 against 43.

What lost in that earlier run:

- **One share for reads and writes.** With a 64th, a flood of points took the neighbours' writes from 173 to 291, and with a 192nd from 180 to 216. But with a 192nd for queries, 11 of the million-series panels timed out, against 2.
- **A burst of 30 ms for each core** protected nobody better, and the largest panel took up to 1.2 s with no flood at all.
- **Only floods yield their cores.** One host's panel then took 17 to 22 when steady, against 14 with the old code and 16 when every long job yielded. So every long job still does.

## What we removed and had to put back

- **A bound on the queries that are starting.** Without it, 2,000 queries a second on three busy cores (0.2 of the stand-in) took writes to 5,030. With it they took 526, and 359 with the old code.
- **What is usual.** Without any history, a large steady tenant cannot be told from a flood. It is now one more average in a tenant's account.
- **Newest first, and pacing all large queries together.** The first version dropped both, and loosened their tests. A second reader noticed. They are back, with the old tests' numbers (a17715c).

The bound on series in creation, and the delay of repeated refusals, were kept without being measured again.

## What there is now

| Counted by hand | Before | After |
|---|---|---|
| Ways to sense a shortage of processors | 4 | 1 |
| Implementations of a queue | 5 | 1 |
| Places where a node's load can hold or refuse a write, from its headers to its proposal | 13 | 9 |
| Tuned numbers | about 78 | about 65 |

The nine are the check before the body, backfill at 90% of memory, the pool of bodies, the queue of writes, the pool of decoded writes, the delay of a refusal, and at the leader new series' memory, their queue, and the pool of proposals.
So there are far fewer mechanisms, but hardly fewer numbers.

**Not done.** Applying, snapshots and compaction take no turns: dashboards must wait for applying in any case, and the others are bounded only by their numbers of workers. Rules that catch up are paced, but only a unit test shows it.
Memory never makes a write wait now, so a tenant that is over its share of a pool gets 503 at once.

What a backlog and a long overload then showed is in [a later page](backlogs-and-overload.md).

## Tests that were replaced

| Was | Is, in `internal/scheduler` or `internal/budget` |
|---|---|
| `limits/pace_test.go` | `writes_test.go`, with the same loads and limits. `TestSmallRequestsAreNoSurge` went with the ranks. |
| `limits/semaphore_test.go` | `queue_test.go` and `budget_test.go`. A tenant may have 2,048 waiting, where a small node allowed 256. Backfill leaves half to its own tenant's live data, but no longer half of everything. `TestGrowthIsBounded` and `TestHugeRequestsEnterOnlyAsManyAsFit` became the test of the pool of writes. `TestReleaseNeverWaitsForTheLock` has no successor: the log's loop now starts a goroutine. |
| `query/budget/admission_test.go`, `budget_test.go` | `queue_test.go` and `turn_test.go`. A full node makes queries wait 5 s, where it refused them at once. A short queue refuses at 20 s, not 21. |
| `query/budget/cores_test.go` | `turn_test.go`. One pressure stands for three ways of being busy, and a flood has a second to use up its burst. `TestAHugeJobRestsFromItsStart` has no successor, since work to come no longer counts. |
| `TestARuleWaitsForTheReserveBehindFewOfAnotherTenants` | It demands 0.5 s, where it had 1.5. |

A second reader [restored four of these](changed-fault-tests.md#a-second-reader-of-the-endless-queries-the-buckets-excuse-and-the-scheduler), of which the scheduler failed two.
