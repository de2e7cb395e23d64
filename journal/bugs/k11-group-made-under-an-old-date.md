# K11: a rule group that was made under an old date caught up from that date

Area: Clocks

## How it showed

A single node went by a date that was 20 years behind, and a group was made meanwhile. Once the clock was right, the group set out to evaluate every window since the old date, and a real breach did not page.

## The cause

The group had never been set back, so [K7's fix](k7-old-date-replays-rules.md) gave it nowhere to return to. To it the leap was a long outage, whose windows are all owed.

## The fix

No hold or outage lasts a year and is then followed by its points. A group that is so far behind its watermark goes on from two retry horizons before that, which covers the freeze after the correction. Until the watermark has followed the leap, the group skips nothing and evaluates nothing early, because the leap may be the mistake. A group that has skipped into a future which is then taken back is set back too.

Skipping only what is past the retention would have left a million windows to a group with an interval of a second.

## The tests

`TestAGroupThatWasMadeUnderAnOldDateGoesOnFromThePresent` is the case that first showed the bug. It was marked as failing, and passes now. The ruler's scenario `years-ahead` fails if a group that has skipped is not set back.

## What it cost

A date that was under a year behind is still caught up with, as an outage of that length would be, so those pages are late.

## What failed first

Skipping alone. The early pass that the freeze started went through the 20 years, and never returned. Failing the step until the watermark had followed did not work either, since the scheduler asks for a new watermark only for groups that wait for one.

## How it was attacked

With a wrong leap forwards of two years that is taken back before the group has evaluated anything.

A second reader ran its test again, which passed. By reading, an edit that shortens a long interval can make a group look as if it had skipped ahead. Setting it back then skips no window, and drops no alert that began in the past.
