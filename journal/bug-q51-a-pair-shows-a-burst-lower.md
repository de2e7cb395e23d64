# Q51: a pair can show a burst lower than one server when a half takes over

**This bug is open.**

## How it showed

We found it by [counting the pages](bug-q40-a-pair-stretches-a-burst.md#is-version-7-better) that a pair loses. Both halves scrape every 15 s, 11 s apart, and the preferred one ends at 300 s. A counter rises by 100 at 298 s. Either server alone gives 200 for `increase` over 30 s, at one evaluation in each 15 s. A rule that is evaluated at 297, 312 and 327 s gets only 115 from the pair. So with a threshold of 150 it never fires.

Of 896 such pages that both halves alone would send, the pair lost 53, in cluster version 6 and in 7. A third healthy server lost 3. Over a minute the pair lost 8 of 946, and over five minutes none of 976. With a `for` it is more, such as 47 of 896 over a minute with 30 s, where version 6 lost 42. The pair never showed less than the true rise, so a rule is not affected if the burst itself is over its threshold.

## The cause

PromQL stretches the rise between a window's first and last points over the whole window. One server's points leave out a whole interval. At a change of half a pair's can leave out less, so they are stretched less.

## What is left to try

Nothing has been built for it. To go by one half in every such window loses whole bursts, as the [attempt at Q49](bug-q49-a-pair-shows-a-burst-for-longer.md#what-failed) did. The higher of the two halves' own rates would do where both are whole, and [P32](bug-p32-a-pairs-rate-dips.md#what-is-still-open) could use the same.

## The test

`TestAPairShowsABurstAsHighAsOneServerDoes` in `internal/query` is marked as failing.
