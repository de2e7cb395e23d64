# L101: a first node that had moved after it grew no longer rejoined from a copy of its running disk

Area: Joining, replacing and recovering

This is [L96](l96-the-mark-stayed-at-the-old-address.md) by another road, and no release had it. Nothing was lost, but a healthy node waited for the operator.

## How it showed

A second reader copied the disk of a running single node, let it grow to three, then gave it another peer address, and put the copy back. It logged that it had stopped serving.

## The cause

The growth had moved the mark into the peers file of the old address. The node looked only in that of its present one.

## The fix

A node looks for its disk's mark in the peers files of every address. Exactly one must have it, and must name a member that the disk lacks. A process that is restored at that file's address sees the member, and one at any other finds its mark gone. So either makes a new note before it takes a write.

Copying the mark into the new file would have been unsound. The cluster may have shrunk to one node at the old address, where a restored process would then find its mark and no member.

## The tests

`TestAFirstNodeRejoinsFromARunningCopyThoughItHasMovedSinceItGrew` in `test/cluster` is that case, and fails without the fix. `TestOnlyAPeersFileWithAForgottenMemberVouchesForAMark` in `internal/server` has the other side.

## What it cost

A node that is alone and has forgotten members reads all the peers files in its folder for state once, as it starts.

## What failed first

Nothing.

## How it was attacked

A second reader ran the tests on real processes again. By reading they tried a cluster that shrinks and grows again at either address, and machines that share a home, and found only [L102](l102-a-mark-in-two-files.md).
