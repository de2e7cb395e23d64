# C5: answers were marked incomplete when all nodes were slow

## How it showed

In an overload, a few answers said "no working majority" while all nodes ran.

## The cause

A read waited up to 4 s for one stalled replica, but took two that were silent for 700 ms for a cut in the network. It also abandoned a probe after a second, and the next went to the back of the same queue.

## The fix

A read waits for all the replicas that its majority needs, until they have been silent for 4 s, and does not abandon their probes meanwhile. It does not wait for a node whose machine refuses connections.

Those 4 s are the node's, and not the query's. They count from its first unanswered probe, or from when the network found it silent if that was earlier. So only the first seconds of a real cut are slow, even for a node that has had no query since.

## The tests

`TestReplicasThatAreAllSlowAreStillAMajority` in `query/probe` is the first case. `TestReplicasThatAllTurnSlowAtOnceAreStillAMajority` was marked as failing, and passes now, also with replicas that take 3.5 s. `TestAStallWhileAnotherNodeIsDeadCostsNothingButTime` in `query` now also pauses two nodes together.
`TestOnlyTheFirstSecondsOfACutDelayAnAnswer` and `TestACutThatTheNetworkKnowsOfIsMarkedWithinASecond` guard the other side. [Three tests were replaced](changed-fault-tests.md#replicas-that-fall-silent-together), which demanded a marked answer within a second of such a silence.

We stopped two real nodes of three, after 6 s of quiet, twice for 1.2 s and twice for 3 s. The program before this fix marked one of the four answers, after 0.7 s. This one gave all four complete, as the stall ended.

## What it cost

Nothing tells a cut from a stall until the stall ends. So promise Q1, that a stall of under 4 s in a second node marks no answer, takes the 4 s that promise Q2 allows for a replica that has only just fallen silent. On three real nodes, in one run each:

| The asked node had been cut off for | Its first marked answer took | The next two took |
|---|---|---|
| No time | 4.0 s | 0.7 s |
| 2 s | 3.3 s | 0.7 s |
| 5 s | 0.7 s | 0.7 s |

A node that had sent those replicas nothing since the cut cannot know how old their silence is, so its first query waits the whole 4 s.

## What failed first

The first fix waited only for nodes that had just answered a probe after more than 100 ms. Replicas that went from prompt to over 700 ms at once were still taken for a cut.
We had thought that waiting for all would slow every answer during a real cut, but a node that has been silent for 4 s was never waited for. The present rule replaces that fix, and is shorter.

## How it was attacked

A second reader of the first fix stopped two real nodes of three for 1.2 s at a time, over 40 s. The old program marked 120 of 238 answers, and that fix 4 of 125. Every answer had the right count.
