# D17: a verbatim write could store a histogram that no query can show

Area: Storage, backups and imports

## How it showed

A second reader found it in the fix of [S4](s4-restore-stops-at-a-refusal.md). With `X-Tidemark-Verbatim`, an administrator wrote a histogram with custom buckets and a count in its zero bucket. A query of it ended with a closed connection. The node went on.

## The cause

The check of a verbatim histogram ignored that count. Prometheus's code panics on it.

## The fix

With custom buckets the count must be 0, or NaN, which a rule's arithmetic can make of 0.

## The tests

`TestAVerbatimHistogramWithCustomBucketsHasNoZeroBucket` in `intake/decode` failed without the fix.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

Only by that test, with a positive count, a negative one and NaN.

A second reader ran its test again, which passed, and read the change. No new case was tried.
