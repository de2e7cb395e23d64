# W66: after nine gaps, no series counted as whole for a long range

Area: Rules and the pager

## How it showed

We found it by reading [W45's fix](w45-a-second-gap-replaces-the-first.md), which caused it, and a test of the gaps confirmed it. Once a tenant had been over `max_series` on nine separate days, a rule's oldest gaps were joined.
An alert such as an average over 30 days would then wait for every series, even for those that had never been left out. That undid [W48's fix](w48-left-out-series-blind-others-for-a-whole-range.md) for such a range.

## The cause

A joined gap never said its interval, so readers could not count a series' points in it.

## The fix

If the group was not edited between the ends of the two gaps, their windows are evenly spaced, and the joined gap keeps the interval. It is then just what extending the first would have given.
After an edit the interval may have changed and changed back, so the alerts still wait, as in [W43](w43-a-breach-ends-while-a-range-covers-a-hole.md).

## The test

`TestASeriesCanBeWholeInJoinedHolesUnlessTheGroupWasEdited`, in `internal/ruler/rules`, failed before.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix, and read the code for a series that would wrongly count as whole. They found none: revisions only rise, so the same one at both ends means one interval, and a series must also have every point between the two gaps.
