# D61: a stale leader could set `latest` back, and so hide the later list

Area: Storage, backups and imports

It was left by the fix of [D55](d55-a-saved-list-hid-the-later-one.md), and widened by that of [P63](p63-an-unreadable-pointer-stops-sealing.md). The whole fix takes effect at cluster version 8.

## How it showed

A leader that has lost its place saves its list after the next leader has saved a later one, and `latest` then names the older list until the next save. Suppose that the partition now goes on from an old replica, while the listing still lacks the later list.
As in [D46](d46-a-lagging-listing-hides-a-later-list.md), its leader kept the ID and took the later block for garbage, though a restore could have brought its points back. A restore from such a bucket took the older list. This was played in one process, and later on real nodes.

## The cause

The only evidence that does not lag was the content of one object, and whoever wrote that last had the last word. No care on the writer's side prevents it, since the bucket may carry out a request late.

## The fix

From cluster version 8, the evidence is in names. Each list is saved with its *milestones*, which are empty objects named for some versions that it has reached. They are the numbers that are left as the lowest bits of its version are cleared one by one, and the powers of two below those: for version 22, they are 22, 20, 16, 8, 4, 2 and 1.

- From any earlier version, reads by name lead to the last list: up the powers of two, and then down the bits. From 5, they find 8 and 16, not 32 or 24, then 20 and 22, and not 23.
- A late write only adds a name that was true already. A milestone that one version does not need is needed by no later one, so a late deletion does no harm either.
- They are written after the list, the highest first, and before anything is deleted. So a save that breaks off leads to its own list or to the one before.

A leader follows them before it first publishes under an ID that it did not choose. If there is a later one, it takes a new ID, as when the listing shows a later list. If there is none, it need not look again while its replica is open. One that cannot be read is treated as an unreadable `latest` is. A restore follows them too.

The same rule settles most of [D59](d59-a-block-in-doubt.md) and [D60](d60-no-salvage-after-a-new-id.md), since an unreadable `latest` no longer leaves a doubt. It also fixed [D64](d64-a-block-of-a-former-id.md), and brought [D63](d63-no-salvage-of-blocks-that-are-still-listed.md) to light.

Three earlier steps narrowed the bug, and are all that applies before version 8. There it still shows if the later list is at least three versions ahead, and the listing shows its block but not the list.

1. A leader that chose the ID replaces a `latest` that it cannot read at once only if the bucket has refused the read, or the object is damaged. After any other failure it waits for 20 in a row.
2. A leader that did not choose the ID also reads, by its name, the list that would follow its own.
3. Nothing is garbage while the bucket shows a later list of the same ID.

## The tests

`TestALateWriteOfThePointerDoesNotHideAListThatSkippedVersions` in `internal/shard` was the marked test, and passes unchanged. `milestones_test.go` has the same story with a bucket that refuses what is missing, with a milestone that cannot be read, with a save that waits for `latest`, and with a leader that has yet to hear of version 8.
In `block`, `TestMilestonesLeadFromEveryVersionToTheLastThatWasSaved` and `TestASaveThatBrokeOffLeadsToItsOwnListOrToTheOneBefore` try all versions up to 70. `TestARestoreFindsTheLatestListThoughThePointerWasSetBackAndTheListingLags` is in `backup`.

The earlier steps have `TestAStaleLeaderWhoseReadTimesOutLeavesThePointerAlone`, `TestALateWriteOfThePointerDoesNotHideTheNextList` and `TestALogThatHasGoneBackCollectsNothingOnceTheListingShowsALaterList`, which run at versions 7 and 8.

A second reader played the story on three real nodes and versitygw, once for each case. A proxy gave an old `latest`, and hid from the listing all that came later but the next block. A restore brought back all 90 points, and the recovered node took a new ID and deleted nothing of the old one in 100 s. So it was when the proxy answered 403 for missing milestones. When it hid the milestones too, the restore brought back 10 points, and the node deleted the next block. A restore after the recovery was not checked.

With milestones, `tidemark-lab verify --bucket --block-duration 2s --delete` kept every promise with seed 6810, and the fault test of an upgrade passed.
A run of the scenario `upgrade` at true speed failed for another reason, which is [C57](c57-late-pages-in-a-long-upgrade.md).

## What it cost

A new kind of object. A partition at version 100,000 has about 25, and as many for each earlier ID of which it has blocks. A save writes and reads back one or a few, and a leader's first save all. Each is deleted in its time. A new leader reads about ten names once, and a restore as many for each list. Before version 8, each save makes one more read, and so does each listing of a leader that did not choose the ID.

In a bucket that refuses to say that an object is missing, a refusal is taken for absence, once a name that cannot exist has been refused too. That is never final, so such a leader repeats the search with each listing, and each refusal counts as a failure of the bucket.

## What failed first

The three steps above, which could not reach a list that had skipped versions. A conditional write was weighed and not built: not every store has one, and it would do nothing for a `latest` that cannot be read.

## How it was attacked

A second reader asked whether step 3 can keep garbage for good in ordinary use. By reading, it cannot: only a list that the log has accepted is saved, so a leader that sees a later one is about to apply it, and lists its garbage again at that version.
The second checker's story `purge`, with seed 6301, held. That was before there were milestones.

Another second reader attacked the milestones. The numbering held, and so did a stale leader's deletions and the rule that a leader need not look twice. They found [D66](d66-sealing-again-after-a-recovery-deletes-the-next-block.md), in which a leader that has seen a later list deletes the next block all the same, and two faults of this fix, [D68](d68-milestones-that-end-too-soon.md) and [D69](d69-an-unread-milestone-counts-as-absent.md).
The two tests of the order of a save's writes fail if the milestones wait for `latest`, and if they begin regardless of it. "Empty" objects have the four bytes of a checksum, so no bucket is asked to store a length of zero.
