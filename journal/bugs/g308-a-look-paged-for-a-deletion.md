# G308: after a deletion of some time, a look paged for past windows that had all their samples

Area: Late data

## How it showed

An outside test of 5805f5d4 found it, in 2 of 2 runs, and its control passed. 30 s of a host's samples were deleted after their windows. Another host was 60 s late, and `count_over_time(load[1m]) < 9` paged for the first.

## The cause

The look began after the deletion's end, though a window reads as far back as its range and offset.

## The fix

[The look](../what-a-look-may-blame.md) passes over an alert in each window that can read what a deletion may have taken.

## The test

`TestALookBlamesLatePointsForNoOtherDifference`.
