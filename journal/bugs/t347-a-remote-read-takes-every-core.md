# T347: streamed remote reads of native histograms keep their cores for minutes, so other tenants' queries fail and their rules stand still

Area: Tenants, strangers and overload

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control, which asks for samples and not for chunks, passed 3 of 3.

A node has 2 cores. A tenant stores one series with an hour of delta histograms. Each has 2,000 buckets, other than those of the one before.

It makes three remote reads of `STREAMED_XOR_CHUNKS`, and hangs up after 5 s.

149 s later, when the script ends, another tenant's query still gets 503, "more work than it can do in time". Its alert has not paged. In the control the reads succeed, and the page takes about 20 s.

Milder data, one run each:

| Data | Result |
|---|---|
| The same with 160 buckets (`--small`) | The neighbour's queries failed for 29 s |
| 65 minutes of a Datadog distribution from 100 hosts, with 100 log-normal values in each sketch | 17 s as chunks, and 0.4 s as samples |

## The cause

A whole series went to Prometheus's chunk encoder. That encodes its chunk anew whenever a histogram has a bucket that the chunk lacks, and fills every histogram up to all the chunk's buckets.
The context was asked only every 4,096 points of one series, and that call is also what gives up the core. So a shorter series never yielded, and was never stopped.

**The rule** is that of [T350](t350-reading-back-deltas-burns-the-cores.md): work stops when its caller has gone, and yields by its cost.

## The fix

The context is asked for each histogram, and its error ends the response at once.

`model/promchunks` counts the buckets that the encoder will write, and begins a new chunk before those are 16 times the histograms' own. `tidemark export` had the same encoder, and uses it too.

| Option | Why not |
|---|---|
| A new chunk at each change of buckets | A chunk's first histogram is not compressed. Responses for counters whose buckets come and go would grow, and could pass the limit on memory. |
| Answer with samples | Some clients accept only chunks. |

## What it costs

Each histogram is decoded twice. One that is read from a chunk may have fewer empty buckets than before. No format changes.

## The tests

`TestAReadStopsAtTheNextHistogramOnceItsCallerHasGone` in `remoteread`, and `TestChunksHaveEveryPointAndFewBucketsBesides` in `promchunks`, which also checks that ordinary series get no more chunks. The tester's script passes.
