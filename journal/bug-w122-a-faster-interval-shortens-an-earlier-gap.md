# W122: making a recorder faster shortens its earlier gap

It happens at 755861b2 too. The fix takes effect at cluster version 8.

## How it shows

In an attack on [W113's fix](bug-w113-a-finished-revision-takes-its-interval.md), in the simulated world. A recording rule's series is left out for want of room, and its next window mends that. Its group is then given a shorter interval.
An alert with an `offset` reads the time just before that window, and pages for the series' absence. Without the edit it does not.
If another rule of the metric had just left in a gap, and the series' input then stopped, the guess that W113's fix replaced happened to hold the reader. So that fix lets it show in one more case.

## The cause

A gap's last short points are the newest until the rule's next window. A reader takes that to be one interval later, and goes by the group's interval as it is now.

## The fix

The gap has the window that mended it. A reader waits until then, but for no longer than the interval that the gap had.

## The test

`TestAReaderWithAnOffsetWaitsUntilAGapIsMendedThoughTheRecorderIsThenMadeFaster`, in `internal/ruler`, pages falsely without the fix. It first demands that there is no page without the edit.

## What is left

Before cluster version 8 a gap does not name that window, and the bug remains. By reading, so it does for the gap of a rule that has also left its group. Neither has a test, and no second reader has attacked the fix.
