# W122: making a recorder faster shortens its earlier gap

Area: Rules and the pager

## How it was closed

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. `TestAReaderWithAnOffsetSeesNoAbsenceThoughARecorderWithoutRoomIsMadeFaster` plays both marked histories.
The sections below are from before that.

## How it shows

In an attack on [W113's fix](w113-a-finished-revision-takes-its-interval.md), in the simulated world. A recording rule's series is left out for want of room, and its next window mends that. Its group is then given a shorter interval.
An alert with an `offset` reads the time just before that window, and pages for the series' absence. Without the edit it does not.
If another rule of the metric had just left in a gap, and the series' input then stopped, the guess that W113's fix replaced happened to hold the reader. So that fix lets it show in one more case.

## The cause

A gap's last short points are the newest until the rule's next window. A reader takes that to be one interval later, and goes by the group's interval as it is now.

## The fix

The gap has the window that mended it. A reader waits until then, but for no longer than the interval that the gap had.

## The test

`TestAReaderWithAnOffsetWaitsUntilAGapIsMendedThoughTheRecorderIsThenMadeFaster`, in `internal/ruler`, pages falsely without the fix. It first demands that there is no page without the edit.

## How it was attacked

A second reader looked for a reader that is now held where no interval was shortened, and found none. By reading, the wait is longer only if the gap's interval is longer than the one that the reader went by before.
They played 48 histories with and without the fix: a recorder of 20 s or 1 m is given 10 s, 20 s, 1 m or 2 m, during a gap, as room returns, or later, and the same with room throughout. Six differ. Each has a shorter interval and loses only its false page, and a true page comes at the same time in all 48.
The test fails without the fix. `test/sim/alerts` passes, also with eight seeds of `mixed`, and so do the tests of gaps and readers in `internal/ruler` under the race detector. No real nodes were run.

They did reproduce the old bug in the three ways below.

## What is left

- **The rule has also left its group,** by a deletion or a move. The gap that it leaves behind has only the group's last interval. `TestAReaderWithAnOffsetWaitsUntilAGapIsMendedThoughTheRecorderIsMadeFasterAndDeleted` shows it.
- **The interval is shortened during the gap.** That begins a second gap, so no window mends the first, and a reader goes on between the two. It does so without the fix too. `TestAReaderWithAnOffsetWaitsThoughTheRecorderIsMadeFasterInAGap` shows it.
- **Before cluster version 8** a gap does not name the window that mended it. `TestAReaderWithAnOffsetWaitsThoughTheRecorderIsMadeFasterBeforeTheUpgrade` shows it.

All three tests are marked as expected to fail, and first demand that there is no page if the interval stays. A reader could go by the gap's own interval in these cases. That was not built, since no time was left to attack it.
