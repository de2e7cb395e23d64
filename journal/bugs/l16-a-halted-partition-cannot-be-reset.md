# L16: the runbook's last resort for a halted partition was refused

Area: Joining, replacing and recovering

## How it showed

`recover --reset` refused while another node had a replica, unless that healthy node was given up.

## The cause

One disk could not know that the others would discard theirs.

## The fix

With the reports of [L4](l4-recover-splits-a-partition.md), the first holder starts the partition anew and the others discard their replicas.

## The tests

`TestAPartitionOfThreeReplicasCanBeReset` is the case that first showed it, and also requires an empty, working partition afterwards. It was seen to fail on 18c2b0d, and passes.

## What it cost

All nodes must be stopped for it.

## What failed first

Nothing.

## How it was attacked

Nothing beyond that test. The replicas in it have not really halted.

A second reader reset all 16 partitions on two of three real processes, and started the third without running `recover` on it. Twelve seconds later a write got 503, and every answer was marked incomplete, although it held half of the old points. So the command must be run on every node, as it says.
