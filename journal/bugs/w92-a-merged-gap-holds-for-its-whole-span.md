# W92: a merged gap holds the readers of each of its metrics for the holes of all

Area: Rules and the pager

## How it was closed

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. So there is nothing to merge.
The sections below are from before that.

## How it shows

It is the price of [W44's fix](w44-a-gap-is-forgotten.md), whose page admitted it, and a test now shows it. A metric had a hole of ten minutes, and its rule was moved. Its gap was merged with a later one of another metric.
A total of the first metric breached during the second hole, when its own points were whole. The alert showed an error, and never paged. It does while the two gaps are apart.

## The cause

A tenant has room in the catalog for about 600 gaps of rules that have left their groups. Older ones are merged into at most eight, each of which knows its metrics and its whole span, but not which metric had a hole when.
Nor does it know when each rule wrote its last points. So for five minutes after its end, the old points of a slower rule hold the readers too, as in [W81](w81-a-failing-recorder-moves.md).

## Why no fix is possible

A tenant can make any number of gaps, and every node holds the whole catalog, so its room must have a bound. Beyond any bound there are more histories than it can tell apart. Take two that it keeps alike: in one a metric was whole at some time, and in the other some of its series were left out then.
The stored points can be the same in both, since a series that was left out leaves none. A count of them that is too low is owed a page in the first, and must not have one in the second.

To forget the oldest gaps, as before cluster version 7, chooses the false page. To refuse the edits that would add a gap would keep a tenant from ever mending its rules, since gaps do not expire. A higher bound only moves the limit.

## The tests

`TestABreachPagesThoughAnOlderGapOfItsMetricIsMergedWithAnother`, in `internal/ruler`, is marked as expected to fail. So is `TestTheOldPointsOfASlowerRecorderDoNotProlongAMergedGap`, which has the five minutes. Both put the merged gap into the simulated catalog by hand.

## How it was attacked

A second reader agreed with the argument for the span, and for the time of the last points, which is also a fact about each gap. It did not cover a successor that works and has no series, since that rule's own results tell. That case is [fixed](w85-a-successor-without-series-holds-its-readers.md).
