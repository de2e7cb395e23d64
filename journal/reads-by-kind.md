# Which kinds of query still lose to the peer?

Date: 2027-01-10. Status: current, but the cause that it gives for a million series [has been replaced](reads-of-a-narrow-tenant.md).

**Problem.** [The wide benchmark](read-benchmark.md) had not been run on all its sets since 9bd76629, and selecting series was 5% of all cores [at full size](where-the-time-goes-again.md).

## Where it stands

These are VictoriaMetrics 1.151's time over ours, as geometric means, from `tidemark-lab reads`. **Each is one run, and the two columns are not like for like.** The first had two rounds, seed 4101, eight partitions, and cores that it shared with compilers.
The second had seed 4103, [one partition](narrow-tenants.md), and 14 cores at a high priority. A node uses fewer cores when it finds them crowded, so much of the difference may be the machine's. No answer differed from Prometheus's in either.

| | c8a3432e | With the changes below | Target |
|---|---|---|---|
| 15,000 series | 1.70 | **2.30** | 2 |
| 525,000 series | 2.62 | 2.71 with one round | 4, missed |
| 74 of those queries, with three rounds | | 3.12, where one round gave 2.82 | |
| A pair | 1.43 | 1.46 | 2, missed |
| Three days of history, 42 queries of the three sets | 1.76 | 2.25 | 3, missed |
| The worst query of over 5 ms, but for the listing below | 0.12 | 0.16 | 1, missed |
| Queries of over 5 ms that the peer answers sooner | 74 of 547 | 62 of 430 | None |
| A refreshed panel of a million series on five cores, ms | 511, 461 | **726, 675** | 250, missed |

The second column was taken before [W500](bugs/w500-a-slow-series-of-the-second-half.md) was fixed, except for the rows of 74 queries and of a million series.

### What is left, and the floor

| Kind | Now | The floor, and what stands in the way |
|---|---|---|
| One pod's queries in the large set | 0.55 to 0.9 ms, 0.8 to 0.9 times the peer | A query that selects nothing takes 0.4 ms, and the peer's 0.3. Twice its speed is below that. Listings are alike |
| A native histogram's count or sum | 0.16 to 0.6 times the peer | It reads one float where we decode all buckets. It needs columns on disk |
| A pair at one instant | 14 µs a series, 1.2 times the peer | One sender takes 3. Reading points is 40%, and a loaded node's chunks are far longer than the window |
| `mad_over_time`, and `irate` of native histograms | 0.4 to 0.6 times the peer | They call Prometheus's function for each step |
| One pod joined to all of `kube_pod_info` | 1.2 to 2.8 ms, against 0.4 to 0.7 | We list every key of that side, to fail on duplicates as PromQL must |

## What each change gains by itself

All runs shared their machine with a load of 50 to 100 on 32 cores, so one program's times differ by up to twice. Runs of old and new alternated.

### Searching a large tenant

At full size, trying a prefix on every value of a label was 1.6% of all cores. Checking whether a kept selection had gained series was 0.6%, since it read whole lists to look at their ends.
Searches by a prefix now sort that label's values, 4,096 at a time, so a label that nobody asks for costs nothing. Long lists have a bookmark for each KiB.

| `BenchmarkMatch`, 100,000 hosts, µs | Before | After (fef27480) |
|---|---|---|
| Hosts by a prefix | 208, 183, 184 | 8.7, 12, 11 |
| The same among the newest series | 203, 171, 180 | 3.9, 4.4, 3.4 |
| A zone among the newest series | 43, 40, 39 | 2.7, 2.6, 2.7 |
| A zone | 1,227, 1,128, 1,149 | 1,053, 1,169, 1,182 |

**What failed.** We first used bookmarks to intersect a service's hosts with a metric's list, in place of reading those series' labels. That took 19 to 36 µs against 6 to 12, and was not committed.

### Churn

Indexes on disk never change. So a search that recurs is kept for each file, for all times, and lifetimes and deletions are applied at each use. A listing keeps each value with the times at which some series had it.
Both count in the budget of [kept selections](kept-selections.md). `TestAKeptSearchOfAFileGivesWhatAPlainOneDoes` is the oracle.

| `BenchmarkChurn`, 98,000 ended series, ms | Before | After |
|---|---|---|
| One label's values for a metric | 18.9, 18.6, 15.6 | 0.38, 0.46, 0.37 |
| Selecting pods by a pattern | 11.8, 13.8, 9.6 | 0.64, 0.54, 0.67 |

The first two searches cost what they did, and one that finds over 256 KiB in a file is not kept.

### A full budget of selections

The worst gap was a listing that takes 0.6 ms when its selection is kept, and took 12.7. We took it that earlier queries had filled the tenant's half of the budget, where they stayed for five minutes.
So a selection now takes the place of its tenant's that have been idle for 70 s, and for 16 times as long as it took to come again. Rules that come in turn still never drop each other.

**That was probably the wrong cause.** With one round the listing then took 51 ms, and with three 0.6. The second request is the one that makes the kept selection, and with few rounds it sets the median. So use three rounds. No gain of the new rule has been measured.

### The cost of a series

A kept selection numbers its series' groups, so only a group's first series needs its labels. A selector whose first step has a point in the head reads no file. These were measured together, twice.

| `BenchmarkLiveNode`, µs a series | Before | After |
|---|---|---|
| The newest seven steps of a gauge | 1.8, 2.0 | 1.0, 1.3 |
| The same of a rate | 2.1, 2.0 | 1.8, 2.0 |
| An hour of a rate | 7.2, 5.3 | 6.8, 6.5 |

So the numbers gained nothing that these runs could show. In profiles of a million gauges, the pipeline's part fell from 0.35 µs a series to 0.20.

**`seriesEffort` was three to five times too low,** and not ten. A unit of effort is about 8 ns, and a series takes 2 to 3 µs however few its points. It is now 250, and a rule's turns count a third, so that rules use about as many cores as before.
With the changes above, 24 queries took 5.4 and 6.1 ms before and 5.1 and 5.5 after on the small set, and 21 and 19 against 17 and 19 on the large. Twice or three times as many workers gained nothing more.

### Joins

`and`, `unless` and one-to-one joins `on` some labels now keep their selections' labels, and an operator on a short row no longer reads the clock. In a profile of eight joins at one instant, the clock was 4%, and building and cutting labels about a quarter. We did not time these apart.
`group_left` still needs every label, to find two series that give one result. A hash of the other labels, kept with the selection, would spare that, but all nodes would have to agree on it.

### Native histograms

The count, sum, mean, deviations and fractions of a sum are taken from its rows, as its quantile was, and the first three need no buckets sent. A quantile of each series is taken on the nodes.
In one run each, 66 such quantiles took 102 processor ms against 174, and 57 ms against 217. The others' gains were within the noise.

**Reading is what is left.** S2 is 23% of these queries and varints 16%, since a count cannot be read without its buckets. The peer reads one series of floats. Only columns on disk would close that, and they were not built.

### Pairs

Searching by interpolation, where a fifth of a stamped pair's time is binary searches, gained nothing: 21.5 and 21.6 µs a series against 20.9 and 23.7. It was not committed.

## A million series

    tidemark-lab bench --scale 0.2 --tenants 1 --nodes 1 --replicas 1 --partitions 16 --rules 0 --qps 0.5 --mix million=1 \
        --fill 12m --warmup 8s --duration 22s --cpus 27-31

That sums a million gauges under ingest, and the table has the median of eight refreshes in each of two alternating runs. **It is slower than it was.** In a further pair of runs, with profiles, a refresh took 1.57 processor seconds before and 1.78 after.
The tenant is now on one partition, whose fill had been sealed, so 0.5 s went on reading a block. On eight it was still in the heads. Half a minute after the fill, no head was old enough to spare a selector its files.
The time rose by more than the processor time did. One partition has one lock for all workers and the writer, which is the likely rest, but we have not shown it.

The target allows 1.25 µs a series, and we take 1.8. The floor is about 0.1: one cache line of the head, and an addition. Getting near it needs a batch of series to be read under one hold of the lock, only the end of each head to be decoded, and the selection's 0.15 µs to be spread over the cores.
