# T1416: a stand-in gave a range more points than its rule could record

Area: Rules and the pager

## How it showed

An outside test of the second fix of T900 found it. That fix caused it. A running recorder is turned to `sum_over_time(new[2m]) or 0 * up`, where `new` will be recorded once a minute. It stored 10, where 2 is the most that is possible, and an alert paged.

## The cause

The stand-in for a range was a subquery at the reader's pace, over a past that the new series will never have.

## The fix

A range gets one point, as it will after the new rule's first window. Only a function that takes a slope, such as `rate`, still gets a subquery, since it gives nothing for one point.

## What it cost

Nothing.

## The test

`TestAStandInAddsNoPointsToARange` in `internal/ruler`.
