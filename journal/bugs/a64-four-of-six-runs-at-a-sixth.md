# A64: four of six runs at a sixth of Harborlight did not finish

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

At a sixth of Harborlight, 2 of 6 runs finished, against 3 of 3 for 8159ec6b. Two on a quiet host left no output. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

[Later runs](../earlier-benchmarks.md#five-times-the-series) at that size finished in three of three for f2904852, and two of three for 0.4.0. The one that failed had over five cores withheld by its host. Nothing explains the two on a quiet host, and the load has not been run on 0.6, since it needs 16 free cores.
