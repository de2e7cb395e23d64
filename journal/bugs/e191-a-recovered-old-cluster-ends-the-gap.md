# E191: an old cluster that returns after `recover` ends the gap's mark, though it has lost the gap's samples

Area: Joining, replacing and recovering

Harm: Wrong answers

Cause: Recovery and standbys

**This bug is open.**

## Known issue

An old cluster that returns after `recover` ends the gap's mark, though it has lost the gap's samples. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** an ordinary fault: the disaster that a standby is for
- **Promise:** "Otherwise the result is explicitly marked incomplete, and is never silently short" (B10). "Answers that reach into a promotion's gap are marked" (F5), and a standby copies "the warnings and marks on answers" (docs/regions.md).
- **Shown:** 3 of 3 runs. The control, in which the old cluster returns whole, passes.

The first region fails: the link and one node go, and then the other two nodes. The standby is promoted, and marks the gap. The operator revives the old cluster with `recover --accept-loss` on the node that is left.

The old cluster yields. About 15 s later the new cluster ends the gap. Its answer has 10 of 30 acknowledged samples, is `complete`, and has no warning. Nobody has set `loss_accepted_until`. The old cluster marks the same answer: "a recovery ... may have lost points".

The old cluster is now a standby, so by the code it also refuses the restore that its recovery asks for.

## The cause

Sure. `peer.fill` (regions/takeover.go) ends the gap once `copyAll` succeeds. It never asks whether the old cluster has a loss. A standby that follows does, through `tapped.RecoveredAt` and `Profile.LostAt`.

## The same mistake elsewhere

By the code, a block that the old cluster has given up, and its `restored_loss_at`, are passed over too.

Have the answer to a yield carry the tenant's latest loss, from the catalog and the partitions, and raise `Region.LostAt` with `Filled`.
