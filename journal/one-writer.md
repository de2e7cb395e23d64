# A series has one writer

Date: 2027-01-10. Status: replaced by [storing a second writer apart](second-writers-apart.md), but for its variants.

Naming a series drops things in which two streams may differ, so their counters interleaved. A true rate of 2 was 143 or 511, with 2xx and no warning: [A7](bugs/a7-with-name-translation-two-spellings-in-separate.md), [A10](bugs/a10-tenants-from-before-030-mix-scopes-and.md), [T627](bugs/t627-workers-of-one-instance-share-a-series.md), [T732](bugs/t732-older-tenants-keep-their-otlp-labels.md), [Y640](bugs/y640-two-versions-of-one-library.md) and [U300](bugs/u300-two-names-of-one-series.md).
[Splitting such series](senders-that-take-turns.md) doubled sums wherever both streams reported one thing.

**The rule:** refuse, and never split. Refusing one of two reporters leaves the sum right. Refusing one of two things gives one true rate, a 400 and a warning.

## How it works

The decoders of OTLP and line protocol hash what they drop into a *variant*, which travels beside the batch and is not logged. The leader keeps 32 bits of it for each series. Only a series whose variant changes gets a *contest*, in a bounded table. A new variant takes over. The third switch in five minutes locks the series, if the last two were returns, and if for a counter one of them shows a fall. Before a point is refused, the shard is asked whether it has that very point, which makes it a retry or a mirror's.

A history that arrives after all of another's is only one switch. So where a new variant writes into the present one's past, the leader reads that stretch, and refuses the points if stored ones lie in two of their gaps and the values are not one counter's.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Where the last variant is kept | A bounded hash table; four bytes beside each slot of the shard | The slots. Every series of these formats has a variant, so a table smaller than the series would forget each before its next point, and any table costs a cache miss for each point. A sender's slots lie side by side. |
| How it reaches the sorter | A field in `model.Series`; a slice beside the series; the unused ID | The ID. A field would make remote write's series 96 bytes for 88, and a slice must follow every deletion from the batch. |
| Which switches count | All; only of points that are the series' newest; all but a predecessor's backlog | The last. All would refuse a process that keeps restarting, and an old queue that drains beside its successor. The newest alone would never notice a sender that lags. |
| Which attributes count | `process.pid`; all that are not promoted | All for counters, and the pid for gauges. Two gateways may give one sender different attributes, and only a counter can show that it is still one thing. |
| A scope's version | Delete the label that depends on the request; keep it for existing tenants | Keep. Deleting it would have renamed stored series at the upgrade, and refused one of two versions that had been right. New tenants have a setting. |

## What it costs

All was measured on cores that other work kept busy, so that runs of one program differed by up to 60%.

| Package benchmark, in µs; five runs each, alternately | Before | After |
|---|---|---|
| `BenchmarkDecode/1.0/1` | 39 to 58 | 39 to 58 |
| `BenchmarkDecode/2.0/1` | 36 to 58 | 38 to 48 |
| `BenchmarkFormats/line-protocol` | 354 to 568 | 338 to 472 |
| `BenchmarkFormats/otlp` | 556 to 783 | 498 to 671 |
| `BenchmarkMakingBatches` | 4.7 to 6.7 | 4.4 to 5.9 |

None of those shows a difference. `BenchmarkAdmission` in `internal/shard` has a million series, and takes 42 to 44 ns for each to identify it, and 58 to 80 to compare its variant too.

A single real node then took 200,000 series in requests of 4,000, with the first version, four times each and alternately:

| Processor time for a point, in ns | Before | First version |
|---|---|---|
| Remote write | 752 to 812 | 722 to 798 |
| Line protocol | 1,004 to 1,125 | 1,113 to 1,181 |
| OTLP | 1,086 to 1,229 | 1,054 to 1,291 |

Line protocol looked 7% dearer. So a decoder now hashes only when a part changes, a leader skips the series' record when the variant is the kept one, and variants travel in runs, where they had a byte for each series.
Since the runs cannot resolve less, we then took a profile of the same load. The new functions have about 1.9% of the node's time for line protocol, 1.4% for OTLP and under 0.1% for remote write. The runs alone gained 0.8 and 0.9 points of that. With three replicas the share is smaller, since only the intake and the leader do this work.

A leader keeps 4 bytes for each series of those two formats, and none for remote write. The node's memory was 105 to 111 MiB before and after. Contests take at most a hundredth of a node's memory.

## What the oracle found

`writers_oracle_test.go` in `internal/intake` draws writers for ten kinds of difference, with lags, relays that batch, retries and a failover. Wherever the stored series passes between writers, answers must warn. Successors, rollbacks, mirrors and two reporters of one counter must get no 400. It broke the first version in five ways:

- A counter that was lower *and* 40 s late always looked like an earlier reading of the other. A contest now also keeps an older point of each writer to compare with.
- Switches that an earlier leader had let pass were not covered. The warning now begins five minutes before the contest.
- A node that became leader again still had its old lock, and refused a mirror. A contest now belongs to one term.
- With twelve workers, one's retry was taken for a mirror of another, and opened the lock.
- The decoder refuses the second of two spellings in one request. A relay that changed their order mixed the series without the leader seeing both, and no answer warned. That refusal is now noted too.

## What a second tester found

Ordinary senders were played against a real node and against the last release, 60 requests each. All OTLP cases had `otlp_promote_resource_attributes` and one `service.instance.id`. The last release refused nothing.

| Sender | Refused | After the fix |
|---|---|---|
| A counter through two gateways that add different attributes | 0 | 0 |
| The same, and the process restarts once | 20: every second request from then on | 0 |
| A summary through two gateways | 28 | 0 |
| A crash loop whose process IDs are 7 and 8 by turns | 32 | 0 |
| The same with a gauge that has no start time | 32 | 32 |
| A histogram with a falling `_sum`, through two gateways | 28 | 28 |
| A crash loop with new IDs; a deployment, its rollback and a second try; an up-down counter through two gateways; line protocol by `db`, `rp` and `bucket` in turn | 0 | 0 |
| Datadog's tags in any order, and service checks (40 requests) | 0 | 0 |
| A Datadog gauge that repeats `Env:Prod` in every second request (40) | 18 | 18 |
| Two workers, which must be refused | 28 | 28 |

The first and the third of those faults ([U310](bugs/u310-a-restart-was-taken-for-a-second-writer.md)) have one cause: the leader had to guess a restart, which OTLP states. A point's start time now travels with its variant, and a writer whose start is after its own last point is new to the series. The other ways lost on paper:

| Option | Why not |
|---|---|
| A counter below its writer's own last value has restarted | A bucket that was 0 shows no such fall, and is then locked for good. It does nothing for gauges. |
| Hash the start time into the variant | A sender whose start moves with each point would never return, and so mix unseen. Every restart of a fleet would begin a contest for each series. |
| Equal start times mean one process | Forked workers inherit theirs. |

The start time adds six bytes to each run of a forwarded batch, and breaks the runs of a sender that has a start time for each series. That was not timed. `writers_restarts_test.go` draws restarts behind gateways, crash loops, and writers at once with four kinds of start time.

The three rows that stay get a 400 that names the way on, or are no Agent's doing. OTLP asks senders to leave out a sum that can fall.

Over 2,000 malformed writes, of nine routes and seven encodings, got as many of each status as from the last release. Only service checks differed, which are now read.

## What is left

- The first three switches stay mixed, and three more after each failover. Two senders that stop before one is refused cannot be told from a deployment, its rollback and a second try, and get no warning.
- Turns that are over five minutes apart are not noticed. Neither is an OTLP gauge's history that arrives after all of the other sender's, since a predecessor that fills in its own gaps looks the same.
- Two writers whose start times are always just before each point look like restarts, and are not noticed.
- A sender that takes turns with a successor, and is then rolled back to within five minutes, loses two writes to the lock.
- The refusal's text misses a difference one time in 64, and then gives general advice.
- Remote write and backfill have no variants.
