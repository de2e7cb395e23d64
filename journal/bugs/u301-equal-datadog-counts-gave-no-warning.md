# U301: two equal Datadog counts of one second counted once, and nobody was told

Area: Queries, the UI and the commands

**Fixed.** The count itself is [Y9](y9-deltas-of-one-series.md).

## How it showed

A node that had just started got a count of 1 for one series and second, twice. Both requests got 202 without a warning, and `increase` was 1, without one either.

## The cause

We took it for a gap in Datadog's route, which was a wrong guess: two seconds later the same requests did get the warning. A leader expects retries while anything holds the tenant's watermark, and in a cluster's first second `no_intake` does, although no request can have failed yet. Answers never warned.

## The fix

`no_intake` no longer makes a leader expect retries, and a repeat is noted in the catalog, so that answers warn. `TestARepeatedDeltaWarnsItsSenderAndAnswers` in `test/cluster` failed without either.
