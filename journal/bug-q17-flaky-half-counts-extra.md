# Q17: a preferred half that often misses a scrape makes a pair count too many

**This bug is open.**

## How it shows

The preferred half misses every third scrape, and the other misses none. `count_over_time` and `sum_over_time` are a third too high.

## The cause

Since the fix of [Q6](bug-q6-pair-has-no-rate.md), each outage of the preferred half adds a point, however short it is.

## The test

`TestAPairCountsOnceThoughItsPreferredHalfOftenMissesAScrape` in `internal/query`.

## What was tried, and what is planned

The earlier merge kept the count, and lost `rate` over two intervals, so that firing alerts resolved. That was worse. Where both halves miss scrapes, no choice among their points keeps both, as the page of Q6 shows. Where one half is whole, showing only that one would, but the choice must not depend on the range that is read. That has not been tried.
