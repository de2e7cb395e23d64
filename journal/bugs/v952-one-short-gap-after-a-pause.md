# V952: one short gap after a pause upset a pair's counts

Area: Queries, the UI and the commands

## How it showed

One of two real Prometheus servers was paused for 22 s. It then scraped at once, and again at its old moment. While the other's newest point was on its way, `count_over_time` of 30 s was 9 for 6. Release 0.4.0 had it right.
A test of that history found worse. If the other half died within two scrapes, a window stayed with the dead one for as long as it reached into the pause.

## The cause

The short gap passed for the pair's interval. So the ordinary gaps near it looked like missed scrapes, and a join took both halves' points. And no later scrape kept that pace, so a real hole was none.

## The fix

A point that comes early after a late one sets no pace, and a join leaves a half only at a gap that is unusual.
`TestOneShortGapAfterAPauseNeitherAddsPointsNorHidesATakeover` fails without either part. [The comparison of pages](../a-pair-keeps-its-pace.md#results) gives the same counts with it and without, 270 false and 87 lost in 840 histories of seed 952. It has no pauses.
