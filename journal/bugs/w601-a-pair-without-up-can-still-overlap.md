# W601: without `up`, a pair showed a series beside its successor

Area: Queries, the UI and the commands

## How it showed

It was what [the digest of siblings](../siblings-by-their-times.md) had left of [T730](t730-a-change-of-label-without-witnesses.md)'s double counts. Where a pair's target had no readable `up`, a change of label could count twice for an interval or two. That happened in a rule, if the metric had over about 14,000 series there or a lost block held `up`. It happened in any answer if the target stamped its points and `track_timestamps_staleness` was on.

## The causes and the fixes

| Case | Cause | Fix |
|---|---|---|
| Too many siblings | A rule went on without witnesses, since failing it would lose its pages | It takes one in 256 of them. Any series that the same scrape has seen knows when the halves scraped. A series whose scrape is not in the sample has the rule read them all, in 32 slices |
| A lost block | Witnesses are sought up to half an hour back, and the rule reads ten minutes. So a block that it did not need hid `up` and the siblings alike | It asks again for just the time that it reads |
| Stamped points | A successor's first point and its predecessor's marker have different times, so nothing linked them, and the marker looked like a failed scrape | A failed scrape ends all of a target's series. So a marker that is out of step is linked to a sibling that began since the last point and has outlived the marker. The marker then goes by the scrape of that stamp |

A query still gives up beyond the bound, and says so with `overlap:`.

We weighed reading all siblings for every rule. A pair's own records have no `instance`, so 100,000 containers are one family, in which some series always begins. Each rule for one namespace would read 28 million points on each node.

The first link took any beginning before a marker, and failed three older oracles. Targets that share a job and an instance were linked when one recovered as the other failed. A beginning now counts only if the other half did not have the series already, and a marker only after three points.

## Two neighbours

- **One half's failed scrape hid a stamped series** for a few seconds, in 20 of the new oracle's 300 seeds, before this change too. The marker was excused only by a point of the other half from the last interval and a quarter, and a stamp can be older than its scrape. It is now enough that the other half has this one's last point.
- **A series that began in a half's last scrape before an outage,** whose `up` was lost, [appeared in the past when that half returned](w500-a-slow-series-of-the-second-half.md). It is now taken for a point of that scrape before and after the return, so the answer is the one that the `up` would have given. That answer lacks the series, as the speaking half does.

## What is left

[W2100](w2100-a-stamped-series-of-one-scrape.md).

## What it costs

`BenchmarkChangingTargets` ran three times each, alternately, on two cores of a busy machine. The graph of a changing pair's selector took 48 to 49 ms against 38 to 56 before on one node, and 99 to 111 against 86 to 106 on six. That is within the noise, but does not rule out a tenth more. Pairs that do not change took as long as before. The sample and the slices were not measured.

## The tests

`pair_unwitnessed_test.go` and `TestWithoutUpAStampedSeriesStandsBesideItsSuccessorNoLongerThanOnOneServer`, in `internal/query`. The oracle with uneven stamps passed 3,000 seeds. Before the fix over a third of its first 300 showed two roles for longer than one server.
