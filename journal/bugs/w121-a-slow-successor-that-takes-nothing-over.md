# W121: a reader waits for a slow successor that takes nothing over

Area: Rules and the pager

**This bug is open.** It came with the waits for a successor that began with [W81's fix](w81-a-failing-recorder-moves.md). At 755861b2 the page comes.

## Known issue

If a recording rule moves to a slow group in a gap, and its series' input stops before that group's next window, the alerts that read it are held until that window, and a breach that ends meanwhile never pages. Move a rule once `tidemark rules list` shows no error for it.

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
