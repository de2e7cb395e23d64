# L29: a peer that missed a move stopped the node that has moved

Area: Joining, replacing and recovering

## How it shows

One of five nodes is moved with its folder while a peer is down. That peer returns together with the old machine, and neither reaches the other three. The node that has rightly moved exits, and says that its folder is a copy. The old one runs on. No answer was wrongly marked complete in our run, but the message advises emptying the newer of the two folders.

## The cause

Since [L22](l22-a-refused-copy-runs-on.md) a node stopped at the word of any peer whose catalog lists its ID at another address, where that ID answers. Nobody asked whose catalog was newer.

## The fix

A node that is refused as a copy, and whose own catalog lists it where it is, asks the peer for its catalog. It runs on if that is the older one and the peer reaches no majority, or if the peer has learnt of the move meanwhile. Otherwise it stops as before.

Comparing versions alone would bring L22 back, since copies that form a majority raise their own. The inquiry is one that nodes already answer, so the protocol is unchanged.

## The tests

`TestANodeThatHasMovedIsNotStoppedByAPeerThatMissedTheMove` in `test/cluster` is the first case. It is unchanged, was seen to fail without the fix, and passes. So do the two tests of L22.

## What it cost

A copy stops a few round trips later. One whose catalog has got ahead runs on for as long as its original's peers have no majority. The old machine is not stopped until it reaches a node that knows of the move.

## What failed first

Nothing.

## How it was attacked

A second reader read the change, and reran its test with the race detector, but tried no new case.

Another paused the three nodes that knew of the move, and started the peer that had missed it and the old machine before the moved node. Once the three were resumed the old machine stopped, the moved node ran on, and answers were whole.
