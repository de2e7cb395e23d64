# L9: `recover` kept the survivor with the lowest ID, and deleted the better replica

Area: Joining, replacing and recovering

## How it showed

Three of five nodes were lost. The survivor with the lower ID had been down for some seconds, and after the recovery a rule group was gone and a revoked token was valid. It was also found as P7.

## The cause

No survivor knew what the others had, so they agreed on the lowest ID.

## The fix

They now know, from the reports of [L4](l4-recover-splits-a-partition.md), and keep the replica that Raft would elect.

## The tests

`TestRecoverKeepsTheSurvivorThatHasMost` is the case that first showed it. It was seen to fail on 18c2b0d, and passes.

## What it cost

As for L4.

## What failed first

Nothing.

## How it was attacked

As for L4.

A second reader reran the first case, with reports. [L23](l23-a-survivor-without-storage-is-passed-over.md) lost the same changes by another route.
