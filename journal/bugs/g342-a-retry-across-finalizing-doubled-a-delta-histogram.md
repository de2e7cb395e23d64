# G342: a delta histogram counted twice if it was stored at both cluster versions

Area: Tenants, strangers and overload

An outside test of 5805f5d4 found it. No release had it.

## How it showed

A classic delta histogram of 5 observations was retried after `upgrade finalize`, and counted 10. With senders that wrote to a cluster of version 11 and to its successor, restoring the old one's backup doubled the whole overlap.

## The cause

The fix of [G143](g143-delta-histograms-that-differ-count-once.md) gives each part of such a histogram a hash of the whole, from version 12. The two copies then differed.

## The fix

A hash is now at least 2^20, which no count of copies reaches. Of numbers that are otherwise equal, a sum takes as many as there are with a hash or without, whichever is more.

Dating the finalization would not have covered the restore. Dropping one of the two as tallies are joined would depend on their order, and replicas merge files differently.

## The test

`TestAPartOfAHistogramCountsOnceWithAndWithoutItsHash` in `internal/model/tally`.
