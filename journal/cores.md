# Fewer cores at the stand-in

Date: 2027-01-01. Status: current, but the flush interval [has been replaced](write-path.md). Reading requests together was undone in ac62a35, and later built another way as [sweeps](sweeps.md).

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

A crowded node sent every 80 ms ([why](batching.md)). The watermarks' heartbeats go at the start of each second, and every other time that was a round of its own for all 512 partitions, since 80 ms does not divide a second. The beat is now
a 24th of a second, and an eighth when crowded: eight rounds a second where there were thirteen. A sixth saved 2% more and left too little room under 250 ms.

The price is 35 ms on the median write, and 60 on the p99. A sender that has one request under way at a time also works off a backlog a third more slowly.

## Reading ahead

A series is written every 15 s, and by then has left every cache. [Appending to it](the-last-hour.md#what-appending-costs) misses four times in a row. Go has no prefetch instruction, but plain
loads that don't depend on each other overlap just as well. So before a log entry is applied, a loop reads the hash table for the first series of each of its parcels, and another their records and streams. It changes nothing,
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
and it can't be set against the table. [The page of earlier benchmarks](earlier-benchmarks.md) has the full runs.

## Reading requests together, and why it came out

Go's profiler does not show the runtime's own threads; `perf` did. A node spent 30% of its time in the kernel, and two thirds of that in putting threads to sleep and waking them. Each of its 800 requests a second found it idle, woke three or
four threads, and ran on cold caches, only to wait for the beat.

So on a crowded node, a connection that last brought a small write left the next in its socket until 6 ms before a 24th of a second, and they were all read together (cc260e8). The [inbox](unread-requests.md) already knew of unread
requests, and woke them for a heartbeat. A dashboard must never wait like this, so if anything but a write followed one on the same connection, as through some proxies, the node stopped it for ten minutes.

On a shared machine no two runs are alike, so these were measured in one cluster: three nodes, each loaded as one of the stand-in's six, each running another build. Three like builds differed by up to 3%.
A row's figures are stretches of 14 to 20 s of one run.

| A node's cores | Without | With | |
|---|---|---|---|
| Waiting in the handler, with the headers read | 0.85, 0.83, 0.86 | 0.77, 0.75, 0.82 | never committed |
| Waiting in the socket, as a sketch | 0.85, 0.83, 0.86 | 0.73, 0.69, 0.71 | |
| and as committed | 0.81, 0.85 | 0.70, 0.68 | |
| Huge pages for the heap (7d8a5b5) | 0.74, 0.84 | 0.72, 0.81 | 35 MiB more |
| Huge pages for the slabs, by force | 0.80 | 0.76 | a GiB more; left |
| Profile-guided compiling | 0.72, 0.81 | 0.68, 0.80 | three more minutes of processor time for each clean build; left |

**At full size there was no gain.** We ran 43ff537, and the same with cc260e8 reverted, alternately on an otherwise idle 32-core virtual machine:
`tidemark bench --fill 10m --range 10m --warmup 30s --duration 40s`. Times are in milliseconds.

| Three runs each | With | Without |
|---|---|---|
| Cores | 5.23, 5.12, 4.81 | 5.17, 5.07, 4.64 |
| Query p99 | 41, 38, 40 | 34, 31, 35 |
| One host's panel, p99 | 12.4, 11.8, 10.5 | 9.4, 8.7, 8.7 |
| Write p50 | 94, 93, 91 | 85, 84, 83 |
| Write p99 | 157, 155, 153 | 147, 146, 144 |
| Seconds that the machine's cores waited for the host's | 175, 78, 21 | 25, 38, 6 |

The host grew calmer as we went, which favours the second of each pair and may explain the slight lead in cores. It does not explain the latencies: the calmest run with it was slower than the busiest without.
So it came out again (ac62a35), 200 lines with it. Why a node saved 15% in the small cluster and nothing here we did not find out. The small one was on a busy machine, and only some of its nodes read together.

## What we left

- **Huge pages for the slabs.** Each slice has 2 MiB of address space and uses a quarter, so they would have to be packed, and could no longer give pages back.
- **Fewer threads.** `GOMAXPROCS=8` saves 5% when six nodes each believe that they own 32 cores. A node can't know that it shares a machine, and large queries want every core, so that is left to whoever packs them.
- **The runtime's monitor thread**, which polls every 20 µs while anything runs, is 6%. There is no setting for it.
