# Which of a pair's points does a query see?

Date: 2027-01-08. Status: current, but a rate's edges at a takeover [have been replaced](edges-of-a-pair.md), and so has [each series' choosing by itself](a-targets-half.md).

**Problem.** [Both halves are stored](pairs.md), and a read spliced them into one timeline before any window was known. A window over a splice then had a short gap, an extra point and two clocks, even if one half had missed nothing in it. `rate`, `increase` and `delta` had 600 lines to undo the splice. Each fix there bred the next bug, and nine were open: Q7, Q9, Q10, Q17, Q26, Q40, Q49, Q51 and P32. The old code is in 8159ec6b.

**What won.** Choose for each series and window. Take the first half that no other shows to have missed a scrape, and run plain PromQL on it. Join halves only if there is none.

Reloads, late halves and series that begin or end have since been [treated anew](a-targets-half.md). Rates across a takeover have got [other edges](edges-of-a-pair.md), which mends Q310 and P32 below.

**The invariant.** If some half missed no scrape in a window of two intervals or more, the answer is Prometheus's on such a half, to the bit. Otherwise points of different halves are half an interval apart. Nothing looks ahead, so a graph shows what the rule saw.

## The options

We played 2,100 histories at 15 s: deaths, rolling restarts, two flaky halves and renamed replicas, with clocks up to 7 s apart. Rules on rates and ratios met a burst, a surge or a stall near a change of half. A page is false if neither half would send it as a healthy server, and lost if both would. The first two rows are the real query path. The others are models inside Prometheus's engine. The program and the models are the patch in 30eb0fad.

| | False and lost of 35,910, over 1 and 5 minutes | Of 19,340, over 30 s | Histories with a wrong `count_over_time[20m]` | Spikes that `max_over_time` missed |
|---|---|---|---|---|
| One spliced timeline | 504 and 119 | 326 and 95 | 1,548 | 0 |
| **One whole half** | 339 and 95 | 136 and 221 | 598 | 0 |
| Always one half, never joined | 1,261 and 293 | 136 and 221 | 1,194 | 140 |
| An election after 30 s of silence | 2,345 and 337 | 18 and 1,689 | 1,508 | 57 |
| A third healthy server | 139 and 143 | 172 and 230 | 0 | 0 |

The last row shows that no design gets near zero, since two healthy servers disagree about marginal pages.

**The loss is in windows of two intervals.** More of their pages are lost than before, though no more than a third server loses. A rise between two close scrapes of different halves can be in no such window at all. So the manual now asks for four intervals. A joined window can also stretch a burst further than the splice did, as [P32](bugs/p32-a-pairs-rate-dips.md#how-it-was-settled) says.

## What the first model lacked

The model was 159 lines, and went by the window's timestamps alone. The old tests and the fault checker showed what else is needed.

| It did | Found by | Now |
|---|---|---|
| Hid points of targets that stamp their own, as cAdvisor does | An old test | A window whose halves are uneven, and do not take turns, has every time |
| Leapt between counters that each half keeps for itself, in 1,063 histories. The splice did in 1,786 | Two old tests | Counters that disagree where the halves overlap are not joined. 2 histories are left |
| Let a slow half excuse a fast one's failed scrapes for an hour | [Q26's page](bugs/q26-halves-with-different-intervals.md#a-fix-that-was-built-and-was-worse), where that had lost real pages | Five minutes |
| Kept a series for five minutes if one half marked it stale as the other died | An old test | The marker takes effect when the other is overdue, as before |
| Hid one of two scrapes if each half had one point in the window | `verify --pairs --varied --seed 301`, with 48 short answers | The five minutes before the window show the interval |

After that last change the checker kept every promise with seeds 301 and 302.

Our first test for a target's stamps counted every change of sender as a turn, so three outages in five minutes hid a point. Now only a change within two points of the last counts.

## Speed

Walking every window would cost its length at each step. So each half's holes are found once, and a window looks only at those and at its two edges. Steps whose windows fit one timeline form a run, which the ordinary kernels take at once.

We expected that to be enough, and it was not: a healthy pair's graph took 62 to 65 ms against 47 to 56, since the splice had a fast path for just that case. Skipping the steps at which the preferred half is plainly whole gave 41 to 48. For a plain selector, a shortcut that needed every point of the other half to be a repeat gained nothing, because a series' first point never is. Merging two live halves directly took it from 56 ms to 35.

`BenchmarkPairs`, in ms for 1,000 series of an hour. These are the least and the most of three runs, each on one core of a busy machine, with the old code first. One sender's queries, whose code has not changed, took a fifth to a third less in the later runs, so a healthy pair is no more than as fast as it was.

| | Graph of a rate | Graph of a selector | A rule's rate | A selector in the engine |
|---|---|---|---|---|
| Healthy, before | 50–56 | 42–46 | 16–20 | 21–23 |
| after | 36–47 | 26–38 | 12–13 | 18–19 |
| Each half restarted, before | 167–190 | 122–131 | 46–54 | 47–50 |
| after | 74–90 | 28–36 | 11–12 | 17–20 |
| Both miss one in 30, before | 511–589 | 307–321 | 83–89 | 81–90 |
| after | 272–316 | 33–35 | 13–17 | 15–17 |
| Stamped by the target, before | 481–515 | 449–502 | 75–79 | 76–86 |
| after | 289–292 | 155–167 | 28–29 | 31–36 |

We did not measure two cases that must be slower. A range function that only the engine has gets both halves. And with many holes in both halves, a range of days is copied again for many of its steps.

## Two releases in one cluster

The last release already has a task that returns halves as they are stored. Until the upgrade is finalized, a coordinator that meets pairs asks again with that, and chooses itself, as it does near a resharding. Pipelines run by the rules of the node that has the series. A coordinator of the last release gets one window, with the junctions by which its own code keeps a rate even.

## How it was attacked

A second reader ran `verify --pairs --varied` for two minutes with each of the seeds 31001 to 31003, which kept every promise. With 40 times their histories, the oracle of answers held, and that of windows found [Q312](bugs/q312-missed-scrapes-looked-like-a-targets-stamps.md) and [Q313](bugs/q313-halves-that-scrape-at-nearly-one-moment.md). They then played 4,200 new histories through the real query path, with `TestComparePairDesigns` of bb6cae2d. Each also had a counter that rises once, by 100.

### Short ranges lose more than a third server does

The totals above held: over 30 s this design lost 356 pages of 38,371, the splice 155, and a third server 453. But they are not the same kind. A third server loses only marginal pages, and never missed the single rise. This design missed it 119 times, and the splice twice. That is [Q310](bugs/q310-a-short-range-misses-a-burst-at-a-takeover.md).

### A joined window stretches a burst

Over a minute, the rise counted for more than 136 in 82 histories. Of those, 72 were among the 600 in which one half goes a scrape after the other is back, and 4 among the 600 slower rolling restarts. We tried taking in the point before such a window, where all the points then still span less than its range.

| | Highest over a minute | False and lost of 71,552, over 1 and 5 minutes | Without a `for` one interval short of the range |
|---|---|---|---|
| The splice | 161 | 1,068 and 177 | 199 and 156 |
| **One whole half** | 188 | 778 and 182 | 186 and 133 |
| With the point before (9ab5566c) | 135 | 1,050 and 206 | 166 and 154 |
| The same, only if the span is a tenth of the range short | 153 | 826 and 186 | 187 and 137 |
| With a first point interpolated from it (bb6cae2d) | 135 | 954 and 189 | 159 and 138 |
| A third healthy server | 133 | 302 and 259 | 203 and 169 |

We expected fewer false pages, and got more. What is no longer stretched is shown for one more evaluation, as [Q49's proof](bugs/q49-a-pair-shows-a-burst-for-longer.md#why-no-fix-is-possible-for-all-of-it) says it must be. With a clock 3 s ahead, the first of the three also showed a burst 74 s after it came, in a range of a minute. So we took them out, and [P32](bugs/p32-a-pairs-rate-dips.md) stays open.

## What is left

These are the author's doubts. They come from reasoning, unless a run is named.

- `stamps.go`, `isNew` and `counters.go` are heuristics. A server with over 2% of jitter on most scrapes, whose partner has just returned, can be read as stamped for one interval. With skewed clocks that was a false reset, until [A12](bugs/a12-uneven-or-late-halves-of-a-pair.md). `up` gets no interval from its history.
- In a hold, two series of one scrape may have arrived up to different points, and so use different halves. That is not tested.
- The oracle of answers has no jitter, `up`, stale markers or offsets. It runs on one node, and without the ruler. The test of sealed history compares kernels with kernels.
- `tidemark-lab verify --pairs --varied` found a real bug with seed 301, and is not in CI.
