# A43: a query hung once for 60 s

Area: Tenants, strangers and overload

**This is a lead: it has not shown again.**

One query hung for 60 s, once in about 190 runs of `TestAPairsRateDependsNeitherOnTheRangeNorOnAResharding`.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Loop it with a dump of goroutines.

## What has been tried

We ran the test 260 times, with `GOMAXPROCS=2` on one core that compilers and other tests shared, and with `-test.timeout 58s` so that a hang would dump its goroutines. All passed, the slowest in 3 s.
Another 426 runs had the race detector, as in CI, on a machine whose load was up to four times its cores. All passed too. No cause was found, so nothing was fixed.
