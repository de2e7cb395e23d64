# A71: fresh seeds keep finding faults in two simulations

Area: Late data

**This is a lead:** it did not show again.

## What was seen

Fresh seeds keep finding faults in `TestCutSources` (weak place: `closeDoubt`) and in the log's simulation. The head's bugs showed in 1 seed of 2,000.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

`TestCutSources` passed 100 fresh seeds: 40 from 770001, and 60 from 880001. The log's simulation passed `-first 770001 -seeds 100`. That is too few to rule out a fault in 1 seed of 2,000.
