# Less work for each write

Date: 2027-01-01. Status: current, but the rule for resharding [has been replaced](narrow-tenants.md). Two ideas that lost here were built later: [serial numbers in the log](cheaper-ingest.md), and [HTTP/2 for gRPC](a-server-for-grpc.md).

**Problem.** A sixth of Harborlight (25 million series, 1.5 million points a second in 25,000 requests) took 15 of 16 cores, and the aim was 11. The profile had no peak. But in the stand-in's profile
applying, the leaders' checks, Raft and forwarding together were a third of a node, and nearly all of that is paid for each *batch*, which is one request's points for one partition. A request has 60 points. In a tenant on 8 partitions that made
8 batches, and on 512 it made 57, each with its own header, lock, lookups, ack and cache misses on three replicas.

**How it was measured.** Six nodes on a quiet 32-core virtual machine, one run for each row. The runs are short, so they still pay for loading rules, and their panels cover two minutes and not an hour.

    tidemark-lab bench --scale 5 --cpus 0-15 --fill 2m --range 2m --warmup 25s --duration 20s

## Keeping a target's series together

An agent's request holds the series of one target. So the labels that name the target (`instance`, `host` and `pod`) now pick a few of the tenant's partitions, and the hash of the metric and all the labels picks one of those.
A request then makes a few batches however wide its tenant is, and its series lie side by side in each shard's memory. We tried it with a scratch build that read the number from its environment:

| Partitions for each target | Tenants' shard sizes | Points a second | Cores | Write p99 | Seconds that the cores waited for the host's |
|---|---|---|---|---|---|
| all, as before | set by hand, up to 512 | 100,000 | 15.7 | 31 s | 183 |
| 8 | the same | 831,000 | 15.8 | 28 s | 473 |
| 8 | 8 for all | 1,125,000 | 15.5 | 6.4 s | 10 |
| 1 | set by hand | **1,501,000** | **12.4** | 223 ms | 6 |

The first two rows ran while the host was busy, so they say only that there was no room to spare. The third and fourth can be compared: with 8 the cluster fell behind, and with 1 it did not.

We had expected 8 to be enough, and wanted it, because a tenant of the default size would then have been hashed exactly as before. **We chose 2** (74c4708). With 1, the metric would have no say in a series' partition, and a target that mints millions of series would put them all in one.

**The price.**

- One target cannot use more than two partitions, and resharding does not help it. At the default `max_series` that is a million series in each, where it was 250,000. An exporter that speaks for many pods is spread by its `pod` label. One that has millions of series and none of
  the three labels is spread as before. One that has millions under a single `instance` is the bad case.
- Its neighbours may feel a burst from one target more. We ran both kinds at the stand-in for 20 s, once each, against the default limits, which let in 460,000 series. All dashboards had a p99 of 39 ms under either, and all writes 75.
  Tenants that share a partition with the culprit went from 22 to 22 ms when it had 50 hosts (90 queries), and **from 20 to 50 ms when it had one** (187 queries), which is over the aim of 1.2 times plus 10. Their writes did not change. So few queries make a p99 the slowest one or two.
- A tenant with a handful of hosts loads its partitions unevenly, though such a tenant is too small for that to matter.
- Sixteen bits of a series' ID are now the hash of its target, which leaves 112 to tell a target's series apart.
- Two fault tests reached fewer partitions, and [were given more hosts](changed-fault-tests.md#hosts-that-write-to-two-partitions).

## The flush interval

At the stand-in a write's p99 was 147 ms, most of it the wait of up to 125 ms for the next flush. With fewer batches we could afford twice as many flushes. A node now flushes 16 times a second from 250 requests a second,
and 8 times only from 2,000, where cores matter more. With 8 partitions for each target, one run of the stand-in then took 5.4 cores, against 5.5 to 6.0 before, and its write p99 was 79 ms.

## Decoding

Nearly every series that an agent sends has short ASCII labels in order, and one sample. For those, one pass now checks and copies the labels. Anything else takes the general path, which alone may call a series bad, and a fuzz test holds the two together.
On a busy machine, three runs each:

| Nanoseconds a point | |
|---|---|
| The general path | 171, 190, 277 |
| One pass | 94, 107, 131 |
| Hashing the labels into an ID, which follows either | 59, 75, 81 |
| The least that a cache of request layouts would do on a hit, in place of both (3f16b15) | 50, 54, 62 |

## What lost

- **Recognising an agent's whole request.** We measured a lower bound: walk the request, hash its label bytes, find the agent among 416,000, and copy out 60 IDs. It would save about 130 ns of the 8,000 that a point costs the cluster. A load balancer sends each agent to every intake, so each intake would need
  the IDs of all series: 400 MB at a sixth of Harborlight, and 2.4 GB at all of it. The memory is worth more.
- **HTTP/2.** We timed a Go server that only reads 1,500 bytes and answers at the next eighth of a second, at 4,000 requests a second. A request took it 117, 129 and 135 µs of processor time over HTTP/1.1, and 198, 205 and 224 over HTTP/2.
  At Harborlight that is ten more cores. It would also need a new proof that [no request lies unread](unread-requests.md), since Go's server starts a stream's handler without telling anyone, and a busy connection is never found empty. So it was not built,
  and a load balancer still needs a connection for each write under way.
- **Not decoding a batch at the leader.** All four decodings, the leader's and three replicas', are 3.8% of a node. One of them is worth that: a batch that cannot be decoded halts every replica.
- **Dense series numbers in the log.** Not built. A batch now costs one hash lookup for about 30 series, since the others follow in the next slots, so there is little left for numbers to save. ([That overlooked the bytes.](cheaper-ingest.md#serial-numbers-in-the-log))
- **Taking turns among few leaders,** so that not every node is busy at once. Not tried.

## Resharding sooner

The benchmark used to give large tenants their partitions by hand. The balancer did it only after two hours, however large the tenant was. Now the wait shrinks in proportion: a tenant with 30 million series on 8 partitions waits 4 minutes,
and one at the default `max_series` 48, which still outlasts a burst. We argued against two other ways, and built neither:

- *At once.* Queries across the moment of a resharding fetch raw points, so they are slower, and a resharding cannot be undone. A burst should not cause that.
- *From `max_series`, when the tenant is made.* That needs no resharding at all. But operators set huge limits, or none, to mean "do not stop me", and a small tenant on 512 partitions waits for all of them.

## Writes around a frozen node

The last write that a frozen node held up had ended after 4.7 s, though the new leaders are elected in under 2. We did not trace those writes, but reading found a way. A write that brings a new series asks the tenant's quota owner, and an intake
learned that the owner was frozen only by waiting 600 ms for it, whenever its first such write came. It now passes over any node that has stopped answering its writes.
One run since then ended the last such write after 2.4 s. One run before this change, but with the shorter flush interval, had 2.45 s, so we cannot say which of the two did it.

## Where it ended

One run each of 49347fa, with nothing set for large tenants but their limits. In so short a run no tenant is resharded, so the largest had its 5 million series on 8 partitions.
Work on queries and rules landed at the same time, so not all of the gain at the stand-in is this page's.

| | Cores | GiB | Dashboard p99, ms | The slowest of the largest panels, ms | Write p99, ms |
|---|---|---|---|---|---|
| The stand-in | 4.5 | 6.0 | 44 | 72 | 74 |
| A sixth of Harborlight, on 16 cores | 13.7 | 18.8 | 111 | 6,200 | 189 |

**The aim of 11 cores was missed.** The cluster now holds the load, where with 8 partitions for each target it had not. The machine's cores waited 80 s for the host's in that run. Of one node, HTTP and the intake take 32%, of which decoding is 4; queries and rules 16%; applying 14%;
snapshots 9%; Go's scheduler 6%; Raft's loop 4%; and the leaders' checks 3%. The largest part that is left is Go's HTTP server and its system calls. The largest panel, of 500,000 series, is far too slow. It took up to 3.5 s with shard sizes set by hand, and we did not find out why.

The stand-in's run was stopped while it waited for the last 7 pages after the frozen node, so it says nothing about those.

## False pages when overloaded

Every run of a sixth of Harborlight that fell behind also paged falsely, from once to 4,022 times. We traced 1,000 pages in each of two runs. Writes took seconds, so all of the benchmark's 15,000 connections were in use, and over 1.6 million writes waited inside it, where no node can know of them.
That explains 974 and 999 of the pages. The benchmark blames the cluster for the other 26 and 1. We read the stories of three of their hosts, and they were alike: the request had waited out its whole timeout for a connection, and was marked as written in the millisecond in which it was cancelled.
That mark is set before the bytes are flushed, so probably nothing was sent. **We have not proved that.** A load balancer that queues requests without passing them on would do to real agents what the benchmark did. The report now says when the benchmark was a limit in this way.

[Later runs](backlogs-and-overload.md#false-pages) traced such pages again, with a benchmark that knows when its bytes leave.
