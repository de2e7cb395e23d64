# A43: a query hung once for 60 s

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

One query hung for 60 s, once in about 190 runs of `TestAPairsRateDependsNeitherOnTheRangeNorOnAResharding`. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Loop it with a dump of goroutines.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
