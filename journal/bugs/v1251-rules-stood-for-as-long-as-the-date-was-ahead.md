# V1251: rules stood for as long as the nodes' date was ahead

Area: Late data

The fix of [V100](v100-a-backlog-whose-oldest-points-come-last.md) brought it, and the last release does not have it.

## How it showed

`TestAllClocksAhead` failed with 8 of 20 seeds. The default is one seed, which passed.

## The cause

When all nodes start with a date that is two hours ahead, that looks like an outage of two hours. Each new point was from before its end, and so kept the watermark at its start.

## The fix

Points from before a leap's end hold the watermark at the outage's start only while [the leap is on trial](../each-source-confirms-a-leap.md), and no source has kept its distance from the date for a minute.

Our first fix asked only the trial, and failed with 2 of 40 seeds. A partition without any of the tenant's series has no trial, yet gets its holds. So each partition now remembers when the last leap ended. 60 seeds pass.

## What it costs

After a stop of over a minute, V100 is back for a tenant with a source that delivers its backlog at under 1.25 times real time, or whose sources have all confirmed the leap before their oldest points come.

## The tests

`TestPointsUnderADateThatIsAheadAreNoBacklogOfTheRestart` has a seed of each failure. `TestAfterALeapOnlyABacklogThatShrinksKeepsTheWatermarkAtItsStart` has both sides.
