# G207: a new pod that is cut off after its first sample makes an average page, and records wrong

Area: Late data

## How it showed

An outside test of 566b0a45 found it.

- **Kind:** false page, and wrong answer
- **Takes:** a rare case: a series' samples come 60 s late from its second one on, and no older series of the rule is late. Default settings
- **Promise:** B1, B11. It is what is left of E226.
- **Shown:** 3 of 3 runs, two of them with another script. `--control`, with two samples before the cut, passes. f5a61808 has it too.

The new pod's first sample is 9, as at a start. `avg(load) > 4` with `for: 30s` pages, and nine records of `sum(load)` read 10 for 2, for good. All other series of the metric have a step of 5 s.

## The cause

Sure, and chosen on purpose. `missedIn` (internal/rules/gaps.go) takes an aggregated series with one point to have `commonStep`, a minute, so that new pods do not delay their job's pages. Any `for` under a minute passes in that time.
The step of the selector's other series would serve that aim too. Otherwise the manual should name this exception.

## The fix

A series with one sample borrows the step of the selector's quickest series of the same `job`, or else of any job (`internal/rules/first_points.go`). Only if there is none does an aggregate take a minute.

That takes two more queries, in a window that finds such a series. A punctual pod with a step of up to the lateness has its second sample by then, so it causes none.
If a job's series have different steps, a new one with a longer step delays its aggregates until its second sample.

## The test

`TestANewPodsOnlyPointStandsInAnAggregateForNoLongerThanTheOthersStep` compares with the punctual run, and requires that a punctual new pod delays no page.
