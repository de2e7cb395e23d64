# One host for 512 logs

Date: 2027-01-01. Status: current, but the guess at when to flush [has been replaced](cheaper-ingest.md), and so has [a slow node's handing over of all its groups](calm-in-trouble.md).

**Problem.** A node takes part in some 256 Raft groups, and nearly all of them get an entry every 40 ms. Consensus was settled by
prototypes (etcd's library held the stand-in's ingest on 0.4–0.5 cores; Dragonboat took 2.1–2.3), so what was left to design was
everything around it: the disk, the timers, the memory, and a way to test it all.

All figures here are from a 32-core machine that others were using, at load averages between 45 and 300. Counts are exact; times are rough.

## A core without goroutines

`replog/core` is one state machine for the whole node. Its world has two methods: send a message, and run a job and tell me when it is
done. Writing the log, applying, checkpointing and fetching are all jobs, so the [simulation](simulation.md) runs the real file code too,
and can cut the power between any two system calls. The goroutines are in `replog`, and decide nothing but when to flush.

Raft is never ticked. Its timers would cost nothing much, but its election timeout comes from `crypto/rand`, which no seed can replay, and
random timeouts are the wrong tool when 85 groups lose their leader at once. Voters take turns instead, 300 ms apart, the preferred one
first. A tick that comes late is dropped, and messages that have arrived go before it, so a node that was starved does not blame its peers.
On the test clock, 16 groups have new leaders 1.0–1.1 s after a crash or when their leader goes mute, 2.3 s after it goes deaf, 1.5 s after its
disk stalls and 0.6 s after it fills.

We meant to replace per-group heartbeats with liveness by node, and didn't need to. A group sends a heartbeat only after 300 ms of quiet, all
groups' messages to one peer travel together, and they also catch a single stuck replica. An idle node of a six-node cluster, with 256 replicas and a watermark entry for
each every second, used 6.1% of a core in one run and 3.8% in another; in the second, the log's loop was a third of that.

## When to flush

A *round* is one write and sync of the log, with one message to each peer. It costs much the same whatever it carries. Intakes send on a common beat, but their batches arrive a few milliseconds apart. Both ways
were run alternately, on six nodes at 90,000 points a second (`tidemark bench --scale 0.3 --tenants 1000 --rules 0 --qps 0`):

| | Flushes a second, one node | Cores, whole cluster | Write p99, ms |
|---|---|---|---|
| Flush at once | 154, 138, 145 | 4.47, 3.97, 4.11 | 59, 132, 186 |
| When busy, wait 3 ms for the rest of a burst | 27, 27, 40 | 3.74, 3.60, 3.18 | 66, 76, 84 |

Waiting won. The latencies mostly measure the machine's other users; in the quietest pair it cost 2 ms at the median. An idle node still flushes at
once. (The loser is the winner with `busyProposals` set out of reach, so it has no commit of its own.)

## Half of all appends carry nothing

A write is acknowledged only once a majority [know it is committed](leaderless-reads.md), so every round ends with an empty append to each
follower. Through raft, that meant a second `Ready` and an answer that told the leader nothing. The follower now takes the index itself, and raft
learns it from the next real append. With decoding into a reused message, `BenchmarkRound` went from 6.3 MB and 105,000 allocations a round to 4.7 MB
and 88,600. Run alternately eight times, the new took 24–28 ms a round and the old 24–37; it was faster in six pairs, by 16% at the median.

At half the stand-in's load, the loop took 0.16 of a core on one node and writing the log 0.02, so about 1.1 cores for six, before the network and the collector.
The profile is flat, and about half of it is inside raft. Packing a round's proposals into one entry was considered and not tried: the cost follows
rounds and not entries (in the benchmark, four entries a group make 6% more allocations than one), and each proposal would lose its own index.

## Little memory, and still a cheap return

Keeping five minutes of entries in memory would take over a gigabyte a node. Even an index of 24 bytes for each group's share of each round would take
about 45 MB. So memory holds only what is not yet applied. On disk each record points to its group's previous one, and memory keeps a mark for every 32nd.
The same walk serves a follower that is catching up, a shard that is replaying after a restart, and one that has fallen behind.

Raft wants old entries synchronously, and the loop must not wait for a disk. The storage answers "none", which raft takes calmly; a job reads them; and
a made-up heartbeat response has raft ask again.

A restart reads the log once, to check it and set the marks, and the replicas vote and append from then on while their shards replay in parallel. A node with 513 replicas and 1.7 GB of log, killed for 10 s under load, was ready 8.0 s after it started, having used 27 core-seconds (one run).

## A leader doesn't wait for its own disk

Entries count as stored at once, and only the messages that vouch for them wait for the sync. Two healthy followers therefore commit without a slow leader.
After 1.5 s of a stalled write, or on a full disk, it hands over anyway. A handover first holds new proposals and finishes those under way, so none fails with an unknown outcome.

A node that is merely slow used to keep its groups, and as nearly every write touches one of them, it slowed them all. Each node now averages how late its ticks are. One that is 15 ms late hands over to a voter
that is under 3 ms, and where all are short of CPU nothing moves. With one node of six running 5 ms in every 50 (`--scale 0.1 --scenario slow`), the median write took 174, 182 and 109 ms before and 42, 40 and 33 ms after.
