# G240: an inherited deletion takes what the promoted cluster has acknowledged since

Area: Joining, replacing and recovering

## How it showed

An outside test of 83ec5e3e found it, in the fix for E506. During a cut a series was deleted at the old cluster. After the promotion it was imported again at the new one. When the old cluster returned, the import was deleted, and answers were complete.

## The cause

The deletion was bounded by its own time, on the guess that older points here are all copies. The design's page even named backfill as the exception, and accepted it.

## The fix

While a gap is open, each batch that is not a rule's is stamped with the tenant's term, and its partition notes the oldest timestamp. An inherited deletion stops short of that. If it is cut short, the gap and its mark stay, and `status` says what to do.

The shard's own record of how far back writes reach would not do, since it has the copy's writes too, and is lost in a restart. [One race](e651-a-backfill-that-begins-during-an-inherited-deletion.md) was fixed later.

## The tests

`TestAnInheritedDeletionSparesWhatTheNewClusterHasAcknowledged` and `TestALogKnowsHowFarBackAPromotedTenantHasBeenWritten`.
