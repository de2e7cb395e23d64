# G307: a look paged falsely if the alert reads a record that comes later in its group

Area: Late data

## How it showed

An outside test of 5805f5d4 found it, in 2 of 2 runs, and its control passed. An alert that needs two high evaluations, since it reads the record of the window before, paged for one high sample of a punctual host.

## The cause

The look read the record of the same window, which had not been written when the lane evaluated it.

## The fix

[The look](../what-a-look-may-blame.md) reads such selectors 1 ms earlier. If one selector reads both earlier and later rules, its alert gets no look.

## The test

`TestALookBlamesLatePointsForNoOtherDifference`.
