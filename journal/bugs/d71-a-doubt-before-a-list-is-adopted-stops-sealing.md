# D71: a leader that left its ID in doubt before it had adopted its list could stop sealing

Area: Storage, backups and imports

It was left by the fix of [D60](d60-no-salvage-after-a-new-id.md).

## How it showed

A second reader found it in [random histories](d66-sealing-again-after-a-recovery-deletes-the-next-block.md#how-it-was-attacked). A partition is recovered from a replica that had logged a list and not yet adopted it. The lost replicas have merged and deleted every block of both its lists. The listing lags and `latest` cannot be read, so the leader gives the logged list a new ID.
Once the listing had caught up, the leader still salvaged nothing and sealed nothing, and said that it had the wrong bucket. Its blocks could not be given up, since it had yet to adopt its list. This was played in one process.

## The cause

A leader that cannot adopt its list looked for a later one only under the logged list's ID, which was the new one. The salvage after a doubt is for a leader that has adopted its list.

## The fix

Before it concludes that it has the wrong bucket, the leader tries a salvage from a later list under the ID of the list that it serves.

## The test

`TestALeaderThatHadYetToAdoptItsListSalvagesAllItsBlocksAfterADoubt` in `internal/shard` fails without the fix.

## What it cost

One more listing at each try of a leader that does have the wrong bucket, while its two lists have different IDs.

## How it was attacked

A second reader looked for a way in which this salvage deletes or passes over a block with points, by reading alone, and found none. It runs only when the bucket shows no block of either list. It replaces only blocks that the later list has replaced, and the periods after the served list are sealed again from the leader's own files.
The later list's blocks are not covered by a doubted predecessor. Before cluster version 7, the one that was sealed next is kept only while the listing shows a later list, which is [D59](d59-a-block-in-doubt.md).
