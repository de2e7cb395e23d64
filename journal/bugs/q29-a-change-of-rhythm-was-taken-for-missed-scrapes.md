# Q29: one short gap of a slow half made a false page last for several of its scrapes

Area: Queries, the UI and the commands

## How it showed

We found it by attacking the fix of [Q27](q27-a-flaky-half-was-taken-for-a-slow-one.md). One half scraped every 15 s and had lost the target. The other scraped every minute and missed nothing, but once moved its scrapes to other moments, as a server may when it restarts. `up` was 0 for 200 s, where it had been for 30 s before that fix.

## The cause

The shortest of a half's last four gaps was taken for its true interval, and the longer ones for missed scrapes.

## The fix

Missed scrapes leave a half in its rhythm. So a short gap now counts only if the half's longer ones are a multiple of it, or it is a multiple of the other half's interval.

## The tests

`TestOneShortGapDoesNotEndASlowHalfsExcuseForLong` in `internal/shard/pair` failed without the fix. We also moved the scrapes by 100 random amounts for each interval. This is the mean time for which `up` was 0:

| The slow half's interval | Before the fix of Q27 | With it | Now |
|---|---|---|---|
| A minute | 30 s | 153 s | 44 s |
| Two minutes | 112 s | 349 s | 139 s |
| Five minutes | 288 s | 542 s | 330 s |

Some gaps fit by chance, and the one scrape after any short gap is still taken to be overdue early. That is part of what is left of [Q26](q26-halves-with-different-intervals.md).

To check that Q27 has not come back, a half missed a third of its scrapes and died, in 1,800 random histories at 15 s, a minute and two minutes, with scrapes up to half a second late. The mean delay of the page, and the time without `up`, were the same as with the fix of Q27.

## What it cost

A half that misses scrapes, and is also out of its rhythm by over a 20th of an interval, can delay a page as it did before the fix of Q27.

## What failed first

The first version asked only whether the longer gaps were a multiple of the short one. A half with gaps of two and three intervals then passed for a slow one, and `up` was absent for a minute more in those histories. The test first had a gap of 90 s, which fits 15 s by chance.

## How it was attacked

A second reader let every short gap count again, and the test failed. 30,000 random histories, with gaps from a millisecond to half an hour, caused no panic.

They also aimed at the gaps that fit by chance. Beside a half of 15 s, one gap of 0.4, 0.7 or 15 s still made `up` 0 for 230 to 250 s if the slow half scraped every minute, where gaps of 1.7, 7 and 23 s gave 30 to 50 s. If it scraped every five minutes, 23 s fitted too, and those four gave 1,120 to 1,180 s. That stays part of Q26.
