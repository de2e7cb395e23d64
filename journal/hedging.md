# Hedging on silence

Date: 2027-01-01. Status: current, but the fixed waits before a hedge have been replaced by waits that follow [the other calls](waiting-for-cores.md) and [the round trip](one-round-trip.md).

**Problem.** [The probe](leaderless-reads.md) steers a query away from a node that has already stalled. A node that stalls between the probe and its answer still costs the query the whole stall. The usual cure is a second request after some percentile of past latency, but
our calls take anything from 0.1 ms to many seconds, so no one delay is right, and a hedge of a large query is just the load that makes it slower.

**What tells a stall from a large query** is whether the node still answers probes. So while a call is out, its node is probed every few milliseconds, on a connection that large answers do not use.

- If it is silent for 8 ms, plus an eighth of what the call is expected to cost, it has stalled, and its partitions are asked for elsewhere. That second request is the *hedge*.
- If it answers probes but not the call, it is only late. It is hedged after 25 ms plus twice the expected cost, but [not while most of the job's calls are as late](dashboards-under-load.md#hedges).
- Each kind of hedge is held to a tenth of all calls. ([An overload](query-floods.md) later showed that late hedges must be counted by their cost.)
- A node that loses a race, or takes 25 ms over a probe, is passed over for three seconds.

The expected cost comes from a small table of recent queries' shapes. Label values are left out, so a panel for a host that was never shown before still finds its entry.

**Nothing may count twice.** A reply may be one sum over many partitions. No other node holds the same set, so the hedge for one call is several calls, and a part of one sum can't be exchanged for a part of another.
The race is therefore between the one reply and *all* of the hedge's replies together. Whichever side is complete first is used, and the other is dropped whole. A hedge's own calls are hedged in the same way.

**Against always asking two** (ad7a933), which needs no timers or estimates. These are the same runs as [for ReadIndex](leaderless-reads.md#the-options): alternately, three each, a shared and busy machine. Query p99 in ms:

| | Healthy | A node paused | Frozen 300 ms of each second | Killed | Server cores, healthy |
|---|---|---|---|---|---|
| Hedging late | 42, 35, 34 | 39, 36, 46 | 37, 45, 31 | 51, 39, 39 | 3.4, 3.1, 3.5 |
| Always two | 38, 69, 40 | 32, 103, 27 | 50, 138, 24 | 75, 59, 36 | 4.3, 3.9, 4.2 |

Asking two was a little faster when the machine had cores to spare, and much slower when it had none; the difference in latency is within this machine's noise. The cost is not: a quarter more cores for the whole server, at 80 queries a second.
Hedging late stays.

**Seen since.** When six nodes share one saturated machine, a node busy with its part of a large query does sometimes leave a probe unanswered for 10 ms, and is hedged though it has not stalled: up to one in seven of the 2,000- to 4,000-series
queries in one run with a load average near 200. The budget bounds the harm, and [such a hedge now waits](waiting-for-cores.md#fewer-threads-fewer-hedges) until half of the other calls have ended. A test also found that a hedge for which there was no other replica was still paid for.
