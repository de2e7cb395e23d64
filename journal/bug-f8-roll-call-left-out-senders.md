# F8: the roll call left out small and slow senders

## How it showed

Also known as W10. One host of 200 knew only a node that was down for four minutes, and paged three times. So did senders that had last written over 62 s before the loss.

## The cause

A roll closed once nine tenths of its series had turned up, and looked back only 62 s.

## The fix

The wait for stranded series, from [F2](bug-f2-waits-ended-on-a-timer.md), lasts while a single one is missing, and looks back five minutes. That is as far as PromQL looks for a point, so a slower sender has gaps in good health too.

## The tests

`TestSmallAndSlowSendersOfALostNodeAreAwaited` and `TestASeriesThatKnowsOnlyALostNodeStaysIncomplete`. They fail on 18c2b0d, and pass now.

## What it cost

That of [F2](bug-f2-waits-ended-on-a-timer.md). The longer look back takes in more pods that ended without a stale marker.

## What failed first

Nothing.

## How it was attacked

A stale marker takes the place of the intake in what a series remembers. That could have made a series which often goes stale seem to roam, and so not be awaited. `TestStaleMarkersDoNotMakeASeriesRoam` guards against it.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
