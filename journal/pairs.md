# How does a pair of Prometheus servers count once?

Date: 2027-01-01. Status: current, but the merge of the halves has been replaced by [one whole half for each window](one-whole-half.md).

**Problem.** Most teams run two Prometheus servers on the same targets, so that either may fail. With a label to tell them apart, every sum doubled. Without one, their points interleaved.
They should count once, and the death of either should leave no gap and page nobody. [Sending data](../docs/sending.md#pairs-of-prometheus-servers) has the rules as users see them.

**What won.** Both halves are stored as series of their own, in the same shard, and are merged as they are read. One half is preferred, and the other's points stand in where it has missed a scrape.

The merge was later replaced by [one whole half for each window](one-whole-half.md). How halves are stored, and their watermarks, are still as described here.

## Elect a half, or keep both?

Mimir elects one half for each cluster, answers the other's writes with success, and drops them. If the elected one is silent for 30 s, the other takes over. In our log that election would be cheap and exact, and it would halve what is stored.
But it breaks two promises. The points that the survivor sent during those 30 s were acknowledged and are gone. And a half that is only late cannot be told from one that is dead, so the choice is between a gap and a backlog that nobody keeps.

We compared what each way would give a reader, in a model of timestamps alone (`alternatives_test.go` at 650a246). Neither loser was built into the server.
Each of 10,000 trials is an hour of a pair that scrapes every 15 s at random offsets. Each half is down once, and one's clock is half a second ahead. A single healthy server has 240 points, 4 in every minute.

| | Points | Longest gap | Points in a minute | Trials with a minute of under 3 | Trials with a false counter reset |
|---|---|---|---|---|---|
| Both halves in one series | 438.2 | 15 s | 3 to 10 | 0 | 374 |
| An election, after 30 s of silence | 238.0 | 45 s | 2 to 5 | 9,545 | 0 |
| An election, after 20 s | 238.9 | 35 s | 2 to 5 | 5,431 | 0 |
| **Merging at read time** | 240.1 | 22 s | 3 to 5 | 0 | 0 |

The model flatters the election, since every point arrives at once and in order. A real timeout must also cover batching and retries, and must be set for each scrape interval.

## What it costs

**A pair pays twice** for series, points and disk, as it did before. That is the real price of this design. Dropping the unused half when blocks are merged would win back the disk, and is not built.

**Reading a pair takes three times as long** as reading one sender. That is two series, the merge, and three more minutes on either side. For 2,000 counters in memory, on one core of a shared machine (`BenchmarkPairs`, three runs):

| `sum(rate(n[5m]))` | One sender | A pair |
|---|---|---|
| An hour's graph | 17.4 to 18.8 ms | 49.6 to 53.3 ms |
| One window of a rule | 5.6 to 5.9 ms | 15.9 to 18.3 ms |

Sums are still done on the nodes. Downsampled points are not used where a series has two halves, so a pair's graphs of many weeks read raw points, and cost far more than that.

**Other tenants pay about 10 ns a point.** The machine was busy, so these are the least, the median and the worst of many short runs, old and new alternately:

| | Runs | Before | After |
|---|---|---|---|
| Decoding, ns a point | 45 | 120 / 138 / 238 | 130 / 152 / 254 |
| Hashing and making batches, ns a point | 45 | 118 / 132 / 207 | 119 / 133 / 200 |
| A group of rules, ms | 15 | 0.84 / 1.11 / 1.53 | 0.79 / 1.09 / 1.46 |

The decoder reads each series' first two label names to see that it has no replica label. A reader tests one bit of each series' ID.

## The details that mattered

- **The label is renamed at the intake,** to a name that is not UTF-8 and sorts last. So shards need no settings, no sender can forge it, and leaving it out of an answer is cutting off the end.
- **The ID is built from that of the other labels,** so both halves are routed alike, and a reader pairs them without looking at labels. That leaves 65 bits to tell the series of one target apart when they are paired.
  For a target with a million series, the chance of any collision is about one in 70 million.
- **The same half is preferred for all series.** Choosing for each series by its own hash would have been simpler, but a histogram's buckets would then come from different scrapes, and need not rise.
- **A stand-in keeps nearly half an interval from the preferred half's points.** Taking every point in a gap leaves shorter gaps. But two points a few milliseconds apart may have been measured in the other order, and `rate` takes that for a reset.
- **The merge does not ask the clock.** At the newest end, the preferred half counts as missing only once the other has a point beyond the time that it was due. So the newest point may be two intervals old at a failover, and a window
  of only two intervals can have no `rate` for that moment. In return the answer follows from the points alone, and a graph and a rule agree.
- **A stale marker is moved, and not just dropped.** If one half marks a series stale just as the other dies, dropping the marker would keep the series alive for five minutes. It takes effect when the other's next point is overdue.
- **Watermarks are judged for each half.** Judging the merged points looked simpler, and would page falsely: if the preferred half has ended and the other is stuck, the merged series ends with a marker or before the trouble, and nothing is awaited.
  The earlier of the two watermarks is safe, but then a stuck half delays pages, which is what a pair is there to prevent. So a half that has no gap at all carries the pair as far as it has come.
  Our first version of that had two holes, which rereading it found. It counted a half's stale marker as a point, and it took imported history, which comes through no intake, for the output of a rule and so for complete. Either could have paged while the other half was stuck.
- **A late write changes answers from before its own time,** since it can replace a stand-in. The cache of results is told three minutes more for such a write.

## Series without a steady interval

[A fault test](checking-the-promises.md#a-pair-without-a-steady-interval-hid-its-newest-point) got complete answers that lacked an acknowledged point. The merge assumed that a half stamps its own scrapes, at a steady interval,
so that a point soon after the preferred half's must be the same scrape. That is false when the target stamps its points, as cAdvisor does. Then the times are uneven, both halves report the same ones, and every distinct time is a measurement.
We first narrowed the promise, and then looked for a rule that tells the two kinds apart. We reasoned about the first three options, and tested the rest.

| Option | Why not |
|---|---|
| Always show the other half's newest point | Every healthy pair would count one point too many for part of each interval. |
| Show it when the other half has just begun | A server that restarts often fails its first scrape, and its `up` of 0 could page. |
| Show all points of an uneven series | A server that is short of processor time scrapes unevenly too. Its pair would double, and near points could look like a counter's reset. |
| The same, unless the halves alternate four times and have no time in common | It failed both ways: one time in common by chance doubled a series, and a half's points from a minute earlier counted as turns. |
| **The same, unless the other half has a time of its own in a neighbouring gap, and they have under two in common** | It won. |

In 60,000 random histories of an uneven series, with halves that die and deliver backlogs, it hid no point at any moment. The old merge failed that test at once.
The price is one extra point, now and then, at the newest end of a pair whose halves both scrape late and at nearly the same moment. Two points that are closer than a tenth of an interval still count as one.

The checker then ran the seed that had failed, for six minutes without faults, and found no short answer. That run broke another promise: writes stalled for 15 s while the crowded machine stood still, and the checker's own scrapes were late too.

Looking around every gap made an hour's graph of a pair take 107 to 109 ms where it had taken 54 to 58. Now the usual gap, which is like the one before it, is recognised first.
That gives 39 to 46 ms against 56 to 60, and 14 to 15 against 16 to 17 for a rule's window (`BenchmarkPairs`, three alternating runs on a busy machine).

## What is still wrong

Nothing reconciles halves that disagree. A counter that each half keeps by itself jumps when the half changes, and if only the preferred half cannot reach a target, `up` is 0. An election has both faults too.

We also got a measurement wrong. The first check for the label was one search through all of a request's bytes, and a benchmark seemed to show it costing 90 to 290 ns a point. The machine was so noisy that three runs meant nothing.
Its replacement then seemed as bad, because that benchmark gives every series an exemplar, and by then those were being stored. The figures above are for plain series, and we do not know that the search was slower.
