# P19: a storage node that was cut off from all others said that it was ready

Area: Joining, replacing and recovering

## How it showed

A node with `--roles storage` still answered 200 to `/-/ready` after 15 s alone.

## The cause

Only nodes with the query role were asked whether they reach a majority.

## The fix

Every node without an intake is. An intake already fails the check when no partition hears it.

## The tests

`TestAStorageNodeThatReachesNoMajorityIsNotReady` repeats that case. It was seen to fail on 18c2b0d, and passes.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

Nothing beyond that test, which also heals the link.

A second reader killed one of the two other nodes, and the storage node was still ready 15 s later. It was not once the second was paused, and was again when that resumed.
