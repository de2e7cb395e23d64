# H23: an irregular series waited longer than a horizon, and a scenario failed now and then

Area: Late data

## How it showed

Seed 1 of the simulation's `abandoned-opaque-uploads` gave another result each time. Its slowest page took from 89 to 110.4 s, where 110 are allowed, and two runs of six failed.

## The cause

There were two.

- Any stretch between two points of an irregular series may lack one. It was given up only once its *end* was a horizon old, so a window at its start waited up to an interval longer. The lateness, the horizon and the time between two early passes leave less than a second for that.
- A rule group's new pages and the dispatcher's stamp can share an entry. Their order in it was that of two goroutines, and decided which notification carried those pages. That harms no page, but all that followed in the run differed.

## The fix

Each moment of such a stretch is given up when it is itself a horizon old, as its last moment always was. A stamp now goes last in its entry. No limit, workload or seed was changed.

## The tests

`TestAnIrregularSeriesWaitsForNoMoreThanAHorizon` fails without the fix. Three runs of seed 1 then told the same story, line for line, and its slowest page took 102 s. Seeds 2 and 3 took 104 and 106 s, with nearly this fix.
The margin stays thin by design, since a lateness and a horizon are 105 s. A failure that inherits an earlier start from a backlog can still exceed it in another seed.

## What it cost

A sender's time to replay, until H26 was fixed. No format has changed.

## What failed first

Two changes to the simulation did not make the seed replay, and were undone: letting goroutines run after each entry that is applied, and ordering proposals by their length.

## How it was attacked

A second reader tried a series whose ordinary stretches are long. Its sender had only 15 s to send what it had kept, which is [H26](h26-a-slow-irregular-series-was-given-up.md).
