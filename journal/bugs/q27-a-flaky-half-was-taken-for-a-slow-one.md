# Q27: a half that had missed scrapes was taken for a slower one, which delayed pages

Area: Queries, the UI and the commands

## How it showed

A second reader of [Q26](q26-halves-with-different-intervals.md) gave the same random histories to the merge and to that of `16d2cac`. Both halves had one interval. If one missed two of its last five scrapes and then died, the other's failures were shown two scrapes later than before. At an interval of two minutes, `up` could have no point for five minutes, so `absent(up)` was true while a half was sending.

## The cause

Since the fix of Q26, a half excuses failures for one and a quarter of its own interval. That was estimated from the longest of some recent gaps, which is a multiple of the true one if scrapes are missed.

## The fix

The excuse also ends after one and a quarter of the shortest gap between that half's last five points within a quarter of an hour.

## The tests

`TestAHalfThatMissesScrapesIsNotTakenForASlowerOne` in `internal/shard/pair` failed without the fix.

The comparison was run again: 450 histories of two halves at each of six intervals from 5 s to two minutes, read every half interval with the points sent by then. None had more time with `up` at 0 outside the target's outage, more time without the series or without a rate that one half had, more gaps, or more points of a counter. One paged a minute later, because all that the dying half had sent within a quarter of an hour was two points, six minutes apart.

## What it cost

A half whose interval has just been made longer excuses a faster one only from its fourth long gap on. A series with a failure that is excused in this way is read twice.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and saw the test fail. They then gave the slower half one short gap, as after a restart, and the fix made the false page two to five times as long. That is [Q29](q29-a-change-of-rhythm-was-taken-for-missed-scrapes.md).

They also measured the first cost above. When one half went from 15 s to a minute while the other had lost the target, `up` was 0 for 230 s, and for 110 s without the fix. Going to five minutes, it was 1,160 s and 860 s. That stays: until then, the points are those of a half that misses scrapes.
