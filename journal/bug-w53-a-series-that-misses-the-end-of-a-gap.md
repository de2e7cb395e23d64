# W53: a series that misses the end of a gap can seem whole

This bug is open.

## How it showed

[W52's page](bug-w52-counting-a-series-points-goes-wrong.md) suspected it from the code, and a test showed it. A host was left out for the first part of a gap, and had a point in only one of the gap's last two windows, because it ended or paused.
Then its recorder's interval went from one minute to two. Nearly two hours later its alert on an average paged for the hole.

## The cause

The windows in a gap are worked out from the recorder's present interval. W52's fix tells that it was shorter by a second point in the gap's last interval, which this series lacks.

## The fix

None has been built. A gap would have to keep the interval that it was made with, which changes the format of the rule state.
To ask for a point at the gap's very end would not be enough, since the host that pauses has one.

## The test

`TestASeriesThatMissesTheEndOfAGapDoesNotSeemWholeOnceItsRecorderIsSlower` in `ruler` shows both ways, and is marked as expected to fail.
W52's page also suspected a series that begins in the last interval. Our two tries at that gave no page, but they left the series out until the gap's end, so they do not rule it out.
