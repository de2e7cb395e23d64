# A27: a source counts as getting through for two minutes after a deploy

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open** for series that end without stale markers.

## Known issue

A source still counts as getting through for about 2 min after three quarters of its series ended without stale markers, or moved, so a cut in that time can page. A cut-off site that returns through another node is no longer awaited (F690).

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

The reviewer's opinion: Fixable in part: count its new series.

## What has been tried

A source has moved if only a quarter of its series are silent. A stale marker takes the place of the source in a series' record, so those that have ended cannot be told from those that have moved. Three ways round that were weighed, and none was built:

- **Count the source's series more often.** A source whose hosts move one by one then shrinks too, and one pod that it leaves behind is awaited for two hours.
- **Ask whether other sources have gained as many.** A large tenant's churn hides a small site's move, with the same result.
- **Keep the source in an ended series.** That is exact, and changes the shard's snapshots.

## The fix

A record need not keep the source, since the write that ends a series names it. From cluster version 10 on, the shard counts the running series that their own source ends, and the partition takes them out of that source's size at once, as it does after a deletion. The size is also no less than a silence's first count, so that a source which pauses and moves just after a deploy is still seen to have moved.

`TestASiteThatHasJustShrunkIsAwaited` failed before, and `TestADeployHidesNoMove` guards the other side. `TestASiteThatHasJustShrunkWithoutStaleMarkersIsAwaited` is marked.

## The cost

A site that ends most of its series and is then shut down is awaited for the rest, as it would have been two minutes later. A source that moves just after its stale markers, with no pause, is not seen to have moved ([T1442](t1442-a-move-after-stale-markers-is-awaited.md)).
