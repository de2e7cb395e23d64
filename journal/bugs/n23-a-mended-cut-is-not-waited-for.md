# N23: a read does not wait for a replica whose cut has just ended

Area: Tenants, strangers and overload

## How it showed

In [the check at version 8](../promise-check-at-version-8.md#the-final-check), in `upgrade --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate` with seed 810096. One node of three was cut off for 4 s. As the cut ended, a second was killed.
Two reads at the third, which began 0.2 and 0.5 s later, gave up after 0.7 s. One was marked incomplete, and the other, which took no partial answer, got 503. Answers were complete again 1.4 s after the kill.

No answer was wrong or silently short, and nothing was lost. But two replicas ran and could reach each other, so the judge counts it against B9, G7 and Q1.

## The cause

A read that lacks one replica for its majority waits until that one has been silent for 4 s (`stallLimit` in `query/probe`). The cut had used that time up, so the read gave up after 0.7 s. The test shows this part.

Why the node did not answer within those 0.7 s is inferred, since we captured no packets. Its connections had outlived the cut, and TCP doubles its pause at each retransmission. So they stay silent for a while after the network has been mended.

## Is it new?

A story that is not in the repository cuts a node off for 4 s, kills a second as the cut ends, and reads at the third. Each run has five such rounds. Each pair of runs was played side by side, on a crowded machine.

| Server | Seed | Reads that the judge failed | Rounds that had one | Of 400 further reads, ten a second, marked |
|---|---|---|---|---|
| 755861b2 | 810200 | 1 | 1 | not counted, by a mistake in the story |
| 1a63d88c | 810201 | 7 | 4 | likewise |
| 755861b2 | 810202 | 1 | 1 | 4, in 2 rounds |
| 1a63d88c | 810203 | 3 | 1 | 9, in 3 rounds |

So it is not new. It showed more often on the newer server, in 5 rounds of 10 against 2, but so few rounds cannot tell that from chance, and the reads of one round fail together. Between the two commits, `query/probe` only had a function split off, and the transport in `rpc` did not change.
The node that had been cut off marked its own answers too, for reads that began up to 2.1 s after the cut. The judge excuses that.

## The fix

**The rule:** a read gives up a majority early only once it has been lost for a while. For 3 s after a replica is found to have stopped, a probe also waits for one that has long been silent.
If the second replica has been down for longer, the partition really had no majority until the cut ended, and answers are whole again once TCP has retransmitted.

Asking on a new connection was the other way. It costs repeated dials to each silent node, needs a handshake within the read's 0.7 s, and must then replace the old connections, which fails the calls on them. We did not build it.

## What it costs

If one replica is still cut off when a second stops, the marked answers of the first 3 s take until then, and not 0.7 s. They already took 4 s if the second fell silent instead.

## The tests

`TestAReplicaWhoseCutHasJustEndedCountsThoughAnotherStops` in `query/probe` failed without the fix. Its late answer stands in for TCP's pause. `TestACutThatGoesOnIsWaitedForOnlyJustAfterAnotherReplicaStops` guards the other side. The story above was not played again.
