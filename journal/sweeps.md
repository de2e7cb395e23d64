# Serving small writes in sweeps

**Problem.** A point cost 5.9 µs with three copies, in requests of 60, and nearly half of that was paid for each request. No function stood out.
Each request woke a thread or several, ran on cold caches, and then only waited for the next flush. Its answer woke threads again.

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

## What it costs

A query that follows small writes on one connection, as through a proxy, waits for the next sweep of a crowded node. Other systems than Linux do not sweep.
