# W5: one point that was sent again and again held its tenant for good

Area: Late data

## How it showed

An exporter's own timestamp froze, and its scraper kept sending it. The watermark stood still for all six minutes, and the alert on the frozen series never fired.

## The cause

Each repeat counted as a backlog, and renewed a hold at that timestamp.

## The fix

An intake remembers when it first stored each late point of a stream (`heartbeat/repeats.go`). A repeat over a horizon later places no hold. It still does if the answer was slow, since its sender may not have heard it.

## The tests

`TestAPointThatIsSentAgainAndAgainHoldsNothing` on a real process. It fails on 18c2b0d, and passes now. `TestABacklogHoldsOnlyWhileItAdvances` has the cases that must still hold.

## What it cost

One look-up for each request that is late enough to hold, and 16,384 entries on each intake. Each intake learns for itself, so behind a load balancer the wait lasts until each has seen the point twice.

## What failed first

Nothing.

## How it was attacked

We tried a backlog that gains only a millisecond with each request.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
