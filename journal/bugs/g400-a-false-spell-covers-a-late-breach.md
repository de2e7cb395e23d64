# G400: a late breach is not reported if a false spell of its alert has covered it

Area: Late data

**This bug is open.**

## Known issue

If a rule fails while a host is later than `confirm_seconds`, and then pages on that host's last value, the host's true breaches in the time of the failure are not reported. The alert has paged, but with a later start.

## How it showed

`TestSendersThatAreLateBeyondTheirConfirmationLoseNoPageAndLeaveNoRecordUnmarked` failed for 4 of 91 new seeds: 7139, 7158, 7161 and 7246. In each the rule had failed for a while, and its alert paged as soon as it had recovered.

## The cause

The look that makes up the failed windows believes the gap, and finds one spell from before the gap into the page. So it takes that spell for paged, and writes `ALERTS` for all of it. When the samples come, the next look finds the true spells in `ALERTS`.
That is by reading, and by the times of the looks in three of those seeds.

## What might fix it

Tell the `ALERTS` that a look wrote for a spell which had paged only later from those that stand for a page. Both are written 1 ms before their windows today.

## The test

`TestABreachAmongLatePointsIsToldOfThoughAFalseSpellHasCoveredIt` is an expected failure.
