# Q9: a pair that scraped every five minutes counted twice

**Part of this bug is [open](#what-is-still-open).**

## How it showed

Over 100 targets, `sum(sum_over_time(n[1h]))` was 1,752 and not 1,200.

## The cause

The halves were read three minutes beyond the range, so no interval could be taken to be longer, and each ordinary gap looked like a missed scrape.

## The fix

If three minutes around a point show no short interval, the merge looks fifteen and a half, and tells the reader, which reads that series again with the wider margin. That serves intervals of up to ten minutes, which is now documented.

Reading the wide margin always would have made a rule's window read about three times the points. It is one of six bugs in the merge of a pair, which [the page of Q6](bug-q6-pair-has-no-rate.md) describes as a whole.

## The tests

`TestAPairThatScrapesEveryFiveMinutesCountsOnce` in `internal/query` is the first case. It failed without the fix.

## What it cost

Pairs with intervals of over 72 s, and series that have just begun or ended, are read twice. A pair that scrapes less often than every ten minutes still counts twice.

## What failed first

Nothing.

## What is still open

A pair with an interval of over ten minutes counts twice, as `TestAPairThatScrapesEveryQuarterOfAnHourCountsOnce` in `internal/query` shows. Any fixed margin has such a bound. A margin that follows from the series has not been tried.

## How it was attacked

The random histories include intervals of 2, 5 and 10 minutes.

A second reader ran the first case again, and it passed. At an interval of 15 minutes, 16 scrapes count as 32, which is still open.
