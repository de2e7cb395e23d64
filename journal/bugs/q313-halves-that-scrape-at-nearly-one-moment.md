# Q313: halves that scrape at nearly one moment can be joined though one is whole

Area: Checking the fixes

## Known issue

If a pair's halves scrape within a hundredth of an interval of each other, and the earlier has just missed a scrape, a window that ends between their next scrapes is joined from both. It then has the points of one healthy server to within that hundredth, but not one half's to the bit.

## How it showed

`TestAWindowIsOneWholeHalfIfThereIsOne` fails with `-pair.scale 40`. `TestAHalfIsWholeThoughItScrapesJustAfterTheOther` is marked as failing.

## The cause

`fallsShort` allows a hundredth for jitter, so the later half counts as having missed a scrape that is not quite due.

## What failed

We required that scrape to be due within the window. The oracle then passed at that scale. But it hid the newest point of a target that stamps its own with a few milliseconds of jitter, which is worse.
