# W7: new series in a backlog were given up while it was arriving

Area: Late data

## How it showed

A pod moved to another machine during an outage, with no gap. That agent replayed at twice real time, and `absent(up{job="api"})` paged.

## The cause

A backlog held the series that had never been seen for one horizon, though it says exactly how far its sender has got.

## The fix

A backlog has strangers, as a failure does: see [H8](h8-new-series-behind-a-waiting-sender.md). [W5](w5-repeated-point-held-for-good.md) had to be mended first, or one frozen timestamp would have held those alerts for good.

## The tests

`TestANewSeriesInABacklogIsAwaited` on a real process. It fails on 18c2b0d, and passes now.

## What it cost

A tenant's wide alerts are as late as its slowest backlog.

## What failed first

Nothing.

## How it was attacked

Only by the attacks on H8.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
