# L32: a node that could not read its disk exited if it started before its peers

Area: Joining, replacing and recovering

## How it showed

All three nodes are stopped, and the identity of one is cut to nothing. That node is started two seconds before the others. It exits, and stays down unless something starts it again, which `tidemark cluster` does not.

## The cause

Since [L27](l27-a-passing-read-error-discards-a-majority.md) such a node keeps its disk unless the others can refill it. It asked them only once, and left the next attempt to a supervisor.

## The fix

The node logs why it waits, and starts again within its process after two seconds. So it comes back by itself, whether the disk recovers or the peers arrive. Only waiting for the peers would not do, since two nodes whose reads have failed would wait for each other for ever.

## The tests

`TestANodeWhoseReadsKeepFailingWaitsForPeersThatStartLater` in `test/cluster` is the first case. It was seen to fail without the fix, and passes.

## What it cost

Such a node logs a warning every three seconds and is not ready, where a supervisor would have shown it as failing.

## What failed first

Nothing.

## How it was attacked

With EIO from strace on the log, a lone node kept trying for 16 seconds without gathering open files, and was refilled once its peers started. Two of three nodes with empty identities kept their disks while all three ran, and came back with every point once the files were put back.

A second reader stopped such a node with SIGTERM while it waited, and it ended. With only one of its two peers up it kept its disk for 15 seconds, and with both it was refilled and served the point.
