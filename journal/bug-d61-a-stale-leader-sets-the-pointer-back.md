# D61: a stale leader can set `latest` back, and so hide the later list

**Part of this bug is open.** It was left by the fix of [D55](bug-d55-a-saved-list-hid-the-later-one.md), and widened by that of [P63](bug-p63-an-unreadable-pointer-stops-sealing.md).

## How it showed

A leader that has lost its place saves its list after the next leader has saved a later one, and `latest` then names the older list until the next save. Suppose that the partition now goes on from an old replica, while the listing still lacks the later list.
As in [D46](bug-d46-a-lagging-listing-hides-a-later-list.md), its leader kept the ID and took the later block for garbage, though a restore could have brought its points back. This was played in one process, and has not been seen on real nodes.

## The cause

A leader reads `latest` before it writes it, but the two are separate requests, and the other leader's write can come between them. Since the fix of P63, a leader that chose the list's ID also wrote after any read that had failed. A read that hangs is just what a leader sees as it is cut off.

## The fix

1. Such a leader writes at once only if the bucket has refused the read, or the object is damaged. After any other failure it waits for 20 in a row, as other leaders do. One that knows that it has lost its place does not try again.
2. A leader that did not choose the ID also reads, by its name, the list that would follow its own. No stale leader removes that. It finds the later list if that is the next version, and otherwise as its own list comes within one version of it.
3. Nothing is garbage while the bucket shows a later list of the same ID. The leader takes a new ID when it next publishes.

## The tests

These are in `internal/shard`. `TestAStaleLeaderThatCannotReadThePointerDoesNotHideTheLaterList` was the marked test, and passes unchanged. Each of these fails without its step.

1. `TestAStaleLeaderWhoseReadTimesOutLeavesThePointerAlone`.
2. `TestALateWriteOfThePointerDoesNotHideTheNextList`.
3. `TestALogThatHasGoneBackCollectsNothingOnceTheListingShowsALaterList`.

`TestTheLeaderThatChoseTheIDReplacesAPointerThatKeepsFailing` checks that P63 stays fixed. One run of `tidemark-lab verify --bucket --block-duration 5s --delete`, with seed 6201, kept every promise. It had no unreadable `latest` and no recovery.

## What it cost

One more small read with each listing. In a bucket that refuses what is missing, that counts as a failure. While `latest` fails with an input/output error or a timeout, the leader that chose the ID seals as before, but collects no garbage until 20 reads have failed. That takes some minutes if it is idle.
What was already garbage when a later list showed now stays with the rest of the old ID's objects.

## What is left

All of this must come together: `latest` is set back, the log goes back, the later list is at least three versions ahead of it, and the listing shows that list's block but not the list. `TestALateWriteOfThePointerDoesNotHideAListThatSkippedVersions` is marked as expected to fail.
No care on the writer's side prevents the first, since the bucket may carry out a request late. That takes a conditional write, which Tidemark's interface to a bucket does not have. It was not built.

## How it was attacked

A second reader asked whether step 3 can keep garbage for good in ordinary use. By reading, it cannot: only a list that the log has accepted is saved, so a leader that sees a later one is about to apply it, and lists its garbage again at that version.
The second checker's story `purge`, with seed 6301, held. After a node had been killed, and one paused and cut off, the deleted labels had left the disks and the bucket in 333 s.
