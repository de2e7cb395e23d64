# Answers that were marked while a majority lived

Date: 2027-01-01. Status: current.

**Problem.** With one machine of twelve dead, [two runs](harborlight-at-half.md#what-is-left-at-half) had 24 and 27 answers marked incomplete, most of them within one second. Two replicas of everything were alive.
The runs kept no record of why, so we read the path of a query for every way in which it can give up.

| Suspect | What we found |
|---|---|
| An election | A probe asks no leader. If the read index is one that only a stalled leader knows, the other replica is behind until that returns, and is tried for ten seconds. |
| A replica that has moved | Each answer names the voters, and the next round of the probe asks them. |
| A replica that is returning | It gives no position until it has caught up, as it must. With the other two alive it is not needed. |
| A full queue | Turns are never refused, and the other queues give a 503. |
| A node whose memory is full | It marked nothing, but **failed the query with a 503** while other replicas had room. They are now asked first. |
| **A second node that stalls** | A probe gave up after 700 ms. With three replicas a stall is hidden. With one dead, it is the loss of the majority. |

The last fits the figures. On twelve machines, about three tenants in ten have a partition on any given pair, which was 230 queries a second. So one stall of 0.8 s marks about 25 answers, all within a second.
Those machines were losing cores to their host, and two lost packets in a row cost a connection 0.6 s. `TestAStallWhileAnotherNodeIsDeadCostsNothingButTime` reproduces it, and a test of real processes fails five times in five without the change. **That it was the cause of those two runs is an inference.**

## Options

| Option | |
|---|---|
| Wait some seconds for every majority | Not built. A node that is cut off would hold its first queries for that long, and we promise to mark those within a second. |
| Read the one replica that answers, and call that complete | Wrong. It may not have heard of an acknowledged write. |
| **Wait only if one node is lacking, and it has not been silent for long** | Won. |

A node counts as dead once its machine refuses the connection, or it has left probes unanswered for four seconds. That time is the node's and not the query's, so after a real loss only the first four seconds' queries wait.
A query with a short `timeout` takes its marked answer a second before that ends.

**What is left.** Two replicas that fall silent within four seconds of each other, or a stall of the asked node's own network, still mark answers after 700 ms. They look the same as a cut.
