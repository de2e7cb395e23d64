# D40: a node with a wrong clock still dropped an exemplar that came with an old point

Area: Storage, backups and imports

## How it showed

The second reader of [D36](d36-a-wrong-clock-dropped-exemplars.md) saw it in the code. To show it, we restarted a single node with its clock an hour behind. It logged that its time was in doubt. A request with a point from two hours ago and an exemplar from just now got 204, though by that clock the exemplar was invalid.

## The cause

D36's fix took a valid point as a sign that the node's time was right, and the exemplar's wrong. But a point from a backlog is valid by a slow clock too.

## The fix

The exception is gone. An exemplar that is out of bounds makes the intake ask whether its time is in doubt, just as a point does. If it is, the request gets 503. If it is not, the exemplar is left out and the request succeeds, as before.

A node that has no reason yet to doubt its slow clock still leaves the exemplar out. It rejects good points then too, which is [K10](k10-slow-clock-alone.md).

## The tests

`TestANodeWithAWrongClockDropsNoExemplarBesideAnOldPoint` in `test/cluster` is the case. It got 204 without the fix. D36's test in `intake/decode` asserted the exception. It now asserts the opposite, as `TestAnExemplarIsOutOfBoundsWithOrWithoutAValidPoint`.

## What it cost

A sender whose exemplars do have wrong times gets 503 while the node's time is in doubt, so its points wait. Its word on the node's time counts as that of a sender with one bad point in each request.

## What failed first

The first test had three nodes, as D36's has, and could not show the bug. A node that the others have outvoted takes no points at all, not even old ones.

## How it was attacked

A second reader undid the fix, and both tests failed. With right clocks, on one node and on three, current points with exemplars an hour ahead or 400 days old always got 204 until a restart. After it they got 503 for 1 s on three nodes and 2 s on one, until the node had compared its clock, while those with good exemplars did not. That is the cost above. No alert rules were run.

Exemplars that were too new could also raise a doubt themselves, and keep it up. That is [D42](d42-exemplars-kept-up-a-doubt.md).

The reversed unit test is right. Its old form asserted the bug, and the new one checks the same four cases exactly.
