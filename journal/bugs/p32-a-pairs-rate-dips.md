# P32: a pair's `rate` over a short range dips when one half takes over from the other

Area: Checking the fixes

**The stretch of a burst is fixed** by [the edges of a pair's windows](../edges-of-a-pair.md). The error of wrong clocks is a [limit](../../docs/guarantees.md#limits-of-a-pair). The sections from "How it showed" on describe the spliced timeline of 8159ec6b.

## The stretch

If both halves missed scrapes in one window, its points could leave out nearly two intervals, where one server's leave out one. Over four intervals a burst of 100 counted for up to 192, against 133. Such a window now takes in a point from before its range. `TestJoinedHalvesStretchABurstNoMoreThanOneServerDoes` passes unchanged. Some bursts are then shown for longer, as [Q49](q49-a-pair-shows-a-burst-for-longer.md#why-no-fix-is-possible-for-all-of-it) proves that they must be.

## How wrong clocks were settled

Where the halves do not overlap, a clock that is 1.5 s slow gives the same points as a true clock and a small burst between the halves' scrapes. A design that removed the first would lose the second. `TestAPairsBurstThatNeitherHalfHasSeenAloneIsNotTakenForAWrongClock` has that side. A second reader agreed with this part.

The fix of [Q310](q310-a-short-range-misses-a-burst-at-a-takeover.md) brings the same error to windows in which one half is whole, as 8159ec6b had it. Let the preferred half's last scrape be at 300 s, and the other's at 289, 304 and 319. Take many counters that each rise once, at evenly spread moments, and a rule over 30 s at 305 and 320 s.

- A counter that rises between 300 and 304 must be shown at 320, or its page is lost.
- One that rises between 289 and 300 was shown at 305. If it is shown again, a rule with a `for` pages falsely.

Each counter has the same points whether the other half's clock is true or 1.5 s slow, and so gets the same answer. But the first kind is 4 s of rises in one history and 5.5 s in the other. So the sum of their rates at 320 cannot be even in both. A design must lose pages, show for an interval longer what has had its time, or let a wrong clock put the rate off. Only the third leaves true clocks unharmed, and so we chose it. Measuring the clocks over many series would not help a query of one.

`TestAWrongClockPutsAPairsRateOffOnlyAcrossAChangeOfHalf` asserts the limit.

Second reading: agreed. A counter that rises once says nothing of the clocks, and its rise must be shown. An even counter alone could be corrected, but a correction for each series puts ratios off, as [Q52](q52-a-bound-on-rates-put-ratios-off.md) did. The error is that of 8159ec6b, lasts one range, and is 0.1% over a minute for clocks that are 50 ms apart.

## How it showed

The second checker's [new story](../promise-check-at-version-5.md) `pairs` has halves that scrape at different moments, which no fault test had had. Their counter rises evenly, and a rule pages if its `rate` over five intervals is off. With seed 530003 that rule paged twice, each time just after a half that had been dead came back. Both clocks were right, and no point was missing or late.

It needs no fault of a node. Let both halves scrape every 15 s, and the preferred one stop. The table has the lowest `rate` of a counter that rises by 1 a second, which either half alone gives as 1 throughout.

| The other half scrapes later by | `[30s]` | `[45s]` | `[1m]` | `[2m]` | `[3m]` and `[5m]` |
|---|---|---|---|---|---|
| 0.5 s | 0.03 | 0.52 | 0.68 | 0.86 | 1 |
| 4 s | 0.27 | 0.63 | 0.76 | 0.93 | 1 |
| 7.5 s | 0.50 | 0.79 | 0.85 | 1 | 1 |
| 13 s | 0.72 | 1 | 1 | 1 | 1 |

Over a minute, it is more than 1% too low for up to 19 s in all, in stretches that come once in each interval. So a rule can meet it at several evaluations in a row, and fire or resolve falsely. That breaks [promise S8](../../test/promises/PROMISES.md#sending). `irate` stayed right.

## The cause

PromQL extends a rate to the edge of its window only if the nearest point is within 1.1 average gaps of that edge. Otherwise it takes the series to begin or end there, and adds half a gap.
A change of half makes one gap short, which is the extra point of [Q17](q17-flaky-half-counts-extra.md). That lowers the average, so an ordinary distance to the edge passes for the series' end. From twelve intervals on, one short gap lowers it by less than that tenth.

## What failed first

We looked for another choice of points, in a model of that arithmetic. Of the five points of each half around a change we tried all 1,024 subsets, with a range of four intervals and the halves a fifth, a third and a half of an interval apart. The best subsets still dipped to 0.83, 0.85 and 0.85.
Leaving the extra point out makes a gap of over 1.1 intervals, and a window whose edge falls in that gap dips for the same reason. It would also bring back [Q6](q6-pair-has-no-rate.md). Moving points to other times was built for Q17, and made rates wrong.

So the merge cannot mend it.

## The fix

The merge now also says where it has changed halves after less than an interval, and what the halves' interval is there. We call that a *takeover*. In a window that has one, `rate`, `increase` and `delta` take the average gap to be no less than that interval. Every other window is computed as before, and no point is changed.

The nodes' kernels get the takeovers with the points. For Prometheus's engine they [travel with the points](../../docs/formats/query.md#halves-of-pairs), and its three functions are wrapped, as they are for deltas. Native histograms are corrected in both. It all begins at cluster version 6, so that every node gives the same answer. The exception is the time around a resharding, whose halves a coordinator merges itself. One of this release corrects those rates at any version.

The table has the lowest and highest `rate` of the same counter, every half second while the preferred half goes and comes back. It covers eight offsets from 0.5 to 14.5 s.

| The clocks differ by | | `[30s]` | `[45s]` | `[1m]` | `[2m]` |
|---|---|---|---|---|---|
| Nothing | Before | 0.03 to 1 | 0.52 to 1 | 0.68 to 1 | 0.86 to 1 |
| | After | 0.03 to 1 | 1 | 1 | 1 |
| 1.5 s | Before | 0.03 to 1.14 | 0.52 to 1.10 | 0.68 to 1.05 | 0.91 to 1.02 |
| | After | 0.03 to 1.14 | 0.90 to 1.10 | 0.95 to 1.05 | 0.98 to 1.02 |
| 7 s | Before | 0.03 to 1.64 | 0.55 to 1.45 | 0.69 to 1.23 | 0.90 to 1.08 |
| | After | 0.03 to 1.64 | 0.55 to 1.45 | 0.77 to 1.23 | 0.90 to 1.08 |

What remains with wrong clocks over three intervals or more is their difference, divided by the time between the window's first and last points.

That left a window whose points are less than an interval apart, as a range of two intervals has for as long as the short gap is. We tried stretching those too, by taking the last condition out of `kernel.pairInterval`. With true clocks `[30s]` was then exactly 1. But the window's whole rise is between two points of different halves, so their clocks' difference is stretched over all of it. With 1.5 s the highest rate rose from 1.14 to 1.75, and with 7 s from 1.64 to 2.75. So we left the condition in.

From cluster version 7, such a window [goes by one half's own points](q40-a-pair-stretches-a-burst.md#the-fix), or takes in the scrape before it. The table has the lowest and highest rate in 60 random rolling restarts at an interval of 15 s.

| The clocks differ by up to | | `[30s]` | `[45s]` | `[1m]` | `[3m]` |
|---|---|---|---|---|---|
| Nothing | Version 6 | 0.02 to 1 | 1 | 1 | 1 |
| | Version 7 | 1 | 1 | 1 | 1 |
| 1.5 s | Version 6 | 0.01 to 1.13 | 0.91 to 1.08 | 0.95 to 1.04 | 0.99 to 1.01 |
| | Version 7 | 0.91 to 1.08 | 0.95 to 1.04 | 0.97 to 1.03 | 0.99 to 1.01 |
| 7.5 s | Version 6 | 0.01 to 1.71 | 0.56 to 1.42 | 0.68 to 1.21 | 0.90 to 1.05 |
| | Version 7 | 0.50 to 1.42 | 0.75 to 1.25 | 0.83 to 1.17 | 0.95 to 1.05 |

### Wrong clocks

A window whose first and last points are of different halves is still off by the difference between their clocks, such as by 3% over a minute for 1.5 s. A step from one scrape to the next of the same half has no such error. So we kept a counter's slope over the window between the lowest and the highest of the halves' own steps, if those covered its whole rise. That is in the commit "kernel: keep a pair's rate among its halves' own steps, so that wrong clocks do not put it off".

An even counter then had one server's rate. But each series was corrected by a factor of its own, so the clocks' error no longer cancelled in a ratio of two rates. That was [Q52](q52-a-bound-on-rates-put-ratios-off.md), and we took the bound out again.

For rules on a single rate, we had counted pages in 3,000 new random histories, much as [on Q40's page](q40-a-pair-stretches-a-burst.md#is-version-7-better), with ranges of 30 s to 5 minutes and about 208,000 pages due. Rules were evaluated as the points came, which took up to 5 s. More thresholds were close to the usual rate, and more scrapes were missed by both halves, so the figures do not compare with those. Each cell has the false pages and the lost ones.

| The clocks differ by up to | Version 6 | Version 7 | With the bound |
|---|---|---|---|
| Nothing | 2,107 and 1,459 | 1,574 and 1,247 | 1,573 and 1,247 |
| 1.5 s | 2,997 and 1,523 | 2,307 and 1,336 | 1,983 and 1,334 |
| 7 s | 7,328 and 2,188 | 5,979 and 1,782 | 4,053 and 1,763 |

With the bound, no class of range and `for` had more false pages. With 7 s, three of the twelve lost more, by 5 in 198 at most. The count is `TestCountPages` in the commit "kernel: try four ways to take a pair's rate at a change of half, and count their pages".

## The tests

`TestAPairsRateDoesNotDipWhenTheOtherHalfTakesOver` in `internal/query` is the first case. It was marked as failing with 0.756, and now passes. `TestAPairsRateIsEvenAcrossEachChangeOfHalf` has both changes, histograms, the engine and reshardings. `TestTheNodesAndTheEngineAgreeOnTheRatesOfPairs` requires the same bits from both, whatever the range, in random histories. Two more check a series that really ends, and cluster version 5. `TestAPairsRateOverTwoIntervalsDoesNotDip` was marked as failing until junctions came, and [Q40's page](q40-a-pair-stretches-a-burst.md#the-tests) has their other tests.

A further attempt at wrong clocks must pass `TestAPairsBurstThatNeitherHalfHasSeenAloneIsNotTakenForAWrongClock` and `TestAPairsWrongClockCancelsInARatioOfRates`.

## What it cost

In a window with a takeover, the result is not what Prometheus computes from the same points, so a remote reader still sees the dip. A series that has a takeover in a query's range loses the kernel's fastest loop, and each takeover adds about 9 bytes to its points. We did not time either. With clocks 7 s apart, slightly more moments are over a tenth off than before, 1,517 and not 1,478 of 11,208 over a minute, since the dip had cancelled some that are too high.

A burst in a window with a takeover was stretched further than before, and in one of over 31 minutes still is. That is [Q40](q40-a-pair-stretches-a-burst.md).

## What is still open

A window whose first and last points are of different halves is off by the difference between their clocks. These tests are marked as failing:

- `TestAPairsRateIsEvenThoughItsClocksDiffer` has halves that overlap, and 1.03 over a minute for 1.5 s.
- `TestAPairsRateIsEvenWhereItsHalvesOwnStepsDoNotShowAWrongClock` has halves that do not overlap, one that begins, and a counter with uneven steps. The bound above mended none of those.
- `TestAPairsRateOverAnHourIsEvenThoughItsClocksDiffer` has a range of over 31 minutes.
- `TestAPairWhoseHalvesBothMissAScrapeIsNoWorseThoughItsClocksDiffer` is [below](#if-both-halves-miss-scrapes).

Where the halves do not overlap, no fix is possible. Let one half's last scrape be at 300 s, and the other's first at 304. The same points come from a counter that rises evenly and a wrong clock, and from true clocks and a counter that rose faster between 300 and 304. The first demands that the difference be left out. The second demands that it be shown, since any one server would have seen it.

The same holds at a half's return, since the other's next point may not have come when a rule is evaluated.

Where the halves overlap, that proof does not hold. But going by one half in every such window loses pages. Let one half scrape at 285 and 300 s and stop, and the other at 289, 304 and 319. A rule of `increase` over 30 s that is evaluated at 290, 305 and 320 has the rise until 285 at the first, and with one half's points only that from 304 on at the last. So at 305 it must be given all from 285 to 304, and neither half has that alone. An [attempt at Q49](q49-a-pair-shows-a-burst-for-longer.md#what-failed) lost bursts in a like way. We also built the higher of the two halves' own rates, which [made sums far too high](q51-a-pair-shows-a-burst-lower.md#what-failed). What is left to try is to measure the clocks' difference over many series, and correct them all alike.

At an interval of over ten minutes the merge lists no takeovers, so a range of over 31 minutes still dips there. That is part of what is open of [Q40](q40-a-pair-stretches-a-burst.md#what-is-still-open).

## If both halves miss scrapes

A rate can dip, or stretch a burst further, if both halves miss scrapes at about the same time. That is no fault of the pair. Nobody has then scraped for over an interval, and PromQL does the same for one server that has missed a scrape. `TestAPairWhoseHalvesBothMissAScrapeIsNoWorseThanOneServerThatDoes` requires no more than that with true clocks. Wrong ones add their error. With up to 7 s, the lowest rate in those histories is 0.60, where one server has 0.625.

## How it was attacked

The first version missed `histogram_count(rate(…))`, for which the engine wraps its series, and the test with histograms found that. Nobody else has checked the search among subsets.

A second reader took the takeovers out, and three tests failed. The story `pairs` held with the seed that had shown the bug, and so did the tests with real Prometheus servers. In random histories at intervals from 1 s to 10 minutes, the nodes and the engine gave the same bits, with offsets, `@` and subqueries, on one node and three, around reshardings, and beside series of one sender. A panel that was refreshed while points came ended as a fresh one does. For targets that stamp their own points, 1,719 of 10,826 rates were over 1% off, where 1,740 had been and one server has 1,711. An uneven counter showed [Q40](q40-a-pair-stretches-a-burst.md).

They also ran the rolling upgrade and `verify --pairs --items`, twice each. The first run of each broke promise 5 with `writes-stalled`, 60 and 9 times, and kept the others. Other work had saturated the machine's disk. In the upgrade, the median write took from 0.5 to 2.7 s around the stall and 0.03 s in a quiet spell, while reads took milliseconds. Writes were slow with the old release too, and so were those of a separate cluster at the same moments. With the nodes' folders in memory, both runs kept every promise.

Another reader checked the proof that no fix is possible for what is left. It had halves that overlap, for which it was wrong. It now covers only those that do not.

A third reader attacked the bound for wrong clocks, and found [Q52](q52-a-bound-on-rates-put-ratios-off.md).
