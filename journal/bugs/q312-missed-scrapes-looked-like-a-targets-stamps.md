# Q312: missed scrapes looked like a target's own stamps

Area: Checking the fixes

## How it showed

`TestAWindowIsOneWholeHalfIfThereIsOne` failed with `-pair.scale 40`. A window had all the points of both halves, two of them a seventh of an interval apart. With a wrong clock, such points can look like a counter's reset.

## The cause

A half missed two scrapes, made one, and missed another. Neither of those gaps is a multiple of the other, so they counted as uneven. Among few points, they outvoted the rest.

## The fix

A series with few points is not taken for stamped if all its gaps are multiples of the shortest of any half. `TestARawReadIsOneWindow` has such a case, which failed without the fix. If no half has two scrapes in a row, nothing shows the interval, and the points still count as stamped.
