# Q22: a pair with an interval of over ten minutes paged when only one half lost the target

## How it showed

A second reader of [Q9](bug-q9-slow-pair-counts-twice.md) gave a pair an interval of 15 minutes, and let one half fail scrapes while the other missed none. Of 400 random histories, 178 had an `up` of 0, and in 387 a stale marker ended the series. That is [Q4](bug-q4-pair-pages-for-one-half.md) again. It is older than that fix of Q9.

## The cause

The merge saw intervals of up to half an hour when it chose among points, but only of ten minutes when it judged failures and stale markers. Beyond that it assumed a minute, so the healthy half seemed to have stopped.

## The fix

Where no shorter interval is seen, a failure is judged by the time since its own half's last scrape. A stale marker that comes over ten minutes after its half's last point ends nothing, if another half has sent within 31 minutes and has no marker since.

## The tests

`TestASlowPairPagesNobodyWhenOnlyOneHalfLosesTheTarget` in `internal/query` failed without the fix, for both `up == 0` and `absent`. In 150 of the random histories each, for two and three senders at 15 and 30 minutes, there is now no 0 and no marker.

## What it cost

If a target goes down and the preferred half finds that first, the 0 is shown only once the other has failed too, which can be an interval later. `up == 0` looks back five minutes, so it can miss an outage of a single scrape. `min_over_time` over two intervals does not.

## What failed first

We first left these failures out before the merge, as the others are. `TestThePointsOfAnyNumberOfHalvesDoNotDependOnTheRange` then failed, since a point depended on a failure near it, and that on points 31 minutes further. They are now left out after the merge.

## How it was attacked

No second reader has attacked it yet.
