# E191: an old cluster that returns after `recover` ends the gap's mark, though it has lost the gap's samples

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** an ordinary fault: the disaster that a standby is for
- **Promise:** "Otherwise the result is explicitly marked incomplete, and is never silently short" (B10). "Answers that reach into a promotion's gap are marked" (F5), and a standby copies "the warnings and marks on answers" (docs/regions.md).

The first region fails: the link and one node go, and then the other two nodes. The standby is promoted, and marks the gap. The operator revives the old cluster with `recover --accept-loss` on the node that is left.

The old cluster yields. About 15 s later the new cluster ends the gap. Its answer has 10 of 30 acknowledged samples, is `complete`, and has no warning. Nobody has set `loss_accepted_until`. The old cluster marks the same answer: "a recovery ... may have lost points".

The old cluster is now a standby, so by the code it also refuses the restore that its recovery asks for.

## The cause

As the code was at f5a61808:

`peer.fill` (regions/takeover.go) ends the gap once `copyAll` succeeds. It never asks whether the old cluster has a loss. A standby that follows does, through `tapped.RecoveredAt` and `Profile.LostAt`.

## The fix

The answer to a yield has the catalog's latest loss, and the states that are read for the pages have each partition's. The change that ends the gap raises the tenant's `LostAt`, so the mark of that recovery takes the gap's place.

## The tests

`TestAnOldClusterThatHasLostTheGapsPointsLeavesAMark`.
