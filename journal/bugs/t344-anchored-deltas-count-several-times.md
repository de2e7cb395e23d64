# T344: with `anchored` or `smoothed`, deltas counted several times

Area: Queries, the UI and the commands

## How it showed

An outside test of clients sent a delta of 10 every 10 s. `increase(errors[1m])` was 60. With `anchored` it was 360, and with `smoothed` 660, so `increase(errors[1m] anchored) > 100` paged.

## The cause

With these modifiers Prometheus's engine hands a function five more minutes of points before the range, and for `smoothed` after it too. Its own `increase` picks the edges out of those. Ours for deltas added up whatever it was given. The modifiers had come with the parser, which takes them without a flag, and no test knew of them.

The broken rule: a delta counts once, in the range that has its time, whatever else the selector reads.

## The fix

`orForDeltas` cuts the points to the range before any function of deltas sees them. `plan.Margins` is now the one place that says how far a selector reads outside its range. Pairs ([T345](t345-an-anchored-rate-of-a-pair-is-short.md)), rules and the engine's bound on a query's cost all ask it. That bound had left the margins out too.

`smoothed` could instead share a delta between two ranges, by the time since the point before it. That time is not the delta's own, since senders leave out intervals in which nothing happened, and the manual promises the exact sum. Refusing the modifiers would fail every dashboard that reads deltas beside running totals.

It costs two binary searches for each step of a series of deltas in the engine.

## The test

`TestEveryFunctionAndModifierCountsADeltaOnce` takes its functions from the parser's table, and finds the modifiers by trying each of the parser's keywords after a range. It runs every function with every modifier, and every two of them, on floats and histograms. It found no other function that is wrong.

Its first oracle gave `timestamp(x offset 20s @ t)` another value than Tidemark. The oracle was wrong: Prometheus's engine ignores the offset there, and is right only because its storage returns no later point. The oracle now clips its points as a storage does.
