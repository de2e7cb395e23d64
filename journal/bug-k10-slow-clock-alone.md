# K10: a single node whose clock is slow, but not behind its logs, rejects good points

**This bug is open.** It is what [K2's fix](bug-k2-good-points-rejected.md) leaves.

## How it shows

A single node, or a whole cluster, has a clock that is over 10 minutes slow, and has never run with a later date. That happens at a first start, or when the clock stood still while the machine was off. Points get 400, "too far in the future", and senders drop them.

## The cause

Nothing contradicts the clock except the senders, and the node sees just what a sender with a fast clock would show it.

## The test

`TestANodeAloneWhoseClockHasAlwaysBeenSlowRejectsNoGoodPoint`.

## What was tried

A node that is alone now answers 503 once it has rejected over ten requests as too new, for 30 s, and has had no other. That bounds the loss (`TestANodeAloneStopsRejectingOnceEverySenderHasBeenAheadForAWhile`). The nodes of a cluster do not do so, since their clocks vouch for each other, and one bad sender at an idle intake would hold its tenant for good.

The first requests cannot be saved. A node whose clock is 11 minutes slow has the same disk, clock and requests as a right one whose first sender is 11 minutes fast, and that sender is promised a 400.
