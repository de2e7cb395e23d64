# W46: recording rules passed a gap on for a month, or dropped it after an hour

Area: Rules and the pager

## How it showed

We found it by attacking [W39's fix](w39-a-long-range-sees-an-old-hole.md). Two recording rules that read each other did not get over a hole of ten minutes, because a third rule of their group had a range of 30 days over a metric that nobody records.
And a recorder that came before the one which it read dropped that one's gap after an hour, though there was no circle. Its alert then paged for the hole.

## The cause

To end circles, a gap is passed to an earlier rule only for an hour plus the group's longest range. Any range counted, and any rule that read a later one was taken for a circle.

## The fix

Only the ranges with which recording rules read recorded metrics count. Within a group, the limit applies only if the reader really feeds the rule that it reads, through rules that have gaps.

## The tests

`TestRulesThatReadEachOtherGetOverAHole` in `ruler` has the range of a month, and `TestNoReaderOfAnOldHolePagesForIt` the rules in reverse order. Both failed before.

## What it cost

A search of the group's rules in each window, for a recorder that reads an old gap of a later one. A real circle still goes on for as long as the longest range that does count. Between groups nothing showed a real circle, which was [W49](w49-a-gap-between-groups-that-read-each-other.md).

## What failed first

Nothing.

## How it was attacked

A second reader undid it, and both tests failed. They read it for a circle that never ends, also one through a dropped gap or through another group, and found none.
