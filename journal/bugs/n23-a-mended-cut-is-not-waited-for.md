# N23: a read does not wait for a replica whose cut has just ended

Area: Tenants, strangers and overload

**This bug is open.** Nothing has been built for it. The release of cluster version 7 has it too.

## Known issue

For a second or two after a node has been cut off for 4 s or more, reads that need it for their majority can be marked incomplete, though the network has been mended. That takes a second replica that is down, as when another node fails just then. Ask again.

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

## The test

`TestAReplicaWhoseCutHasJustEndedCountsThoughAnotherStops` in `query/probe` is marked as expected to fail. On a fake clock, one replica is silent and then answers in 900 ms, just as another stops. After a silence of 2 s the read has its majority, and after 5 s it has none.
The late answer stands in for TCP's pause, so the test cannot tell an old connection from a new one.

## What a fix would cost

It was found too late for a fix to be attacked. We know of two ways, and have tried neither.

- **Wait for longer.** Until its answer comes, the replica looks like one that is still cut off. So every read that lacks such a replica would wait, and promise Q2 wants those marked within a second. Waiting only just after another replica has stopped would slow only the first answers of a real outage, and would not help if that one has been down for long.
  A longer wait was built for [C5](c5-slow-replicas-taken-for-a-cut.md#what-failed), where several replicas fall silent together, and failed three fault tests. That was not an attempt at this bug.
- **Ask on a new connection,** which has no pause to sit out. If the cause is as we infer, that tells a mended cut from one that goes on. It costs repeated dials to each silent node while reads lack a majority, and a handshake within the read's 0.7 s. The old connections must then be replaced too, which fails the calls that are on them. The test would have to model connections.
