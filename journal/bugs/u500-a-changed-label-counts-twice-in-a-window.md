# U500: when a label changed, a healthy pair's windows had the old series from one half and the new from the other

Area: Queries, the UI and the commands

## How it showed

The first run of the [oracle of targets](../a-targets-half.md) failed for a pair that missed nothing: at 671 of 20,100 steps, `count_over_time(role[2m])` summed to 9 over the old and the new series, where either half had 8.

## The cause

Each series chose its half by its own timestamps. The old one ended later in the half that scraped last, which made the other look as if it had missed a scrape. The new one began earlier in the half that scraped first.

## What fixed it

A series that begins or ends in a window [takes the half that its target's `up` has](../a-targets-half.md#series-that-begin-or-end). The test is `TestAllSeriesOfATargetAnswerAsOneWholeHalf`.
