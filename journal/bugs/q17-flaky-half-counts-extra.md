# Q17: a preferred half that often missed a scrape made a pair count too many

Area: Queries, the UI and the commands

**This bug is fixed.** [A pair now gives one whole half for each window](../one-whole-half.md). The sections after the next describe the spliced timeline that this replaced.

## How it was closed

If one half is whole, a count is that half's. `TestAPairCountsOnceThoughItsPreferredHalfMissesAScrapeEveryHalfHour` passes unchanged. If neither is, a cut leaves a gap of between half an interval and one and a half, so cuts add no points on average. Where both halves missed one scrape in 30, a count of 80 was off by 3 at most.

## How it showed

The preferred half missed every third scrape, and the other missed none. `count_over_time` and `sum_over_time` were a third too high.

## The cause

Since the fix of [Q6](q6-pair-has-no-rate.md), a change to the other half and back adds a point, however short the outage is. The merge went back to the preferred half at every chance.

## The fix

The merge no longer goes back for a *short run*: points of a half between two of its outages, while a less preferred half misses nothing, if all that lies within a quarter of an hour. For `up`, a 0 is an outage too. So a half that misses a scrape every few minutes is not shown at all, and the answer is that of the healthy server. Gaps stay as short as they were, so Q6 stays fixed.

Short runs are found among the stored points, so they do not depend on the range. A reader that sees a sign of one in its narrow margin reads the series again with the widest.

We did not make the merge wait some time after each outage, because that would change the answer for every restart, and add nothing for a flaky half.

## The tests

`TestAPairCountsOnceThoughItsPreferredHalfOftenMissesAScrape` in `internal/query` is the first case. It was marked as failing, and now passes. `TestAPairIsNoWorseThanItsHalfThatMissesNothing` has random misses and failures, at intervals from 1 s to 2 minutes and across a resharding. It requires the count of one server, within one, and a `rate` over two intervals at every moment. One assertion of a fuzz test [had to change](../changed-fault-tests.md#short-runs-of-the-preferred-half-are-left-out).

Both tests with two real Prometheus servers in `test/e2e` pass. `tidemark-lab verify --pairs --panels --seed 4127` kept every promise through 90 s of mixed faults, with a resharding.

## What it cost

A pair is read twice, the second time with 31 minutes on either side, if the preferred half has had an outage near the range. So is a short range that is not at the present, or whose interval is over 40 s. `BenchmarkPairs` has neither, and was within the noise in three alternating runs: 13 to 15 ms for a graph and 7 to 8 for a rule, before and after.

The newest run is shown until it has ended, so a later graph can have the other half's points where a rule saw the preferred one's.

## What failed first

Nothing.

## What is still open

An outage still adds one point if the run before it was longer than that quarter of an hour, or if the other half missed a scrape too. With a healthy other half that is at most one in about 60 at an interval of 15 s, and one in 12 at a minute. From an interval of four minutes on, no run is short. `TestAPairCountsOnceThoughItsPreferredHalfMissesAScrapeEveryHalfHour` shows it.

No choice among the points that were sent can mend all of it. Let each half miss one scrape in turn, for ever. A merge that leaves no gap of over an interval must change halves each time. A change there and back takes two steps which add up to one interval, so it adds a point. Leaving that point out brings back Q6, which resolved firing alerts. Where one half is whole, a longer short run would make the error smaller, but only a margin without bound would make it 0: where both halves are whole as far as the merge looks, it shows one of them, and that one may be the one that misses a scrape further on.

That leaves points that nobody sent, and we built that too, in `f58ed331`. The points that stand in for a short outage were moved to the times of the missed scrapes, and the one too many was left out. The marked test passed, with 960 points and not 968. But with halves 7 s apart, a counter that rises by exactly 1 a second had an `irate` from 0.53 to 1.47, and a `rate` over a minute of up to 1.16, where both had been exactly 1. That is a false page for a count that was under 1% too high. It also failed three tests in `internal/shard/pair`, one of them that no point of an uneven series is hidden. We took it back. Interpolating would keep that rate, but would give a gauge values that it never had, such as an `up` or a status code between two others, so we did not build it.

Since the fix of [P32](p32-a-pairs-rate-dips.md), a function knows where the halves change, so the point can be left out of counts and sums alone, and `rate` keeps it. We built that for the nodes' kernels, in `ec98c8bf`: `count_over_time` and `sum_over_time` skipped the point of every second takeover in their window. The marked test passed. But the skipped point is a measurement too. For a gauge that was 1 at the preferred half's first scrape after an outage and 0 otherwise, `max_over_time` was 1 and `sum_over_time` was 0, so an alert on that sum would never page. And of 4,772 measurements that targets had stamped themselves, of which each half got four in five, it counted 4,722, where the merge alone counts 4,761. Correcting only the count would let a sum divided by a count exceed the highest value. We took it back.

Since the fix of [Q40](q40-a-pair-stretches-a-burst.md#the-fix), a rate can go by one half's own points. We did not build that for counts and sums. A rate takes a half only if it reaches as far as the merged points, so it leaves no rise out. The windows with a point too many are those in which the merged points reach further than either half's. A sum from one half would leave out a measurement that the graph shows, as the last attempt did.

## How it was attacked

A second reader ran 1,500 random histories each at 15 s and at a minute, with true and with skewed clocks, in which either half missed nothing and the other came and went. None had a reset, a stale marker or a 0 of `up`, and with true clocks none had a gap of over an interval. The most points for 200 scrapes were 207, where the old merge had 271.

They also cut 400 such histories off at 30 moments each, with the flaky half up to four intervals late, as a rule would meet them. With true clocks the newest two intervals always had two points. With skewed ones, one of the 12,000 did not, and four with the old merge.

A second reader ran the attempt that skips takeovers. The marked test passed, and `TestAPairCountsOnceWhileEachHalfDiesInTurn` failed. They did not repeat the measurements, whose programs were not kept.
