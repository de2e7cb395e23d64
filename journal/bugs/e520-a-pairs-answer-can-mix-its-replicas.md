# E520: a pair's answer can mix its replicas

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: HA pairs

**This bug is open in part.**

## Known issue

If an HA pair's preferred replica loses some samples of a scrape, those series come from the other replica and the rest do not. A count can be one short as the second replica stops, and an old and a new label can both show if the replicas see different values. None of that is marked.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** S7, Q5
- **Source:** `docs/guarantees.md`, "Limits of a pair"; A12, U511, W500

## What has been fixed

A graph with over 48 samples of a slow series did not follow its target, and so showed a sample sooner than an instant query. That bound is gone, and `TestALongGraphOfASlowSeriesIsItsSteps` in `internal/query` shows it. Such a graph now reads its target's `up` around every sample that is over five minutes after the last, which was not timed.

## What is left

A series that is whole in the preferred half does not read the other, and so cannot know that a neighbour has had to. `TestTwoSeriesOfOneScrapeComeFromOneHalfThoughThatHasLostASample` is marked as expected to fail. The other two cases have the same evidence as a longer interval, and as halves that keep different series.
