# K11: a rule group that was made under an old date catches up from that date

**This bug is open.** It is what [K7's fix](bug-k7-old-date-replays-rules.md) leaves.

## How it shows

A single node, or a whole cluster, goes by a date that is years behind, and a group is made meanwhile. Once the clock is right, the group evaluates every window since the old date, and pages for nothing new until it has caught up. Deleting the group and making it again ends that.

## The cause

The group has never been set back, so it has nowhere to return to. To it the leap is a long outage, whose windows are all owed.

## The test

`TestAGroupThatWasMadeUnderAnOldDateGoesOnFromThePresent`.

## What is planned

Nothing has been tried. A group could skip the windows that are older than its tenant's retention, since they can have no points. That would bound the work, but not end it.
