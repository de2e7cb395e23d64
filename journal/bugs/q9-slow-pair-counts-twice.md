# Q9: a pair that scraped every five minutes counted twice

Area: Queries, the UI and the commands

**This bug is fixed.** [A pair now gives one whole half for each window](../one-whole-half.md). The sections after the next describe the spliced timeline that this replaced.

## How it was closed

A window of two intervals shows the interval by itself, however long that is. `TestAPairThatScrapesEveryTwoHoursCountsOnce` passes unchanged, and the oracle's histories include an interval of two hours. That a success excuses a failed scrape for 62 minutes at most is part of [Q26](q26-halves-with-different-intervals.md).

## How it showed

Over 100 targets, `sum(sum_over_time(n[1h]))` was 1,752 and not 1,200.

## The cause

The halves were read three minutes beyond the range, so no interval could be taken to be longer, and each ordinary gap looked like a missed scrape.

## The fix

If three minutes around a point show no short interval, the merge looks fifteen and a half, and tells the reader, which reads that series again with the wider margin. That serves intervals of up to ten minutes. If it finds none of those either, it looks at the stored points within 31 minutes, which the reader has by then. That serves intervals of up to half an hour.

A point that has no neighbour in its half even then, but is followed by one of another half, makes the reader fetch 62 minutes before it. If the halves take turns there at one interval, the earlier of each two near points is left out, whichever half is preferred. That serves intervals of up to an hour. It needs to look no further ahead than before, so cached steps settle as soon as they did, and a half that dies leaves no gap.

Reading the wide margin always would have made a rule's window read about three times the points. It is one of six bugs in the merge of a pair, which [the page of Q6](q6-pair-has-no-rate.md) describes as a whole.

## The tests

`TestAPairThatScrapesEveryFiveMinutesCountsOnce` in `internal/query` is the first case. It failed without the fix. `TestAPairThatScrapesEveryQuarterOfAnHourCountsOnce` was marked as failing, and now passes. `TestManyHalvesThatRunAtOnceCountOnce` in `internal/shard/pair` has half an hour. `TestAPairThatScrapesEveryHourCountsOnce` was marked too, and now demands the exact count, across a resharding. `TestAPairThatScrapesUpToAnHourApartLooksLikeOneSender` has random outages, and `TestAnHourlyPairCountsOnceThoughItIsForgottenBetweenScrapes` in `internal/shard` has blocks.

## What it cost

Pairs with intervals of over 72 s, and series that have just begun or ended, are read twice, and those whose points stand alone three times. Every query of a pair searches the index 62 minutes back and not 31. Queries of pairs are slower for 62 minutes after a resharding and not 31, and fetch up to half as much again there. We did not time either.

At an interval of over half an hour, a series' first scrape counts twice, and so can the first after an outage of a half. A rule sees the earlier of two near points until the later has come.

## What failed first

Nothing.

## What is still open

A pair with an interval of over an hour counts twice, as `TestAPairThatScrapesEveryTwoHoursCountsOnce` in `internal/query` shows, and its `up` is 0 at times if only one half fails. Within any fixed margin, one scrape of a slower pair looks like a series that each half saw once, whose points [must both be shown](q5-pair-hides-points.md).

We built a margin that follows the series, in `37f54b76`: only a point that stands alone read 25 hours back, and half of that ahead. The marked test passed, and so did all others in `internal/query`. But the cache and the coordinator must choose their margins before they have seen any series, so pairs that scrape every 15 s paid for it. A panel of six hours reused none of its 361 steps, where it had reused 328. And `sum(rate(n[5m]))` over ten series was refused for its memory on a node with 4 MiB for queries, ten minutes after a resharding and still six hours after it, where it had been answered. A rule that is refused pages nobody, which is worse than this bug, so we took it back.

We then built one that looks only back, in `862a2a2d`. It leaves out the later of two near points, so a half that dies leaves no gap, and neither the cache nor the seam of a resharding needs a wider margin. The marked test passed, and so did those of hourly pairs and of a pair's memory. But a series' partners are found before any point is read, so every query of a pair had to search the index 25 hours back. For 200 pairs that scrape every minute, each of which is replaced after two hours, reading the last five minutes took 2.6 to 2.8 ms in three runs, where it had taken 1.3 to 1.4. Every rule of a pair also came to need a day of blocks, and [waits while one that it needs is lost](d15-lost-block-stops-a-group.md). It did not mend `up`, or the scrapes after a resharding. So we took that back too.

Searching only when a point stands alone would not spare them, since the first point of every new series does.

Storing the longest interval of each tenant's pairs would make only such a tenant pay. But a shard cannot learn that interval as points come, because it forgets a series after 20 idle minutes, and applying an entry may not read the disk. So each scrape of a slow pair is a new series to it. That leaves a tenant's setting, or learning the interval when a day's blocks are merged, until when the pair would count twice. The second has not been tried.

We built the setting, in `802c3b1e`. A tenant that named its interval, of up to a day, had its pairs counted once, also across a resharding and with the cache. On a real node a pair with an interval of two hours counted 12 points in a day, and not 24. But the marked test still failed, since nothing changes for a tenant that has not found the setting, and a tenant that sets it pays for its fast pairs too. So it is a new feature that works around the bug, and no fix. We took it back before anybody else had attacked it. It is the place to begin if somebody needs such pairs.

## How it was attacked

The random histories include intervals of 2, 5 and 10 minutes.

A second reader ran the first case again, and it passed. At an interval of 15 minutes, 16 scrapes counted as 32, which has been mended since. That part is new. A second reader tried 400 random histories each at 5, 15 and 30 minutes, in which one half missed nothing. With true clocks a pair had no gap and no reset. But from 15 minutes on it paged for one half's failures, which was [Q22](q22-a-slow-pair-pages-for-one-half.md). The part for intervals of up to an hour is newer. A second reader saw its test fail without it, and [compared the merge with that of `16d2cac`](q27-a-flaky-half-was-taken-for-a-slow-one.md#the-tests) at ordinary intervals. They also compared the limits on memory and points that a short query passes, with a healthy pair, a flaky one and a single sender, and 10 and 45 minutes after a resharding. Series that had ended made a difference, which was [Q28](q28-ended-series-took-a-pair-querys-memory.md). The longer seam does too, on a node with very little memory for queries. For 40 pairs with an interval of 15 s, 256 KiB is enough in the hour after a resharding, and at 5 s it takes 512 KiB. On `16d2cac` it took 128 and 384 KiB after 10 minutes, and 64 KiB after 45. They made no new histories of hourly pairs.

A second reader ran the attempt that looks only back. The tests that this page names passed. `TestThePointsOfAnyNumberOfHalvesDoNotDependOnTheRange` in `internal/shard/pair` failed, so the attempt was not complete in that respect either. They did not repeat the timings, whose program was not kept.
