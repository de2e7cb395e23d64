# Fewer cores at the stand-in

**Problem.** The stand-in took 6.5 cores, and half of the best rival's is about 5.3. No function stood out. But three costs had something in common:
they are paid for each round, each parcel or each collection, and not for each point.

**How it was measured.** `tidemark bench --fill 5m --warmup 15s --duration 20s`, six nodes on a quiet 32-core machine, with a profile of one node. So short a run still pays for
parsing rules and for its fill, and reads higher than a full one. Each row is **one run**, except that the third has two.

| | Cores | One node's CPU, seconds in 19 | Write p50, ms | p99, ms |
|---|---|---|---|---|
| Before (d474c6d) | not recorded | 26.2 | | |
| A beat of 125 ms | 8.0 | 23.7 | 98 | 167 |
| and reading ahead | 7.6, 7.5 | 22.0 | 96 | 166, 163 |
| and a beat of 167 ms | 7.4 | | 122 | 208 |
| 125 ms, reading ahead and `GOMAXPROCS=8` | 7.1 | 20.4 | 95 | 160 |

## A beat that divides the second

A crowded node sent every 80 ms ([why](batching.md)). The watermarks' heartbeats go at the start of each second, and every other time that was a round of its own for all 512 partitions. The beat is now
a 24th of a second, and an eighth when crowded: eight rounds a second where there were thirteen. A sixth saved 2% more and left too little room under 250 ms.

The price is 35 ms on the median write, and 60 on the p99. A sender that has one request under way at a time also works off a backlog a third more slowly.

## Reading ahead

A series is written every 15 s, and by then has left every cache. [Appending to it](the-last-hour.md#what-appending-costs) misses four times in a row. Go has no prefetch instruction, but plain
loads that don't depend on each other overlap just as well. So before an entry is applied, a loop reads the hash table for the first series of each of its parcels, and another their records and streams. It changes nothing,
so it can't make an answer wrong. Applying fell from 17.2% of a node to 14.2%, of a smaller whole. We had hoped to halve it, but an entry has only a handful of parcels to overlap.

Relays showed a second case. Their parcels are long, but in another order than the series were created in, so the guess "the next slot" keeps failing. A failed guess now reads ahead for the next 32.
With 2.5 million series in 256 shards and 48 to a batch, one thread's CPU time, six runs side by side on a busy machine:

| Nanoseconds a point | Before | After |
|---|---|---|
| in the order of creation | 61 to 108 | 81 to 121 |
| shuffled | 757 to 816 | 405 to 539 |

## The collector

A node was meant to let 160 MiB of garbage gather. The percentage for that was worked out in whole multiples of the live heap, so with more than 80 MiB alive it was the default, and marking still took 6 to 7%.
It is now 320 MiB, and not rounded. That spends memory, of which there was some to spare.

With all of this (72e524a), and a warm-up of 35 s, one run took **5.5 cores and 6.6 GiB**, with writes at 90 ms and a p99 of 213 (149 later in the same run). It had five minutes of history and not an hour, so it flatters the queries,
and it can't be set against the table. [docs/benchmarks.md](../docs/benchmarks.md) has the full runs.

## What we left

- **Huge pages for the Go heap.** Two clusters side by side took 1.18 cores without and 1.17 with them, but the kernel had granted only 100 MiB. For the slabs we did not try: each slice has 2 MiB of address space
  and uses a quarter, so they would have to be packed, and could no longer give pages back.
- **Fewer threads.** `GOMAXPROCS=8` saves 5% when six nodes each believe that they own 32 cores. A node can't know that it shares a machine, and large queries want every core, so that is left to whoever packs them.
- **HTTP.** Reading and answering 5,000 requests a second is 8%, and much of the scheduler's 9. Only a server of our own would change that.
