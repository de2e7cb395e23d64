# Why are a narrow tenant's large panels slower, and what do reads cost at full size?

Date: 2027-01-10. Status: current.

**Problem.** Since tenants [became narrow](narrow-tenants.md), a refreshed panel of a million series took [675 to 726 ms](reads-by-kind.md#a-million-series), from 461 to 511, where the aim is 250.
We suspected that a partition's scan ran on one core, or waited for its shard's lock, or read a sealed block. And [at full size](twice-harborlight.md) queries took 17 of 75 cores.

All runs here shared their machine, and one program's times differ by up to half from minute to minute. "Before" is 62e58808.

## The refreshed panel: mostly the block

The scan did use all its cores. In a profile of 13.2 s of it, the block was 3.4 s and the lock 0.9. Selecting was 1.1, on one core.

The benchmark asks in the first half minute after its fill, which one partition seals at once. The heads then lack the point that the first new step looks back to, so every series is read from the block too.
We ran both builds under ingest on the same five cores, and asked them in turn for 100 s. It is one run, of b78e42f1, and the two builds' answers were the same each time.

| Twelve refreshes each, ms | Before | After |
|---|---|---|
| In the first minute: median, and range | 552, 445 to 734 | 446, 382 to 624 |
| Later, when the heads should suffice | 319, 246 to 497 | **279**, 232 to 487 |
| Processor seconds, in those two spans | 1.87, 1.01 | 1.53, 0.95 |

**So the aim is still missed, and most of the gap was the moment at which we measured.** A running node is in that state for a minute after each snapshot, and a rate over five minutes for five.
In the benchmark itself, at one query a second, the medians were 755 and 673 before, and 669 and 581 after. Those queries overlap.

A series still takes 0.9 µs, where the floor is about 0.1. Fetching and copying heads is a quarter, the window and the sum are a quarter, and decoding a seventh. No other part is a tenth.
Getting near the floor needs a loop over a batch of series for each stage, in place of a chain of calls for each series.

## The panel of 100,000 series: not explained

At the stand-in it takes [102 ms, where 9bd76629 took 43](figures-of-0.5.md). We could not repeat that with its tenant alone on six nodes and twelve cores, asked twice a second.
In one run each the median was 36 ms on 9bd76629, 34 before and 29 after. Those are nearly all refreshes, and the stand-in asks an eighth as often. So we guess that its panels are colder, and that one node now reads what several did.
A run with `--no-cache` would tell, and was not made. The cure would be to cut a cold scan by series between a partition's replicas. That makes a panel wait for more nodes while a zone is dark, and is not built.

## What each change gains by itself

| Change | Measured by | Before | After |
|---|---|---|---|
| Copy 32 series' heads in one hold of the lock (2e8a5b3d) | `BenchmarkLargeScan` on three cores, from heads, ms | 410, 329 | 311, 292 |
| | From files too | 588, 563 | 588, 517 |
| Read a large selection's records on several cores (6c89e091) | From heads | 270, 282 | 245, 253 |
| | From files too | 493, 585 | 468, 509 |
| Find a head's last points from its end (7f687724) | `small/rate-uneven/rule`, processor ms | 3.7 | 0.81 |
| Rule out other metrics by their hash (eaeba3d9) | `BenchmarkMatch`, five services, µs | 44, 41 | 18, 15 |
| | A zone | 1,092, 812 | 780, 961 |
| Order pairs by their preferred halves (b78e42f1) | `BenchmarkLiveNode`, `refresh/mixed_pair`, µs a series | 4.3, 5.1, 3.8 | 4.0, 2.7, 3.1 |
| Merge the ended series into the others (0ffa17ff) | Sorting, in 10 s of `million`'s panel, s | 0.60, 0.61 | 0.07 |
| `mad_over_time` from the sliding window (2b0c63d6) | `pair/mad-over-time/panel`, ms | 22 | 2.7 |
| `irate` of native histograms from columns (likewise) | `pair/native-stdvar/panel`, ms | 43 | 6.5 |

That is fewer than the three runs that we ask for, and the last two rows compare whole builds. Three small changes gained nothing that these runs could show by themselves: longer claims for a large scan's workers, a plain loop for the bounds of a few points, and remembering a tenant's place in each file.

### Copying heads in batches

**The invariant:** a copy is used with the files and blocks of the same hold of the lock. So a read gives what it would have given at that moment.
Two things break that if one is careless, and `TestReadingAheadGivesThePointsThatTheSetHad` fails for each. A retry after a merge has closed a file must not take the copy again, or it never ends.
And a read leaves out the tombstones that the *present* blocks are purged of, which the copy's blocks may still need. So a tenant with tombstones is read as before. So are the checks for late series, which compare points with the last write.

### Reading a head from its end

A node with memory to spare keeps an hour in its heads, and a rule decoded all of that for its last twenty points. A column knows its last integer, and a piece of floats begins with a record, so records can be undone from the end.
It gives up at times that are out of order, a histogram, a change of scale, or a series of several segments. `TestAStreamForANeedHasWhatTheWholeStreamHas` is the oracle.

**A wrong guess.** We first only left out the segments that end before the span. That gained nothing there, since 80 minutes are one segment. It stays for series that are written every second.

### The index

At full size, searching was 137 of the 793 processor seconds that scans took. A service's series are of all metrics, and a large tenant's list for one metric is long, so a search read either that list or 60 series' labels for each host.
Each series has 16 bits of its metric's hash beside its neighbours', which rules out the others first. Our first rule used the hashes for a zone too, and made it about 40% slower, since the list had to be read anyway.

| All 24 nodes in health | efd4cba6, before | 69e76bfe |
|---|---|---|
| Searching, processor seconds in 30 | 137 | 52 |
| Finding a tenant's place in files | 12 | 0.8 |
| Pooled lists and selections, GiB | 4.6 | 1.2 |

**Much of the first two rows is not these changes'.** The first run's tenants were held, and their checks and early passes searched and read too.

### Workers by time

Effort counts the points that a scan returns, and not those that it decodes, so some slow panels ran on one core. While three quarters of the cores are free, the time of the first series now sets the number of workers.
With and without that, side by side on three cores, instant queries of over 3 ms took 0.82 of the time, and the other classes 0.93 to 1.02. Processor time was 0.92 to 1.00, so about 0.05 of that is the method's bias.
On twelve cores some panels of native histograms took up to 1.8 times the processor time, and were no quicker. It does not set a job's place in the queue, since a host that withholds a core would then make a small panel wait behind large ones.

## Against the peer

These are VictoriaMetrics's time over ours, from one run of each build with seed 5010 on twelve shared cores, before 0ffa17ff. No answer differed from Prometheus's.

| | Before | After | Target |
|---|---|---|---|
| `small` | 2.13 | 2.16 | 2 |
| `pair` | 1.56 | 1.68 | 2, missed |
| `large`, with seed 5002, at eaeba3d9 | | 3.06 | 4, missed |
| The worst query of over 5 ms, in the first two | 0.23 | 0.40 | 1, missed |
| Such queries that the peer answers sooner | 35 of 172 | 13 of 114 | None |

The peer itself was a seventh quicker in the second run. With the old build as the peer, so that both met the same machine, `small` was 1.26 times as quick, or about 1.2 without the bias.
[The benchmarks](../docs/benchmarks.md) have a quiet machine's figures, which are lower than these, and are the ones to quote. History was not tuned.

## Rules: no gain

12,000 rules of the real mix ran over 300,000 irregular series on one node, with both builds side by side. An evaluation took 0.36 and 0.39 ms before, and 0.39 and 0.37 after, against an aim of 0.35.
In a third pair it took 0.66 and 0.36, but the old build's windows ran up to 48 s late in that one, so it shows nothing. That run of the old build also failed two audits of one host's newest recorded value, as [late records do](a-rule-on-its-own-node.md#a-wrong-answer-that-was-not-one). We did not ask again.
One node with one replica makes no calls, so this is not [the 0.50 of six nodes](a-rule-on-its-own-node.md). No part is over a seventh.

## What is left

| What | How much | What it needs |
|---|---|---|
| A cold panel of a million rates, on twelve cores | 735 and 1,086 ms, and 1,138 before | Its ended series are found on disk by one core. All cores take one lock to find a block's open file, which is 4% |
| Pages of files, at full size | 17% of scans are seeks and reads | A service's series lie a page apart in each file. Keeping the directory's pages would save about a fifth of that |
| A native histogram's count or sum | 0.4 to 0.6 of the peer's speed | S2 is 38%. Columns on disk |
| An instant selector over a pair with its own timestamps | 0.4 | Not traced |
| A query that selects nothing | 0.3 ms against 0.2 | A fifth of it is allocation. Nothing else stands out |
| [A pair across a resharding](bugs/w2500-a-panel-of-a-resharded-pair-is-slow.md) | 17 times as slow | An hour of both halves goes to the coordinator |

## A second reader's tests

A tester who wrote none of this found no fault.

**Old beside new.** A node of 62e58808 and one of this code took the same random writes: late, repeated and conflicting samples, stale markers, NaN and both zeros, native histograms with resets, and pairs. Four of six runs also had deletions, and three sealed blocks every 5 to 20 s. One had 70,000 more series of one target, with a raced node that was queried during the writes.
**All 30,500 answers had the same bits,** and about four in five had rows. A build that prints from seven of the new functions showed that the load reaches them. At first it missed `irate` from columns, which needs a sum around it, so the sixth run has that.
Both nodes must start from copies of one folder. With seeds of their own they prefer different halves of a pair, and 1,718 of 6,000 answers differed.

**Against Prometheus's engine,** `tidemark-lab reads --seed 77123 --scale 0.3 --rounds 0` had 915 queries, and none wrong or refused.

**Three raced nodes** reported no race, in two runs on three cores:

    tidemark-lab verify --seed 77124 --duration 90s --panels --delete --pairs --varied --block-duration 15s --faults none --partitions 4

The first **broke promise 2**, 309 times, all `not-visible`. The ten that it logged were answers that came late or never. That began ten seconds after we had started four more servers on the same cores. Alone it kept every promise, though its slowest answer took 7.8 s. Without the race detector that took 50 ms, and 70 with 62e58808 beside it.

Blocks in a bucket, downsampled reads and deltas were only read, not run.
