# T346: a rule with `smoothed` did not wait for the point after its window

Area: Late data

An outside test of the clients found it, on a real process.

## How it showed

A counter rose by 1 a second, and was sent punctually once a minute. `rate(orders_total[2m] smoothed) < 0.8` paged, and 23 of 30 recorded rates were too low. Asked afterwards, the expression gave 1 at each of those times.

## The cause

`smoothed` interpolates a window's end from the first point after it, which may be five minutes later. How far a rule reads ahead was worked out from its offsets alone.

The rule that was broken: **a window is evaluated only once all that it reads is complete.**

## The fix

Rules ask `plan.Margins` how far a selector reads, as queries do. That goes into the group's wait and into the time that an `@` pins.

The rule state keeps each group's wait, so that it does not count as a delay. For a group that the last release defined, that lacks the five minutes, and `TidemarkAlertsDelayed` would have fired until the next edit. `v9_smoothed.go` takes it from the group's text.

We could have refused such rules, but some already run. Waiting only for each series' next point would need a watermark for each series in good health too.

## The tests

Both in `internal/ruler/smoothed_test.go` fail without the fix.

## What it cost

A group with `smoothed` is evaluated five minutes later, as with `offset -5m`, and so are the groups that read it.
