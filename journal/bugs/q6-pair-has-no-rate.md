# Q6: a pair had no `rate` for up to 20 s when its preferred half died

Area: Queries, the UI and the commands

## How it showed

With scrapes every 30 s, `rate(n[1m])` as a rule sees it was empty for 11 to 20 s, so a firing alert resolved. Part of the hole stayed in graphs for good. One server has no such hole.

## The cause

The merge kept a stand-in 45% of an interval away from the preferred half's points, so a change of half left a gap of up to one and a half intervals. And it waited for the other half's next point before it believed that the preferred one had stopped.

## The fix

We wrote the merge again for this bug and for [Q4](q4-pair-pages-for-one-half.md), [Q5](q5-pair-hides-points.md), [Q7](q7-pair-looks-like-a-reset.md), [Q8](q8-pair-depends-on-the-range.md) and [Q9](q9-slow-pair-counts-twice.md). It used to judge whole gaps by their times. Now it judges each of the other half's points by the times and values around it.

- A point that is about an interval from any preferred one is shown.
- One at the edge of a gap is shown if its own half goes on in that gap. If both halves have the gap, the target was away, and the point is only the same scrape again.
- At the newest end, it is also shown once the preferred half is 15 s overdue by the partition's clock, until its own half is overdue too. So the clock never changes the final answer.
- It is left out if it would look like a reset or a burst beside its neighbour.

**Which count is right?** One healthy server has N points, no two of them more than an interval apart. No choice among the halves' points has both properties. If the preferred half misses k scrapes, its gap is k+1 intervals long, and k points cut it into pieces of one interval only if they lie exactly on its own schedule. The other half has k+1 points there. Taking all of them makes `count_over_time` one too high across an outage, which was documented already. Taking k loses `rate`, and resolves alerts. We take all. Moving the stand-ins onto the preferred half's schedule would have given both, by showing times that nobody sent.

## The tests

`TestAPairHasARateWhileItsPreferredHalfDies` in `internal/query` is the first case. It failed without the fix. So did `TestAPairIsNoWorseThanOneHealthyServer`, which compares random histories with what one server would give. It has intervals from 1 s to 10 minutes, clocks up to half an interval apart, restarts and lost targets. Both tests with two real Prometheus servers in `test/e2e` pass. Four older tests have [new figures](../changed-fault-tests.md#a-change-of-half-adds-one-point).

## What it cost

One more point for each outage of the preferred half. A half that missed every third scrape therefore added a third to `sum_over_time`, until [Q17](q17-flaky-half-counts-extra.md) was fixed for such halves.

Reading a pair is about a sixth slower (`BenchmarkPairs`, three alternating runs on a busy machine). An hour's graph took 54 to 58 ms against 45 to 50, and a rule's window 19 to 24 ms against 16 to 19. A single sender's were within the noise.

A tenant with pairs can reuse a panel's cached steps only if they are over 32 minutes old, where it was 4.

## What failed first

Our first version looked for uneven times at both ends of a gap, and doubled a point of a slow, jittery pair. It also took halves that scrape within milliseconds of each other for a target that stamps its points, and counted 3,673 for 3,600. The older random tests caught both.

## How it was attacked

We ran the random comparison with 1,500 hosts for each interval, where the test has 25.

`tidemark-lab verify --pairs --panels --seed 11` kept every promise through 90 s of mixed faults, which included a resharding.

A second reader ran the first case again, and it passed. They also played 150 pairs forward in time for each of three intervals, with clocks up to half an interval apart and either half late by up to 15 scrapes. Asked as a rule asks, no window had a reset, an `irate` over three times the true rate, or no `rate` over three intervals. The extra point for each outage is a wrong answer if outages are many, and is open as [Q17](q17-flaky-half-counts-extra.md).
