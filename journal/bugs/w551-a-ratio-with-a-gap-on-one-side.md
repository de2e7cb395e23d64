# W551: a ratio paged for an SDK's gap on one of its sides

Area: Rules and the pager

**Fixed.** A rule divided what an SDK counts by what a Prometheus scrapes. In an outage of Tidemark's the SDK dropped its points and Prometheus kept them, so the ratio fell, and paged.

## The cause

Two sides that read the same times were taken to lack the same points.

## The fix

Such an alert is held if the other side has no gap in that outage, and has a point in the first half of this gap. Without the second condition, a series of errors that begins just after an outage would hold a true error ratio.

## The test

`TestARatioIsHeldOnlyIfTheGapIsOnOneSide`.
