# Limits and fair shares before the log

Date: 2027-01-01. Status: current, but the shares of memory and processors have been replaced by [one scheduler and one budget](scheduler.md).

**Problem.** One tenant's burst must neither fill a node nor slow its neighbours. Since an acknowledged point may never be dropped, all of that has to be decided before the log, by many intakes at once.
What bounds the requests that a node is working on, and makes the others wait, we call a *gate*.

All figures are from a machine that others were using heavily. "The small rig" is three nodes confined to two or three cores, with 23 quiet tenants sending 230 requests a second, and a throw-away flooder.

## Who counts a tenant's series

The plan was that each partition takes a share of the limit. Arithmetic ended it: 1,000 series over 512 partitions is two each, and for a tenant *under* its limit never to be refused, each would have to allow about ten.
That is a fivefold overshoot. Gossip between intakes suits rates, where a debt can be repaid, but not a total: every intake can spend the same headroom at once.

So each tenant has a keeper, a replica of its first partition, which grants new series one by one. It holds nothing durable, and corrects its estimate by counting the shards. In simulation, 40 senders racing through
4 intakes for a limit of 100 end with exactly 100, on 1, 8 or 512 partitions. Claims carry the series' hashes and not their number, or eight senders of the same hundred series would count as 800, and with `reject` that false refusal loses data.
Points use the same keeper, but in the background: only requests with new series wait for it.

## Shares of memory

One rule does it, borrowed from switches' shared buffers: a tenant may hold no more than is still free. It needs no count of tenants and no weights. Three things were wrong with the first version.

- It reserved room by `Content-Length`, so a few senders that announced much and sent nothing could shut their tenant out. Bodies now have a gate of their own, and hold what has arrived.
- It let a tenant's *first* request in whenever it fitted, and let admitted ones grow past the capacity. 32 greedy tenants then left nothing.
- A waiting request had already taken its buffers from the pool, where nothing counted them.

The last two showed on the small rig with `--memory 1GiB`, when 6,000 senders in 32 tenants sent requests of 2,000 points as fast as they were let:

| | Peak anonymous memory of a node | Accepted, million points a second | Quiet tenants refused |
|---|---|---|---|
| 64 senders, for comparison | 286 MiB | 0.5 to 0.8 | 0 |
| 6,000, before (7971bd9) | 1,228 MiB | 0.4 to 0.7 | 214 |
| 6,000, after (b58de84) | 739 MiB | 0.8 to 1.4 | 0 |

The rest got 503, and latency was back to normal within 5 s of the flood's end. The quiet tenants were slow meanwhile, about 1.2 s at p99, and up to 10 s while the 6,000 connections arrived. Each is one run of under a minute.

With `--memory 384MiB`, a tenant without limits minted 180,000 series a second until the guard stopped it at 75%. No node went over 320 MiB, and the quiet tenants, who were creating series too, were never refused.

Two more bugs came from someone else's test: four requests of 500,000 new series each, at once, to a node with `--memory 200MiB`. It grew to 823 MiB, because a gate counts a huge request as a large one so that it can
enter at all. A request that needs over an eighth of the memory now gets 413. And ten seconds later the node still created no series for anyone: its measure of live memory was as old as the last collection,
and refusing work makes too little garbage to start the next. A node that is short of memory now collects every two seconds.

## Shares of the processors

Bounding memory does not bound processor time. But what a tenant has in flight, over the latency, is its rate, so the same gate can slow it. The signal is how long a goroutine at the back of the run queue waits.
One tenant without limits, 64 senders of 2,000 points, on two cores, after the first 5 s:

| The flood's window closes when | Quiet tenants' write p99, ms (70 to 80 without the flood) | Flood, million points a second |
|---|---|---|
| never | 124 to 157 | 1.4 to 1.6 |
| the median wait is over 3 ms (2c03deb) | 113 to 120 | 1.1 |
| any wait is over 3 ms, and it starts small (5b0d83f) | 89 to 93 | 0.4 to 0.5 |

The median barely helped, because work comes in bursts on the beat: the processors are idle most of the time, and full just when a neighbour's acknowledgement needs them. Isolation costs the flood two thirds of its rate, so
a tenant that is alone on a node is not slowed. In the first 5 s, while the flood's series are created, p99 was still 145 ms (520 before). A flood of small requests gave 97 ms, and 200 in its first seconds.

At first "the flood" was whoever held most at that instant. One relay's large request then made the largest honest tenant wait behind itself. It is now whoever has sent over a third of everything lately. The table predates that change; one run after it, with the machine busier, gave 100 to 147 ms against 76 to 93 without the flood.

These windows, one for each tenant, have since been [replaced](overload.md).

## More than it can take

`tidemark bench` at a fifth of the stand-in, six nodes confined to 11 cores that others were using too, with 50 more tenants for 25 s at each rate (d056cea, one run):

| Offered, million points a second | Accepted | Cores that the servers got | Peak memory of all six | Fleet's write p99 | Query p99 |
|---|---|---|---|---|---|
| 2.0, while their series are created | 1.9 | 6.2 | 11.0 GiB | 3.9 s | 1.2 s |
| 4.1 | 3.8 | 7.4 | 8.3 GiB | 1.8 s | 0.8 s |
| 12.9 | 5.3 | 8.4 | 8.4 GiB | 2.2 s | 0.5 s |

Throughput did not fall under overload, nothing was wrong or falsely paged, and in the next 15 s the median write was as before. These senders wait for each answer, so they were slowed and never refused. But dashboards were
far over 200 ms at every rate, so **no highest ingest is established**. Fifty tenants at the floor of 8 MiB each are a long queue, and pacing them does not free a processor for queries: that seemed the thing to try next. [Most of it was something else](peak-ingest.md).

**Not measured here:** a ten-minute overload, and the neighbours' figures at full size on a quiet machine. A full-size run of both bursts lost nothing, answered nothing wrongly and paged nobody falsely, but the servers
got only half of their cores, so its latencies (seconds, with 740 writes timed out) say nothing about isolation either way.

## The lock that stopped the log

A fault run found that a cold start (5 million new series in 15 s, the largest tenant on all 512 partitions) could stall every tenant's writes for half a minute. A pause of all nodes for 3 s brought it on nearly at will.
Acknowledgements came in bursts 8 s apart, so we suspected two gates that each held what the other needed. That was wrong. Goroutine dumps showed **the log's loop waiting for a gate's mutex**, dump after dump, with 2,000 to 11,000 others.

The loop gives back each parcel's room as it acknowledges it. Each parcel with new series takes the same lock to ask for room, and again to wait. Once a Go mutex has kept someone for a millisecond it serves in order,
so the loop went to the back of that queue for every parcel. Meanwhile its node neither led nor followed, and the queue grew with the retries. Others were elected, inherited the rush, and one of them froze in turn.
Making the work under the lock shorter (c941c0e) had not helped: the queue was the trouble.

Now the loop only tries the lock. If it is taken, the pass goes on a list, and one goroutine takes the whole list back for one wait (d28cf2f; every `Pass.Leave` now works so). The first 38 s of `verify --scenario three-failures` at full size, with the pause, on five virtual machines of 8 cores:

| | Writes refused with a live majority | Slowest write |
|---|---|---|
| d8d1299 | 18,895 | 8.1 s |
| Just before the fix | 10,659 | 10.0 s |
| With it, four runs | 0, 0, 0, 0 | 1.8, 2.9, 4.1 and 3.1 s |

Up to 2,500 goroutines still queue at that lock for a moment, but the log goes on. With only 3 cores a node, on a shared machine, the same run still fails the promise: 14,827 refused and 295 counted as stalled,
against 36,358 and 19,787 (one run each). No dump had the loop waiting there, and leaders were giving up their partitions as too slow or too far. That is too few cores for this rush, and [work that multiplied](overload.md#a-cold-start-again).

## Connections

One node with 19,000 open connections, each having written three times, was resident at 613 MiB, against 52 with 100: **30 KiB a connection**, 8 of them the goroutine's stack. The machine's hard limit of 20,000 open files
kept the test from 50,000, which would extrapolate to 1.4 GiB. It also showed that clients could take the files that the log needs, so they now get three quarters at most.
