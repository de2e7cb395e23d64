# One program, one Raft log for each partition

Date: 2027-01-01. Status: current, but eight partitions for each tenant have been replaced by [one](narrow-tenants.md).

**Problem.** A point must survive the loss of a node from the moment it is acknowledged, at 8 million points a second, over 512 partitions, and
the result should be something that a small team can run.

The figures here come from throw-away prototypes, measured before the first line of Tidemark on a shared machine, in two to four short runs each. They chose
the starting point. They are not measurements of this code; those are in [baseline.md](baseline.md) and [docs/benchmarks.md](../docs/benchmarks.md).

## Which log

512 partitions with 3 replicas on three processes, 300,000 points a second in 100 ms batches:

| | Server cores | Commit p99 | Writable again after a kill |
|---|---|---|---|
| etcd's Raft library under a host of our own | 0.4–0.5 | 11–110 ms | 1.9–3.5 s |
| Dragonboat | 2.1–2.3 | 28 ms | 4.5–5.1 s |
| Kafka without fsync | 1.8 | 52 ms | 13 s |
| Kafka with fsync | 4.8 | 1,270 ms | 5 s |
| NATS JetStream | 4.2–4.9 | 197 ms | 9 s |

The library won by a factor of four in cores, because a host of our own can give all of a node's groups one fsync and one message to each peer. It also
leaves nothing else to operate, and it is a pure state machine, so it can be simulated. The price is that the write-ahead log, checkpoints and
membership changes are ours to get right.

The saving depends on the Raft groups moving together. With each partition appending at its own moment, the prototype took 2.3 cores and 2,900 fsyncs a second
instead of 74. So intakes, heartbeats and the log all keep a common beat.

## Which store

| 600,000 series, one hour | Prometheus's storage | A head without pointers |
|---|---|---|
| Memory for each series | 3,500–3,700 B | 810–880 B |
| One garbage collection | 920–1,300 core-ms | 10–21 core-ms |
| One append | 1,200–2,100 ns | 195–367 ns |

The second row decided it: with a heap full of pointers, one tenant's new series slow every tenant through the collector. The storage is ours, and its large tables lie outside Go's heap
altogether, so that the collector does not count them towards its next goal either.
PromQL is not. Prometheus's parser, engine and test corpus are Go libraries, which is why Tidemark is written in Go.

## How many partitions a tenant gets

Hashing every tenant over all 512 spreads load best. It also makes every rule wait for the slowest of 512 watermarks, fails nearly every large request when one
partition is down, and leaves an average tenant ten series in each shard. A tenant gets 8 instead, from a shuffle of its own, so one lagging
partition delays 1 tenant in 64. Large tenants are [widened](widening.md).

## What is not on the path

Members, placement, tenants and rules live in one more Raft group, [the catalog](catalog.md). Every node keeps a full copy, so no write, query or evaluation of an existing tenant waits for it.
