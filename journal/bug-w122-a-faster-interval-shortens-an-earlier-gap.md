# W122: making a recorder faster shortens its earlier gap

**This bug is open.** It happens at 755861b2 too.

## How it shows

In an attack on [W113's fix](bug-w113-a-finished-revision-takes-its-interval.md), in the simulated world. A recording rule's series is left out for want of room, and its next window mends that. Its group is then given a shorter interval.
An alert with an `offset` reads the time just before that window, and pages for the series' absence. Without the edit it does not.
If another rule of the metric had just left in a gap, and the series' input then stopped, the guess that W113's fix replaced happened to hold the reader. So that fix lets it show in one more case.

## The cause

A gap's last short points are the newest until the rule's next window. A reader takes that to be one interval later, and goes by the group's interval as it is now.

## The test

`TestAReaderWithAnOffsetWaitsUntilAGapIsMendedThoughTheRecorderIsThenMadeFaster`, in `internal/ruler`, is marked as expected to fail. It first demands that there is no page without the edit.

## What is left

All of it. From cluster version 8 the gap has the window that mended it, and a reader could wait until then.
