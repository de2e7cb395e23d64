# From a request to a log entry

Date: 2027-01-01. Status: current, but the intervals [have been replaced](write-path.md), and hashes in the log have given way to [serial numbers](cheaper-ingest.md).

**Problem.** The stand-in sends 5,000 requests a second of 60 points, and each scatters over 8 to 512 partitions. A profile showed that points are cheap
(about 200 ns to decode one with seven labels, 23 ns to encode it, no allocation) and that *rounds* are dear: each time a partition is written, three replicas go through Raft, however little the entry holds.
So the questions were how long to gather, and what to send.

An intake cuts each request into *parcels*, one for each partition. Its *courier* gathers the parcels of all requests, and at regular moments, the *beat*, sends one message to each leading node.

**How it was measured.** Six nodes, 512 × 3, a million series in 1,000 tenants at 300,000 points a second, no queries or rules. One cluster ran throughout, and a
scratch build switched between the variants every 8 seconds, four times round. The machine was shared, and often full. A starved cluster batches by itself and so looks *cheaper*:
with 27 or more of 32 cores busy, every variant took 3.5 to 5.1 cores and most p99s were 300 to 700 ms. The table has only the slices with 24 or fewer busy. That leaves one or two for each, so read differences under 10% as none.

## The interval

| Intakes send | Cores | Write p50, ms | p99, ms | Entries a second |
|---|---|---|---|---|
| every 20 ms | 6.2, 6.4 | 27, 33 | 57, 98 | 27,000 |
| as soon as the last message is answered, 40 ms at most (6eb9619) | 6.2 | 33 | 112 | 26,000 |
| every 40 ms | 5.1, 5.2 | 47, 50 | 147, 168 | 22,000 |
| every 80 ms | 4.2 | 65 | 112 | 17,000 |
| every 120 ms | 3.7, 4.0 | 86, 98 | 147, 168 | 14,000 |

The self-clocked variant is the textbook adaptive one, and it lost: it spends whatever processor time is there, and each intake drifts to a phase of its own, so a leader's round carries one intake's
parcels and not six. That is why all intakes beat at the same moments of the wall clock.

What won adapts to the *load* and keeps the common phase. A request that has the node to itself leaves at once. Otherwise the beat is 40 ms, and from 250 requests a second it is 80,
which falls on the same instants. That gives up the aim of a 50 ms p99, which not even 20 ms reached here, for a fifth of the write path's cores. 120 ms saved little more, and leaves too little room under 250 ms. (We [went there later](cores.md) all the same, when cores were short.)

## Senders that wait for their answers

All that was measured with a fleet, whose agents send when their clocks say so. A script or a migration sends its next request when the last is answered, and for it the beat is a limit on its rate.
Even a lone sender, which skipped the beat, got only 39 requests a second: heartbeats made its leaders think themselves busy, and they held each entry 20 ms for company that never came.
A message now says how long others are worth waiting for.

The harder part is to tell a few such senders from a fleet. While they are served at once they look just like one, in rate and in number under way.

- **Leave in a lull** (9fae036). Send when no request has come for twelve times the usual gap between requests. It failed on measuring that gap. The first try measured only while it was gathering, so once it had stopped gathering
  it never learned better, and evenly paced requests got a round each. The second counted more gaps, but the senders' own waits for their answers were among them, and the lull grew as long as the beat.
- **See when they come back** (114fff5). Keep to the beat, and watch when the next requests arrive. A fleet's fall evenly over the beat. Senders that were only waiting for their answers are all back in its first two thirds.
  After two dozen such early requests the node sends at once. It still keeps the last beat of each second, to find out whether that has changed. This needs no timer and no estimate, and won.

Three nodes and 64 partitions on six cores of a busy machine, 60 points a request, 3 s for each figure, one run each. Requests a second, and the p99 in milliseconds:

| Senders | Asking | Before | Lull | When they come back |
|---|---|---|---|---|
| 1 | any node | 39, 29 | 193, 10 | 245, 10 |
| 2 | one node | 60, 64 | 56, 70 | 420, 11 |
| 4 | any | 122, 59 | 146, 71 | 864, 12 |
| 8 | one | 202, 67 | 672, 37 | 1,592, 12 |
| 16 | any | 424, 62 | 449, 78 | 2,382, 16 |
| 48 | any | 699, 143 | 714, 144 | 3,878, 43 |

With more than 64 requests open a node keeps the beat, whoever sends them. So the stand-in gains nothing, and still misses the aim of 50 ms. By the first table that would take a beat under 20 ms and half as many cores again.

## Labels or hashes

| Between intake and leader | Cores | Bytes a point on the wire | In the log |
|---|---|---|---|
| labels always; the leader strips those that it knows (7d4c74d) | 5.4, 5.5 | 197 | 24.6 |
| hashes; labels when the leader asks | 5.1, 5.2 | 24.6 | 24.6 |

On loopback the processor time differs less than expected. The eightfold traffic decides it (at 8 million points a second it would be 13 Gbit/s), and so does a side effect: the leader's "I don't know these" is
exactly the list that the series limits need. The intake keeps no cache of what leaders know, so nothing can be stale. A new series costs one more round trip, which does not wait for the beat [except in a rush](overload.md#a-cold-start-again).

The intake encodes a parcel once, and those bytes go into the log. Values are written as decimal differences when that is lossless, so an hour's backfill of two-place gauges takes 3.1 bytes a point.
At the stand-in a parcel has only a few series, so with its header a point still takes 24.6.

## One message, many partitions

A plain call would answer when its slowest partition does, so one stalled partition would hold up everything on its node. One-way messages would need timeouts to find losses, and under load a timeout
sends twice what is only slow. So we use both. The message is a call, so its failure is known for certain. While the call is open, the leader sends one-way *notes* that acknowledge whichever partitions are done. An empty note every 200 ms tells a busy leader from a paused one.

## Bugs

- **A distant leader never got a write.** A node that says nothing for 750 ms is given up. The fault test gave one node 352 ms of delay and heavy loss, and a write hung for its full 10 s. Reading the code showed that
  with a round trip over 550 ms *every* try is given up just before its first note. A node now gets longer on each try. That was not enough, and such a leader now [gives up its partitions](slow-links.md).
- **A series that [a widening](widening.md) had moved stayed on its old partition's [roll call](late-data.md)**, and held a widened tenant for ten minutes after any intake left; the fault test found it in 7 runs of 9. A series is now signed off there, by a parcel without points. [That had a hole too.](alert-simulation.md#a-widening-between-two-losses-of-one-node)
- Message numbers first began at 1, so a late note for a node's previous life could have acknowledged a new message. That was found by reading; they begin at random.
- A proposal that came back with neither error nor result counted as stored. The log could once do that; now both sides refuse to.
