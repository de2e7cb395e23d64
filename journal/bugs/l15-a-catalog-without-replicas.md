# L15: `recover` said "Done", but could not revive a catalog whose replicas were all lost

Area: Joining, replacing and recovering

## How it showed

Three of four nodes were lost, and with them the catalog's log. The survivor had a whole copy, but every change got 503 for good.

## The cause

`recover` looked only at the replicas on the disk.

## The fix

The catalog's log is started anew from the newest copy, by the plan of [L4](l4-recover-splits-a-partition.md). That needs no flag, as there is nothing to choose. The other survivors fetch the new copy, which says where the log now is.

## The tests

`TestRecoverOnANodeThatHasOnlyACopyOfTheCatalog` is the case that first showed it. It was seen to fail on 18c2b0d, and passes.

## What it cost

Nothing. A copy may lack the last minute's changes, which the dry run says.

## What failed first

Nothing.

## How it was attacked

As for L4.

A second reader reran the first case, and revived the catalog on a node without the storage role. It moved to a storage node from there.
