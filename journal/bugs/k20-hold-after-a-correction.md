# K20: a hold after a correction of the date lost its pages

Area: Clocks

## How it showed

The date was 20 minutes ahead for a while, and was set right. The tenant was then held for 23 minutes, and a breach in that hold never paged.

## The cause

[K7's fix](k7-old-date-replays-rules.md) has a group that was set back remember where it was, and return there when the clock is as far ahead of it again. A hold looks the same.

## The fix

A group remembers that only if it is set back to well before the time that its node has run through. If the later date was never proven, that was the mistake, and there is nothing to return to.

## The tests

The ruler's scenario `hold-after-a-correction` is the case that showed it, and fails without the fix.

## What it cost

After a long stop the proven time lags for six hours. A start in those hours with a date that is behind by less than the stop, and that senders share, makes groups evaluate the time between again.

## What failed first

Nothing.

## How it was attacked

By reading: a later date that had been proven is still remembered. That is part of [K19](k19-wrong-date-that-nobody-contradicts.md).

A second reader ran the scenario again, and read the change. No new case was tried.
