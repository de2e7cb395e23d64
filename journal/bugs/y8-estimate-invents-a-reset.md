# Y8: an estimate invented a counter's reset

Area: Queries, the UI and the commands

## How it showed

A counter near a billion had one gap of three minutes. `increase(x[8d:21m])` was 1,002,083,608, and not 691,200.

## The cause

A step whose point was left out is given the value at the nearest hour. A step whose point was kept has the real one. The step at :30 got the value of :55, and that at :51, in the gap, the real and lower one.

## The fix

A point that some step shows counts as an end of the hour, and no value is taken from beyond it. Each step gets the nearest of a fixed set of points, so values keep their order. Nor is a stale marker taken for a value.

Stopping only at gaps would not have been enough. The peak before a real reset is kept too, and a step that falls on it would have shown a second reset.

## The tests

`TestAnEstimateDoesNotInventAReset` in `test/cluster` is the first case. `TestTheEstimatedValuesOfACounterFallOnlyWhereItWasReset` in `internal/query/scan` tries ten steps on random gaps and resets. Both failed without the fix.

## What it cost

An extreme that one step shows may now be shown by the step beside it too.

## What failed first

Nothing.

## How it was attacked

The random test requires exactly as many falls as there were resets.

A second reader ran the first case again, and it passed. They tried nothing further.
