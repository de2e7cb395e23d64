# W121: a reader waits for a slow successor that takes nothing over

Area: Rules and the pager

## How it was closed

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. `TestABreachJustAfterARecorderHasMovedWithoutRoomPages` plays the marked history.
The sections below are from before that.

## How it shows

In an attack on [W113's fix](w113-a-finished-revision-takes-its-interval.md), in the simulated world. A recording rule moves to a slow group in the middle of a gap. The series' input stops just afterwards, so the slow group's next window does not give it.
With room, the series is ended as the old rule leaves, and an alert that reads the metric pages for a breach two minutes later. With the gap, that alert is held until the slow group's window, and the breach never pages.
If the slow group is later made faster and the metric has other series, a reader that looks back used to guess that there had been a window, and paged. Since W113's fix it knows better, and loses the page too.

## The cause

The reader takes a series to be owed if the successor would have given it at the gap's end. The handover asks whether the successor gives it in its next window.

## What is left

All of it. The reader could ask as the handover does, once that window's input is in. That lifts a hold, and was found too late to be built and attacked.

## The test

`TestAReaderWithAnOffsetGoesOnIfASlowSuccessorsNextWindowHasNoSeries`, in `internal/ruler`, is marked as expected to fail. It first demands the page with room.
