# Serving small writes in sweeps

Date: 2027-01-08. Status: current, but the coroutines have been replaced by [the lane](the-lane.md).

**Problem.** A point cost 5.9 µs with three copies, in requests of 60, and nearly half of that was paid for each request. No function stood out.
Each request woke a thread or several, ran on cold caches, and then only waited for the next flush. Its answer woke threads again.

The coroutines have since given way to [the lane](the-lane.md).

## Options

| | For | Against |
|---|---|---|
| Leave requests in their sockets, and wake their goroutines together | Small | [It was tried](cores.md#reading-requests-together-and-why-it-came-out), and gained nothing on 32 cores |
| A second write path, as a state machine that never blocks | The cheapest | Authorization, limits, heartbeats and retries would each be written twice, and a request that turns out to have a new series must cross from one to the other |
| **Run the one handler as a coroutine** | Every check stays where it is | A request keeps a stack while it waits |

We think that the first failed for two reasons, though we did not measure it again. Go's poller wakes a thread when bytes arrive, even if no goroutine waits for them. And hundreds of goroutines that
become ready together are spread over every idle core, each with cold caches, which is worse the more cores there are.

So a crowded node takes its agents' sockets out of Go's poller, into an epoll instance that nobody waits on. A *sweep* asks that for the readable ones, and runs their handlers in turn as a *convoy* of coroutines, from `iter.Pull`.
A handler pauses where it waits for the forwarder. The acks of one message make the next convoy, which writes the answers.

**A handler may still block anywhere.** We first meant to mark every place that can, and to keep that list true for ever. Instead, whatever a convoy has not begun after 5 ms gets a goroutine of its own.
So under overload a node is what it was before, and the scheduler's fairness applies unchanged.

**Heartbeats needed no new proof.** `CatchUp` asks the kernel about every socket, and waits for any connection that has read and not come back for more. A connection is parked only with empty buffers, so its next request is in the kernel.
TLS hides its buffer. But a read that reaches the connection below shows that it has no whole record, and TLS survives a read that times out. So the connection fails that read at once, without a system call.

## What went wrong

- The first build refused nearly every write. The reader that `Hijack` returns still cancels the connection's context at any error, a timeout included.
- The first test of `CatchUp` under load sent pairs of pipelined requests, and demanded that a heartbeat wait for the second. It failed, with sweeps and without. `conntrack` says that a connection carries one request at a time:
  one that is sent behind another waits as if in its sender's queue. The test now asks the kernel which requests have arrived, and sends one at a time.
- **A sweep's requests all seemed to arrive at one moment.** The forwarder's policy took them for senders that wait for their answers, and sent each at once. With 48 sweeps a second that made five times the group commits and took half as many cores again.
  It now goes by the kernel's time of arrival, and turns eager only if its score has stayed high for a whole interval.
- A timer that fired too early [crashed nodes](bugs/f1000-an-overdue-convoy.md).
- **We expected a swept request to cost 30 µs, and it costs about 90.** Some 20 are system calls and 28 its points. The rest is spread over a hundred functions, and looks like cache misses on the connection's and the tenant's records.
  Reading the connections' memory ahead (7dcb3c13) gained 0% and 1%, and came out again.

## What each step gained

Three nodes with 128 partitions shared five cores of a busy virtual machine with their 1,000 tenants' agents. Like runs differed by a quarter, so two clusters ran side by side, at 150,000 to 300,000 points a second. Each figure is one such pair.

| Step | Fewer cores |
|---|---|
| Sweeps, 96 a second | 12%, and 19% in two runs one after the other |
| No timer for a write that is answered in time | 2% |
| 48 sweeps a second | 4% |
| 32 a second; 16 a second | 7%; 9%. Not taken, since the median write took 6 and 27 ms longer |
| [Cheaper decoding](cheaper-decoding.md) | Measured only apart from a cluster |

With the other changes to the write path of the same release, against 3650af9d:

| µs a point | Before | After |
|---|---|---|
| 675,000 points a second, alternately | 4.5, 4.2, 3.8 | 2.7, 3.0, 2.7 |
| 300,000, side by side | 5.4, 5.5 | 4.0, 4.0 |
| The irregular fleet at 200,000, side by side | 6.0, 6.0, 6.2 | 4.2, 4.4, 4.5 |

The targets were 2.0 µs, and half for the irregular fleet. **Both are missed.** About half of what is left is before the leader's proposal.

Admission and the registration with heartbeats are still done for each request. Together they are about 5% of a node, and a sweep's few dozen requests are mostly of different tenants, so doing them once for each tenant would save little of that.

## Flushing sooner

Six nodes with 512 partitions took 300,000 points a second, one run each. The cores were too crowded for a p99 to mean anything.

| Flushes a second | Cores | Median write, ms |
|---|---|---|
| 16, as before | 2.45 | 56 |
| 32 | 3.01 | 36 |
| 64 | 3.62 | 28 |

A p99 of 30 ms needs about 64. But an agent does not care when it is answered, and an operator pays for cores. So the default stays, and `--prompt-writes` gives 64.

## Under faults

`tidemark-lab verify --scale 0.02`, with 250,000 to 300,000 series, kept every promise in three runs. Seed 1001 had kills, pauses, bursts, a resharding and deletions. Seed 1002 had `--prompt-writes`.
Seed 1003 ran on a build that parks mixed connections like any other, so that 89% of its early writes were swept. None of the three had TLS.

## What it costs

- At 300,000 points a second the median write takes 4 to 6 ms longer, since the last sweep comes before the flush.
- A query that follows small writes on one connection waits for the next sweep, 21 ms at most. So a connection that has brought a query is parked only after 64 writes in a row.
  **A proxy that mixes both on its connections therefore gains little.** The clients of `tidemark-lab verify` do so, and only an eighth of their writes were swept. `tidemark_intake_swept_requests_total` shows the share.
- Other systems than Linux do not sweep, and neither does gRPC.
