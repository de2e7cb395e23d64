# P30: a newcomer that had just been replaced was made a voter

Area: Checking the fixes

## How it showed

In the second checker's story `grow-wipe`, with seed 320034 at 2f497b9f, two nodes joined a single one, and one of them returned with an empty disk 5 s later. Two minutes on, one of 512 partitions still had no leader, though all three nodes were running.
It was the sixth turn, and the first five had healed. Nothing was lost, but only `recover` would have brought that partition back.

## The cause

The logs on the disks show that the partition had promoted the wiped node's old id, alone, and so had two voters of which one would never return.

Since [P5](p5-growth-through-two-voters.md), an only voter waits until it can promote both newcomers. Since [L25](l25-a-voter-waits-for-a-lost-node.md), it does not wait if one is gone, and promotes whichever has caught up.
But a learner counts as caught up for some ticks after its last message, and a node that restarts empty can replace its old id sooner than that. So the one that was gone ended the wait, and was then itself promoted.

## The fix

A learner that is gone is never promoted.

## The tests

`TestANewcomerThatHasJustBeenReplacedIsNotPromoted` in `internal/multiraft` replaces a newcomer at each of 50 moments. Without the fix, four of them left the same two voters and no leader.
[The journal of the check](../promise-check-at-version-4.md) has a later run of the story with the same seed, which held. That shows little, since it seldom meets the moment.

## What it cost

Nothing, once [L39](l39-a-late-volume-counts-as-gone.md) was fixed.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail at four moments without the fix, and then asked whether a node that counts as gone can come back. It can, and was then never promoted, which is [L39](l39-a-late-volume-counts-as-gone.md).
