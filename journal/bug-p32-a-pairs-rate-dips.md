# P32: a pair's `rate` over a short range dips when one half takes over from the other

**This bug is open.**

## How it showed

The second checker's [new story](promise-check-at-version-5.md) `pairs` has halves that scrape at different moments, which no fault test had had. Their counter rises evenly, and a rule pages if its `rate` over five intervals is off. With seed 530003 that rule paged twice, each time just after a half that had been dead came back. Both clocks were right, and no point was missing or late.

It needs no fault of a node. Let both halves scrape every 15 s, and the preferred one stop. The table has the lowest `rate` of a counter that rises by 1 a second, which either half alone gives as 1 throughout.

| The other half scrapes later by | `[30s]` | `[45s]` | `[1m]` | `[2m]` | `[3m]` and `[5m]` |
|---|---|---|---|---|---|
| 0.5 s | 0.03 | 0.52 | 0.68 | 0.86 | 1 |
| 4 s | 0.27 | 0.63 | 0.76 | 0.93 | 1 |
| 7.5 s | 0.50 | 0.79 | 0.85 | 1 | 1 |
| 13 s | 0.72 | 1 | 1 | 1 | 1 |

Over a minute, it is more than 1% too low for up to 19 s in all, in stretches that come once in each interval. So a rule can meet it at several evaluations in a row, and fire or resolve falsely. That breaks [promise S8](../docs/promises.md#sending). `irate` stayed right.

## The cause

PromQL extends a rate to the edge of its window only if the nearest point is within 1.1 average gaps of that edge. Otherwise it takes the series to begin or end there, and adds half a gap.
A change of half makes one gap short, which is the extra point of [Q17](bug-q17-flaky-half-counts-extra.md). That lowers the average, so an ordinary distance to the edge passes for the series' end. From twelve intervals on, one short gap lowers it by less than that tenth.

## What was tried

We looked for another choice of points, in a model of that arithmetic. Of the five points of each half around a change we tried all 1,024 subsets, with a range of four intervals and the halves a fifth, a third and a half of an interval apart. The best subsets still dipped to 0.83, 0.85 and 0.85.
Leaving the extra point out makes a gap of over 1.1 intervals, and a window whose edge falls in that gap dips for the same reason. It would also bring back [Q6](bug-q6-pair-has-no-rate.md). Moving points to other times was built for Q17, and made rates wrong.

So the merge cannot mend it. One fix is left to try, and was not built: `rate`, `increase` and `delta` could judge the edges of a pair's window by the halves' own interval. The merge would have to hand that to `query/kernel` and to Prometheus's engine, which has no place for it, and the result would differ from what Prometheus computes from the same points.

## The test

`TestAPairsRateDoesNotDipWhenTheOtherHalfTakesOver` in `internal/query` is marked as expected to fail. It gets 0.756. The story `pairs` fails for its rule `Rate` whenever a window meets a dip.

## How it was attacked

There is no fix to attack. No second reader has checked the search.
