# G365: a named host that ended just after its backlog withheld other hosts' aggregates

Area: Late data

## How it showed

An outside test of 3c874088 found it. A punctual database's `sum(lag) > 5` had not paged after 175 s, where the control took 22.

## The cause

[E510's first fix](e510-a-backlogs-hold-ends-after-ten-quiet-seconds.md) kept a backlog's hold for as long as its source was silent. A backlog may bring any series, so all aggregates wait for it, and a silence can last two hours.

## The fix

The backlog's hold ends as before. The wait for the silent source, which holds only what that source can change, takes over its beginning.

## The test

`TestASourceThatEndsWithItsBacklogHoldsNoMoreThanAnySilentOne`, in `internal/watermark`.
