# G241: a fill leaves out the old cluster's records from before the promotion

Area: Joining, replacing and recovering

## How it showed

An outside test of 83ec5e3e found it, in the fix for E192. The old cluster had recorded rightly during the cut. The promoted one evaluated that time without its samples, and the fill then left the right records out.

## The cause

The fill dropped all records after the copied watermark.

## The fix

It keeps those up to the promotion, unless the promoted tenant's rules are still waiting and so will have the samples. A stale marker one millisecond before the next window ends each such series, so that one which only the old cluster had starts no alert through the lookback.

## The tests

`TestAFillKeepsTheOldClustersRecordsOnlyFromBeforeThePromotion`.
