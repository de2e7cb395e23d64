# Q313: halves that scrape at nearly one moment can be joined though one is whole

Area: Checking the fixes

**Fixed** for halves that have both scraped lately. The rest is settled, as a [limit](../../docs/guarantees.md#limits-of-a-pair).

## How it showed

If the halves scraped within a hundredth of an interval of each other, and the earlier had just missed a scrape, a window that ended between their next scrapes was joined from both. `TestAWindowIsOneWholeHalfIfThereIsOne` failed with `-pair.scale 40`.

## The cause

`fallsShort` allows a hundredth for jitter, so the later half counts as having missed a scrape that is not quite due.

## What failed

We required that scrape to be due within the window. The oracle then passed at that scale. But it hid the newest point of a target that stamps its own with a few milliseconds of jitter, which is worse.

## The fix

A target that stamps its points gives both halves the same time for a scrape. So there is no allowance if the last scrape that both have has two different times. The oracle passes with `-pair.scale 40`, and so does `TestAHalfIsWholeThoughItScrapesJustAfterTheOther`.

## What no design can mend

One half has 10.05, 20.05 and 30.05 s, and the other's first point is at 40. At 40 s, the first may be whole and about to scrape, which demands its points alone. Or the target stamps its points with some jitter, and the first half has missed the one at 40, which demands that it be shown. We show it, since it is a true measurement in both histories, and is at most a hundredth of an interval early. `TestHalvesThatHaveNeverOverlappedAreJoinedWithinTheirJitter` asserts that.

Second reading: agreed. The two histories have the same points until the window's end, and a rule cannot wait for the next without being later than one server. What is shown was really measured, and a count is one too high for a hundredth of an interval.
