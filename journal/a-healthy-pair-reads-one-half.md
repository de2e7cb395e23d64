# Must a query read both halves of a healthy pair?

Date: 2027-01-10. Status: current.

**Problem.** After [the last round](cheap-pairs.md), reading was most of a pair's cost, and both halves were always read whole. An instant selector also read ten minutes of each, where one sender's reads a single point. VictoriaMetrics was faster on most queries of a pair.

**The invariant.** While the preferred half is *steady*, the answer is its own, whatever the others have sent. Steady means that its scrapes succeed, and that each gap is within 100 ms of the one before.

**What won.** That rule comes first in the choice for every step, so it is no shortcut that could disagree with a full read. A read takes the preferred half, counts the steps at which it is steady, and reads the other only for the steps after those. `TestTheHalvesThatAreNotReadWouldChangeNoStep` is the oracle. The false and lost pages of [the comparison](a-pair-keeps-its-pace.md#results) stayed the same to the last one, on all seven seeds.

We first meant to read all or nothing. But a live panel's last step often lacks the preferred half's newest point, which is still on its way, and such a series would have paid in full.

## Results

These are from `tidemark-lab reads --sets pair --rounds 1`, with a fresh seed, 977, on 14 cores of a busy machine. The runs alternated between 375ddd35 and ea298d91, which also has other work on reads. VictoriaMetrics 1.151 got both halves, and deduplicated them. No answer was wrong.

| | Before | After | Aim |
|---|---|---|---|
| Its time over ours, geometric mean of 295 queries | 1.22, 1.21, 1.25 | 1.61, 1.57, 1.59 | **2, missed** |
| The same in processor time | 1.79, 1.84, 1.90 | 1.96, 1.97, 2.05 | |
| Queries over 5 ms that it answers sooner, by medians | 73 of 212 | 23 of 188 | **None, missed** |

| Its time over ours, in the second run | Before | After |
|---|---|---|
| Evenly scraped series, panels and rules | 1.61 and 1.31 | 1.94 and 2.00 |
| Series that their target stamps | 1.62 and 0.74 | 1.62 and 1.23 |
| Native histograms | 0.63 and 0.80 | 0.77 and 1.36 |

The figure depends much on the machine's state: the old build had 0.93 on cores that it shared with compilers. **Do not keep the data for long.** After half an hour the nodes had evicted its series, and two runs of intermediate builds on such data gave only 1.02 and 0.99. We have no run of the old build on it.

These are the least and the most milliseconds of three alternating runs on one busy core, for 1,000 series. The last rows are `BenchmarkChangingTargets`, in which every target changes a label.

| | An hour's graph, before | After | One instant, before | After |
|---|---|---|---|---|
| One sender's rate | 5.6–6.0 | 4.6–6.5 | 3.8–4.5 | 3.7–4.7 |
| A healthy pair's rate | 11–15 | 6.5–7.7 | 8.9–9.7 | 4.7–5.9 |
| A healthy pair's gauge, where one sender's takes 5 | 16–18 | 5.1–6.6 | | |
| Both miss one scrape in 30 | 119–180 | **133–208** | 11–13 | 9.9–12 |
| Stamped by the target | 25–33 | 27–34 | 14–17 | 15–17 |
| Changing, a selector | 205–232 | 80–91 | 21–24 | 7.4–7.6 |
| Changing, `avg_over_time` | 88–103 | 77–90 | 8.2–12 | 5.6–7.3 |

So a healthy pair costs about a quarter more than one sender, where it cost 2.2 to 3.6 times as much.

## What else changed

We measured these only together with the rest.

| Cost | Change |
|---|---|
| A pair's second half and history did not count as effort, so a rule of 1,000 pairs kept to one core | They count. That buys time with processor time |
| Every selection was made twice, the second time an hour back and on disk | The second is left out if it could find nothing. If every series has its partner, it is put off until a read needs that hour |
| An instant selector judged each point of a series that begins or ends | A steady stretch is copied at once |
| It read ten minutes of a stamped series | Seven points of each half do, if the preferred has the newest |
| Each series that changes read 40 minutes of `up` | 30 minutes, with each interval worked out once |

## What failed

| Try | Result |
|---|---|
| Steady over any range | A half that skips every other scrape passes for steady, and had no rate over 30 s. The range must hold two gaps. The engine's ranges are not known to a node, so those still read both halves |
| Steady until the next scrape is due, to the millisecond | It hid a stamped point that came 2 ms early. Unless six gaps are exactly alike, it now ends a hundredth sooner |
| Steady over five minutes before the window | A series that was four minutes old chose another half than its target's older ones |
| Witnesses for every series without an `instance` | 1,000 such series that begin in a graph took 4 times as long, and 14 times if stamped. A metric with too many siblings is now left alone |
| One search in place of two | It lost the matchers of the replica label, so a half that was left out was a witness. That lasted for one commit |

**The price.** A preferred half with a longer interval than the other's now has the answer, where the faster had. And for a replica label that targets may use, a dispute is found only if the halves' newest points are in step, as one sender's are.

## What is left

- **Stamped series** are two fifths of the queries. Each half misses some of their points, so both must be read. A quarter of their time is the evidence of who has stamped them, and a fifth is chunk files.
- **Native histograms** lose for one sender too. The worst, a tenth, is a sum that the peer reads from one float series.
- **A series that begins or ends** still costs about 40 µs for its witnesses, since none are kept between queries. One that begins in a graph reads the other half to the graph's end.
- **Rules' kept windows** leave pairs to a scan.
