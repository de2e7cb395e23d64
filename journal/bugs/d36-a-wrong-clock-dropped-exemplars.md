# D36: a node with a wrong clock acknowledged exemplars and dropped them

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D34](d34-acknowledged-exemplars-were-dropped.md). One node of three was started with its clock an hour behind. It refused points with 503, as it should. But a request that had only an exemplar got 204.

## The cause

By that clock the exemplar was too far ahead, and an invalid one is left out in silence. Only a point that was out of bounds made the intake ask whether its own time was in doubt.

## The fix

An exemplar that is out of bounds now does too, if its request has no valid point. Beside a valid point it is still left out, so that a sender's bad exemplars cannot get its points refused.

## The tests

`TestANodeWithAWrongClockDropsNoExemplar` in `test/cluster` is the case, and got 204 from a program that lacked the fix. A test in `intake/decode` checked both bounds, with a point and without. It is now `TestAnExemplarIsOutOfBoundsWithOrWithoutAValidPoint`.

## What it cost

A request that has no points, and an exemplar with a wrong time, gets 503 while the node's time is in doubt, as such a point would.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix and saw the test in `intake/decode` fail. They ran the first case again, and otherwise only read the code. They found no new bug, but note two things. An exemplar that is too far ahead now counts as a sender's word on the node's time, as such a point does. And the choice above leaves a loss: a node whose clock is far behind still drops a right exemplar if the same request has a point old enough to be valid by that clock. That is [D40](d40-an-old-point-hid-a-wrong-clock.md), whose fix ends the exception for a request with a valid point.
