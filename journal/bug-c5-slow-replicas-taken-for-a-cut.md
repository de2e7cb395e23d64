# C5: answers were marked incomplete when all nodes were slow

## How it showed

In an overload, a few answers said "no working majority" while all nodes ran.

## The cause

A read waits up to 4 s for one stalled replica, but takes two that are silent for 700 ms for a cut in the network. It also abandoned a probe after a second, and the next went to the back of the same queue.

## The fix

A node that has answered a probe after more than 100 ms counts as busy for 4 s. A read waits for busy nodes as it does for a stalled one, and does not abandon their probes. Waiting 4 s for everyone would slow every answer during a real cut.

## The tests

`TestReplicasThatAreAllSlowAreStillAMajority` in `query/probe` is the first case, and failed without the fix. `TestACutIsStillMarkedWithinASecond` guards the other side.

## What it cost

A cut that comes just after slow answers is marked in 4 s, and not in one.

## What failed first

Nothing.

## How it was attacked

By reading, replicas that go from prompt to over 700 ms at once are still taken for a cut. The answer then says that it is incomplete, which is safe.
This is still open. `TestReplicasThatAllTurnSlowAtOnceAreStillAMajority` shows that with replicas that take 900 ms, and is marked as expected to fail.

A second reader stopped two real nodes of three for 1.2 s at a time, over 40 s. The old program marked 120 of 238 answers, and this one 4 of 125. Every answer had the right count.
