# C5: answers were marked incomplete when all nodes were slow

Area: Tenants, strangers and overload

**Part of this bug is open,** for replicas that all turn slow at once.

## Known issue

If most of a partition's replicas go from prompt answers to over 700 ms at once, a read takes that for a cut in the network, and its answer is marked incomplete though all nodes run. Ask again.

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

## What failed

For replicas that go from prompt to slow at once, commit 15aeb8b1 had a read wait for all that its majority needs, until each had been silent for 4 s. The marked test passed, also with replicas that take 3.5 s. Two real nodes of three were stopped four times, for 1.2 s or 3 s, and all four answers were complete.

But the first answers in a real cut were then slow. On three real nodes, in one run each:

| The asked node had been cut off for | Its first marked answer took | The next two took |
|---|---|---|
| No time | 4.0 s | 0.7 s |
| 2 s | 3.3 s | 0.7 s |
| 5 s | 0.7 s | 0.7 s |

Three fault tests allow a second for that answer, and the commit [loosened them](../changed-fault-tests.md#replicas-that-fall-silent-together). A second reader put them back, saw the two in `query` fail at 4.0 s to 4.07 s, and undid the commit.

No small change passes both. `TestACutIsStillMarkedWithinASecond` and the marked test differ only in when the replicas answer, after an hour or after 900 ms. Their nodes stay connected in both, so asking whether those are alive would not tell the two apart. To give up after 950 ms would pass both, and only move the limit.
A stall of over a second with no sign of life is the same as a cut, until it ends. Promise Q1 wants it waited for, and those tests want the cut marked by then.

## How it was attacked

By reading, replicas that go from prompt to over 700 ms at once are still taken for a cut. The answer then says that it is incomplete, which is safe.
This is still open. `TestReplicasThatAllTurnSlowAtOnceAreStillAMajority` shows that with replicas that take 900 ms, and is marked as expected to fail.

A second reader stopped two real nodes of three for 1.2 s at a time, over 40 s. The old program marked 120 of 238 answers, and this one 4 of 125. Every answer had the right count.

## Two histories

Three nodes answer promptly. Two are then stopped at the same moment, and a read begins at the third.

1. They go on after 1.2 s. Promise Q1 wants a complete answer, so the read must wait.
2. They stay stopped. The manual and three fault tests want a marked answer within a second.

Until the second is up, the third node sees the same in both: open connections, whose packets the kernels acknowledge, and no answer.

Promise Q2 allows four seconds when a majority has only just been lost. If that is meant to cover replicas that fall silent together, the three tests demand more than is promised, and commit 15aeb8b1 is the fix.

## The second reader's verdict

An outside test of the fixes to overload did not agree. The histories leave the same evidence for the first second. But their answers must differ only under our own limit of one second, which the brief does not set. So this is a trade-off, and a fix is possible.
