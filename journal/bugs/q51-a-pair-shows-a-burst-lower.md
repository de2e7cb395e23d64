# Q51: a pair can show a burst lower than one server when a half takes over

Area: Checking the fixes

**What is left of this bug is settled,** as a [limit](../../docs/guarantees.md#limits-of-a-pair). [A pair now gives one whole half for each window](../one-whole-half.md). The sections after the next describe the spliced timeline that this replaced.

## How it was settled

A whole half stretches a burst exactly as one server does, so `TestAPairShowsABurstAsHighAsOneServerDoes` passes unchanged. [The proof below](#why-no-fix-is-possible) still holds: the sum of many bursts stays even only if some are shown less. They are now shown for less time, and not lower: by up to an interval and the difference of the clocks. Over two intervals that can be the whole burst, which the old code did not lose. Over four, at least one and a half intervals are left.

`TestAPairShowsABurstForLongEnoughThoughItsClocksDiffer` asserts the limit. The manual now advises ranges of four intervals.

Second reading: agreed that some bursts must be shown lower or for less time. Over 1 and 5 minutes the choice loses as many pages as the old one, 182 against 177. The proof does not say that a whole burst must be lost, which was [Q310](q310-a-short-range-misses-a-burst-at-a-takeover.md).

[Its fix](../edges-of-a-pair.md) takes the proof's other side again: such a burst is shown lower, and not for less time.

## How it showed

We found it by [counting the pages](q40-a-pair-stretches-a-burst.md#is-version-7-better) that a pair loses. Both halves scrape every 15 s, 11 s apart, and the preferred one ends at 300 s. A counter rises by 100 at 298 s. Either server alone gives 200 for `increase` over 30 s, at one evaluation in each 15 s. A rule that is evaluated at 297, 312 and 327 s gets only 115 from the pair. So with a threshold of 150 it never fires.

Of 896 such pages that both halves alone would send, the pair lost 53, in cluster version 6 and in 7. A third healthy server lost 3. Over a minute the pair lost 8 of 946, and over five minutes none of 976. With a `for` it is more, such as 47 of 896 over a minute with 30 s, where version 6 lost 42. The pair never showed less than the true rise, so a rule is not affected if the burst itself is over its threshold.

## The cause

PromQL stretches the rise between a window's first and last points over the whole window. One server's points leave out a whole interval. At a change of half a pair's can leave out less, so they are stretched less.

## What failed

To go by one half in every such window loses whole bursts, as the [attempt at Q49](q49-a-pair-shows-a-burst-for-longer.md#what-failed) did.

We built the higher of the two halves' own rates, where both are whole, in the commit "kernel: try four ways to take a pair's rate at a change of half, and count their pages". The marked test passed. In 3,000 random histories with true clocks, the lost pages went from 946 to 918, and the false ones from 1,187 to 1,212. Worse, it put off the sum of many counters that seldom rise, such as those of errors. With no change in traffic, that rose to 1.73 times the true rate over 30 s, and 1.24 times over a minute. So we took it back. `TestTheSumOfAPairsBurstsIsEvenAcrossAChangeOfHalf` fails with it.

## Why no fix is possible

Take the case above, with many counters that each rise once, at evenly spread moments. The evaluation at 297 s has the rises until 285, and that at 327 s those from 311 on. Each has 15 s of them, and doubles them. That leaves 26 s of rises to the evaluation at 312 s. If it doubles them all, their sum is 26/15 of the truth, and a rule about a rise in traffic pages falsely. If it leaves some to a later evaluation, that one is too high instead.

A counter that rises in those 26 s has the same points in a history in which a rule reads it alone, and in one in which its rate is recorded and summed with the others. The first demands 200 of each such counter, and the second 115 on average. We keep the answer that pages nobody falsely, and which is never below the true rise.

## The test

`TestAPairShowsABurstAsHighAsOneServerDoes` in `internal/query` is marked as failing.

## How it was attacked

A second reader checked the proof and its figures, and found no fault. The marked test's rise is one of those that it covers.
