# A43: a query hung once for 60 s

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

One query hung for 60 s, once in about 190 runs of `TestAPairsRateDependsNeitherOnTheRangeNorOnAResharding`. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Loop it with a dump of goroutines.

## What has been tried

We ran the test 260 times, with `GOMAXPROCS=2` on one core that compilers and other tests shared, and with `-test.timeout 58s` so that a hang would dump its goroutines. All passed, the slowest in 3 s.
Those runs were without the race detector, which CI uses. That is the next thing to try.
