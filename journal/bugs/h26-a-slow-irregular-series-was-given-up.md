# H26: a slow, irregular series was given up just after its sender had returned

Area: Late data

## How it showed

In a unit test, a host wrote every 45 to 80 s. Its requests failed for 90 s, and it then sent its newest point first. Within 20 s the series' watermark had passed a point that the sender still held, so an alert on it could page early. A sender is promised a horizon for that.

## The cause

The fix of [H23](h23-an-irregular-series-waited-too-long.md) gave up each moment of an ordinary stretch once that moment was a horizon behind. The longer the stretch, the less of that was left when the sender went on at its end.

## The fix

No part of a stretch is given up until a horizon after its end, by the clock. For stretches no longer than the lateness that changes nothing.

## The test

`TestAnIrregularSeriesThatHasJustGoneOnIsAwaited` is the first case. It failed before the fix, and passes now. H23's test had left the lateness at zero, and now has the default, with the same demand. Seed 1 of `abandoned-opaque-uploads` still meets its target.

## What it cost

After a failure that could be its sender's, an alert on such a series waits longer, by its stretch less the lateness. That is still less than before H23.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix. By reading, the new condition can only hold a watermark back, and ends by the clock. They ran no case of their own.
