# L29: a peer that missed a move stops the node that has moved

**This bug is open.**

## How it shows

One of five nodes is moved with its folder while a peer is down. That peer returns together with the old machine, and neither reaches the other three. The node that has rightly moved exits, and says that its folder is a copy. The old one runs on. No answer was wrongly marked complete in our run, but the message advises emptying the newer of the two folders.

## The cause

Since [L22](bug-l22-a-refused-copy-runs-on.md) a node stops at the word of any peer whose catalog lists its ID at another address, where that ID answers. Nobody asks whose catalog is newer.

## The test

`TestANodeThatHasMovedIsNotStoppedByAPeerThatMissedTheMove` in `test/cluster`.

## What was tried, and what is planned

No fix has been tried. The refusal should carry the version of the peer's catalog, and a caller whose own catalog is newer and lists it where it is should run on.
