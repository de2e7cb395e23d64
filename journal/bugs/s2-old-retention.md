# S2: history was dropped, or left out, by a retention that had been raised

Area: Old copies of the catalog, and late calls

## How it showed

Also written up as Q1 and P9. `retention_days` went from 15 to 400, and history was imported. A node that had missed the change led a partition, and expired its blocks: 2,560 of 80,000 acknowledged points were gone from every replica. With no loss, a node that was only three seconds behind gave complete answers with 53 of 100 series, and the cache of results kept them.

## The cause

Sealing, merging and every scan took the retention from their own node's copy of the catalog, and never asked how old that was.

## The fix

A compaction first chooses its inputs, and then calls `Catalog.Confirm`, which catches up with the catalog's leader. So the retention that it goes by is no older than any point that it may drop. If the catalog does not answer within half a second, it seals and merges as usual, and drops nothing. A replica's merge of its own files does the same.

A scan now hides points by the retention that its coordinator sends. The coordinator confirms that first, if the query reaches to within an hour of it. Without the catalog it hid nothing, until [P23](p23-expired-points-in-an-election.md) was fixed. Marking such answers would have stopped every rule with a long range, and every list of labels without a start, for as long as the catalog is down.

We did not put the retention into the partitions' logs. Raising it would then need all of them, and a change of `_default` would be an entry for each tenant in each partition. P9's 400s are [Z9](z9-final-refusals.md).

## The tests

`TestALeaderWithAnOldCatalogExpiresNothingThatIsRetained`, `TestHistoryIsReturnedOnceRetentionHasBeenRaised` are the first cases of S2 and Q1. Each failed with the binary of 18c2b0d, and passes now. `TestANodeThatComesBackGivesNoShortAnswer`, `TestAnAnswerThatLacksHistoryIsNotKept`, `TestHistoryIsNotSealedAwayByALeaderThatHasTheOldRetention` are races. They pass, but in our one run they passed with the old binary too. `TestNothingIsDroppedByARetentionThatIsNotConfirmed` in `shard` and `TestAQueryGoesByTheRetentionThatTheCatalogHasNow` in `query` need no luck. The second checker's story `stale-settings`, which first showed P9, held when we ran it once more.

## What it cost

A leader makes one call to the catalog for each partition every ten seconds, and a query makes one if it reaches behind the retention. While the catalog has no majority nothing expires, one such query in every two seconds waits half a second. A scan has one more field, which older nodes ignore. We did not measure the speed.

## What failed first

The test in `shard` first left the partition's clock at 0, by which nothing ever expires.

## How it was attacked

By reading, we followed every use of the retention. Exemplars are covered. The cache of results is used only by queries that stay an hour short of the retention, so it cannot keep an answer that was cut. During an upgrade, a node of the older release still hides and drops by its own copy.

A second reader ran all five original cases against the fixed program, and they passed. The three races prove little, as is said above, so the fix rests on the other four tests. By reading, a block's unconfirmed retention decides only how blocks are grouped, and drops nothing. Over slow links the retention was never confirmed, which is [Z16](z16-never-confirmed.md).
