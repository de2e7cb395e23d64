# Q22: a pair with an interval of over ten minutes paged when only one half lost the target

Area: Queries, the UI and the commands

## How it showed

A second reader of [Q9](q9-slow-pair-counts-twice.md) gave a pair an interval of 15 minutes, and let one half fail scrapes while the other missed none. Of 400 random histories, 178 had an `up` of 0, and in 387 a stale marker ended the series. That is [Q4](q4-pair-pages-for-one-half.md) again. It is older than that fix of Q9.

## The cause

The merge saw intervals of up to half an hour when it chose among points, but only of ten minutes when it judged failures and stale markers. Beyond that it assumed a minute, so the healthy half seemed to have stopped.

## The fix

Where no shorter interval is seen, a failure is judged by the time since its own half's last scrape, and since [Q24](q24-a-slow-half-starts-with-a-failure.md) by the other half's interval too. A stale marker that comes over ten minutes after its half's last point ends nothing, if another half has sent within 31 minutes and has no marker since.

## The tests

`TestASlowPairPagesNobodyWhenOnlyOneHalfLosesTheTarget` in `internal/query` failed without the fix, for both `up == 0` and `absent`. In 150 of the random histories each, for two and three senders at 15 and 30 minutes, there is now no 0 and no marker.

## What it cost

If a target goes down and the preferred half finds that first, the 0 is shown only once the other has failed too, which can be an interval later.

## What failed first

We first left these failures out before the merge, as the others are. `TestThePointsOfAnyNumberOfHalvesDoNotDependOnTheRange` then failed, since a point depended on a failure near it, and that on points 31 minutes further. They are now left out after the merge.

## How it was attacked

A second reader asked as a rule does, with only the points that had been sent, and with mixed intervals. They found a page that never came ([Q23](q23-a-slow-pair-misses-a-page.md)), a false one and a missed one ([Q24](q24-a-slow-half-starts-with-a-failure.md)), and a false one between halves with different intervals ([Q26](q26-halves-with-different-intervals.md)). They only read the rule about stale markers: at worst it leaves a series for the five minutes that a query looks back. Both tests with two real Prometheus servers passed, before and after those fixes.
