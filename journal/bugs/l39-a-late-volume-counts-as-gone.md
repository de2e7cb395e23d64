# L39: a node whose volume had once been late was never made a voter again

Area: Joining, replacing and recovering

## How it showed

All three nodes were killed. One stayed down, and another started before its volume was mounted, and then again with it. The cluster healed. Later a fourth node joined and was drained again, and the drain never ended. The fix of [P30](p30-a-replaced-newcomer-was-promoted.md) brought this in, and no release had it.

## The cause

A node that waits for its peers' word on its disk counts one as gone if an empty node answers at its address. It kept that opinion for as long as it ran, even after the peer had returned. As a leader it then never promoted that peer.

## The fix

The opinion ends once the disk is confirmed, which is all that it was for. From then on only the catalog and `recover` say who is gone.

## The tests

`TestANodeWhoseVolumeWasLateIsGivenReplicasAgain` in `test/cluster` is the first case. It was seen to fail without the fix, and passes.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader read the fix, and ran its test again. A node that still waited on behalf of one group kept the opinion in the groups that it led meanwhile, which is [L48](l48-a-returned-peer-still-counts-as-gone.md) and is fixed.
