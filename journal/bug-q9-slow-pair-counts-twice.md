# Q9: a pair that scraped every five minutes counted twice

**Part of this bug is [open](#what-is-still-open).**

## How it showed

Over 100 targets, `sum(sum_over_time(n[1h]))` was 1,752 and not 1,200.

## The cause

The halves were read three minutes beyond the range, so no interval could be taken to be longer, and each ordinary gap looked like a missed scrape.

## The fix

If three minutes around a point show no short interval, the merge looks fifteen and a half, and tells the reader, which reads that series again with the wider margin. That serves intervals of up to ten minutes. If it finds none of those either, it looks at the stored points within 31 minutes, which the reader has by then. That serves intervals of up to half an hour.

Reading the wide margin always would have made a rule's window read about three times the points. It is one of six bugs in the merge of a pair, which [the page of Q6](bug-q6-pair-has-no-rate.md) describes as a whole.

## The tests

`TestAPairThatScrapesEveryFiveMinutesCountsOnce` in `internal/query` is the first case. It failed without the fix. `TestAPairThatScrapesEveryQuarterOfAnHourCountsOnce` was marked as failing, and now passes. `TestManyHalvesThatRunAtOnceCountOnce` in `internal/shard/pair` has half an hour.

## What it cost

Pairs with intervals of over 72 s, and series that have just begun or ended, are read twice.

## What failed first

Nothing.

## What is still open

A pair with an interval of over half an hour counts twice, as `TestAPairThatScrapesEveryHourCountsOnce` in `internal/query` shows. Within any fixed margin, one scrape of a slower pair looks like a series that each half saw once, whose points [must both be shown](bug-q5-pair-hides-points.md).

A margin that follows the series was worked out on paper, and not built. Any point without a neighbour would have to look far back, which for a short-lived pod finds nothing, and makes rules depend on old blocks in the bucket. To fill gaps it would have to look as far ahead, so no cached step of such an answer would be settled. And the halves would have to be fetched for as long around a resharding. Doubling the fixed margin would serve an hour, but no panel of an hour could then reuse a step.

## How it was attacked

The random histories include intervals of 2, 5 and 10 minutes.

A second reader ran the first case again, and it passed. At an interval of 15 minutes, 16 scrapes counted as 32, which has been mended since. That part is new. A second reader tried 400 random histories each at 5, 15 and 30 minutes, in which one half missed nothing. With true clocks a pair had no gap and no reset. But from 15 minutes on it paged for one half's failures, which was [Q22](bug-q22-a-slow-pair-pages-for-one-half.md). They did not try to mend the hourly pair.
