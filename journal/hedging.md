# Hedging on silence

**Problem.** The probe steers a query away from a node that has already stalled. A node that stalls between the probe and its answer still costs the query the whole stall. The usual cure is a second request after some percentile of past latency, but
our calls take anything from 0.1 ms to many seconds, so no one delay is right, and a hedge of a large query is just the load that makes it slower.

**What tells a stall from a large query** is whether the node still answers probes. While a call is out, its node is probed every few milliseconds on the Control lane. After 8 ms of silence, plus an eighth of what the call is expected to cost, the
partitions are covered again elsewhere. A node that answers probes but not the call is hedged later, at 25 ms plus twice the expected cost. Costs come from a small table of recent queries' shapes, with label values left out so that a panel
never seen before still finds its entry. Each kind of hedge is held to a tenth of all calls. A node that loses a race, or takes 25 ms over a probe, is passed over for three seconds.

A reply may be a sum over partitions, and the hedge for one call is several calls, since no other node holds the same set. So the race is between one reply and one whole cover, recursively, and counting anything twice is impossible by construction.

**Against always asking two** (ad7a933), which needs no timers or estimates. Same runs as in [the journal of reads](probe-or-read-index.md): alternately, three each, a shared and busy machine. Query p99 in ms:

| | Healthy | A node paused | Frozen 300 ms of each second | Killed | Server cores, healthy |
|---|---|---|---|---|---|
| Hedging late | 42, 35, 34 | 39, 36, 46 | 37, 45, 31 | 51, 39, 39 | 3.4, 3.1, 3.5 |
| Always two | 38, 69, 40 | 32, 103, 27 | 50, 138, 24 | 75, 59, 36 | 4.3, 3.9, 4.2 |

Asking two was a little faster when the machine had cores to spare, and much slower when it had none; the difference in latency is within this machine's noise. The cost is not: a quarter more cores for the whole server, at 80 queries a second.
Hedging late stays.

**Seen since.** When six nodes share one saturated machine, a node busy with its part of a large query does sometimes leave a probe unanswered for 10 ms, and is hedged though it has not stalled: up to one in seven of the 2,000- to 4,000-series
queries in one run with a load average near 200. The budget bounds the harm. A test also found that a hedge for which there was no other replica was still paid for.
