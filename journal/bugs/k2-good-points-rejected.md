# K2: a node that was out of service for its clock answered 400 to good points

Area: Clocks

## How it showed

A node that started 11 minutes behind, or over a retention ahead, was not ready. Senders that reached it anyway got "too far in the future" or "too old" for every write, and dropped the points.

## The cause

Timestamps were judged while decoding, and a request with nothing left was answered before anything asked whether the intake's time counted.

## The fix

The decoder notes that it has left out a point for its timestamp. The intake then asks `Sender.CheckRejection`, and answers 503 for the whole request if it is outvoted, is not heard by the partitions, or has a time that is in doubt. How old a point may be goes by [the earliest time](s3-wrong-date-deletes-history.md).

Waiting for the partitions first, as a write does, would have missed backfills, two clocks that dispute, and a single node that is behind its logs.

## The tests

`TestANodeThatIsOutvotedRejectsNoGoodPoint` is the case that first showed the bug. It and `TestANodeAloneWithAnOldDateRejectsNoGoodPoint` fail with a binary of 18c2b0d, and pass now. `TestAPointFromTheFutureIsStillRejected` guards the 400.

## What it cost

Two comparisons for each request. A sender whose points really are out of range is told to retry for as long as the doubt lasts, and holds its tenant meanwhile.

## What failed first

Nothing.

## How it was attacked

With a single node, and with two that dispute. [One case is left](k10-slow-clock-alone.md): a single node whose clock is slow, but not behind its logs, sees just what a sender with a fast clock would show it, and answers 400.

A second reader ran the first cases again, and they passed. Good points still got 400 once [lines without timestamps](k12-lines-without-timestamps.md) or [one agent on the same machine](k22-one-agent-vouches-for-an-old-date.md) had vouched for an old date. Both are fixed.
