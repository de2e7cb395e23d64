# Cheaper ingest

Date: 2027-01-01. Status: current. [The lane](the-lane.md) goes further, and two ideas that it passed over were built later: [huge pages](shared-timelines.md), and [HTTP/2 for gRPC](a-server-for-grpc.md).

**Problem.** A sixth of Harborlight took 12.6 cores, against an aim of 11, and [all of it did not fit in 96](harborlight.md). The profile was flat by function, so we looked for work that need not be done at all.

**How it was measured.** On a 32-core virtual machine that other work kept two times overloaded. Two runs in a row could differ by a fifth there, so builds ran *at the same time*: one on each node of a cluster, or in two
clusters side by side. The figures are processor time from `/proc`, and the profiles are `perf`'s, which sees the kernel and Go's own threads. Unless a table says otherwise, each node had 7.5 million series and 2,400 requests a second:

    tidemark-lab bench --nodes 3 --partitions 256 --scale 1.5 --rules 0 --qps 2 --fill 30s --range 30s

With rules and queries, such a node at 2e47e97 spent 34% in HTTP and the intake, **21% in putting threads to sleep and waking them**, 12 to 18% in applying, and 5% in snapshots.

## A request without a second goroutine

When a handler has read its body, `net/http` starts a goroutine that waits for the client to hang up, and stops it again before the next request. Starting it wakes a second thread, which spins, finds nothing and goes back to sleep.
That cost more than decoding the request. The intake [does not even rely on it](backlogs-and-overload.md#false-pages), since it asks the kernel before it answers.

| Option | |
|---|---|
| Have the connection answer that goroutine's read at once | Not built. The goroutine would still be started, and that is the dear part. |
| A server of our own, or another library's | Not built. Every query, and every hostile request, would go through code that has had far less abuse. |
| **Take over a connection while it brings small writes, and give it back for anything else** (fa1c1d1) | Won. `net/http` still reads each connection's first request, and alone may call one malformed. A fuzz test holds our parser of plain heads to its. |

| A node's cores, in three stretches of 12 s | | | |
|---|---|---|---|
| `net/http` | 1.22 | 1.08 | 1.20 |
| `api/writeloop` | 0.94 | 1.03 | 1.01 |
| and system calls that Go's scheduler is not told of | 1.00 | 0.97 | 1.05 |

The loop saves about 15%. The last row was meant to let the runtime's monitor thread sleep, which each ordinary system call wakes. That thread had 2.3% of the profile, against 4.5 at first, but the node as a whole gained nothing that we could see. It needed `unsafe`, so it came out again (it is in fa1c1d1).

**The price.** A write whose sender has hung up is now stored all the same, where it used to be cancelled. It ends within 9 s as any write does, and is reported as abandoned then.
Reading the code for that found a hole: a TLS client says goodbye before it closes, so the intake's look at the socket found bytes, and not its end. Only the second goroutine had noticed such a sender. The intake now asks whether the other end has closed.

**HTTP/2 stays out.** It had cost [1.7 times as much as `net/http`'s HTTP/1.1](write-path.md#what-lost) for each request, and that has now become cheaper still. Go's server hands each stream between several goroutines,
which is the very cost that this page removes. We did not measure it again.

## Serial numbers in the log

An agent's point took 20 bytes in the log, and 16 of them were its series' ID. Those bytes went to two followers and three disks, and each replica looked them up again.
We had [left this](write-path.md#what-lost) because lookups were already few. But the bytes matter more than the lookups: they also decide how often a node must take snapshots.

| Option | |
|---|---|
| Slots of the series table | They differ between replicas, which evict and restart at different moments. |
| A shorter hash | Two series could share it, and replicas could then choose differently. |
| A table from ID to number at the intake | Every intake would need all series, as with [a cache of requests](write-path.md#what-lost). So the way to the leader still carries IDs. |
| **Serial numbers, put in by the leader** (8d31af2) | Won. Replicas already give them alike, since blocks are keyed by them. The leader looks each series up anyway. |

A target's series are created together, so a batch is usually one run of numbers. The way from a number to a slot is a sorted list of runs too, with one entry until series are evicted or the node restarts.
As a replica now knows all of a batch's slots before it touches any, it reads ahead for every series, where it used to for the first of each batch.

| Two clusters side by side, three nodes and three stretches of 20 s each | A node's cores | The cluster's |
|---|---|---|
| IDs | 0.91 to 1.05 | 2.91 |
| Serial numbers | 0.82 to 0.89 | 2.53 |

A series that is forgotten and written again between the leader's check and its entry has a new number by then. The old one counts as unknown, and the intake sends the points again, as it does for a forgotten ID.

## Half as many snapshots

We had wanted snapshots that cost in proportion to what has changed. But every active series has changed, and most of the cost is for each series and not for each point. A node of Harborlight took one after about 8 points of a series,
since its log had grown as far as it may, or its heads had. Chunks of fewer than 8 points are also encoded again when files are merged. `BenchmarkNode -scale 0.0625 -history 45m`, one run each, side by side:

| Points of a series in each snapshot | Snapshots and merges, ns a point on each replica | Head at the end, bytes a series |
|---|---|---|
| 7 | 338 | 64 |
| 9 | 233 | 66 |
| 17 | 125 | 83 |

With serial numbers the same log holds over 20 points of each series, and a head now counts as large only from about 16 (4238d45). That costs about 17 bytes a series, of 260. The stand-in's nodes are small, and already waited for their five minutes.
A node that restarts has up to twice as many points to replay, in fewer bytes. We measured neither that nor the gain on a node of Harborlight's size.

**Sealing new series** had taken 12% of an overloaded cluster. A period ended with every 262,144 new series, and each seal goes through all that are in memory, so a partition that grew to 3.75 million could be sealed 14 times.
It now waits until they have doubled, which makes 4 times (f978584). That is by counting, and was not measured.

## Smaller things

- A request's memory is out of the cache by the time that it is used again. Decoding, sorting and encoding 60 series took 18 to 21 µs with one set of buffers, and 31 with 2,000 in turn. A series was copied three times on that way, and now is once (c4e49ca). We did not measure the gain by itself.
- *Giving the decoded series back before the wait,* and decoding again if the leader wants labels, would keep those buffers warm. By the same figures it could save 3% of a node at most, so it was not built.
- *Huge pages for the series table and the heads.* Reading ahead is now 5% of a node, nearly all of it waiting for memory. But a fault that has to assemble a huge page can stall for long, and it would do so under the shard's lock. Not built.

## The loops that decide on a flush

There were four. One cluster of six nodes carried the stand-in, and a scratch build switched between variants every 11 s, three times round. The cores rose from round to round as the history grew, so compare within a column.

| | Cores | | | Group commits a second on a leader | A write's mean, ms |
|---|---|---|---|---|---|
| As it was: 16 flushes a second, and the leader guesses how long to linger | 3.23 | 3.61 | 3.83 | 25 to 27 | 42 to 44 |
| **The leader lingers 20 ms, unless a message says less** | 3.34 | 3.63 | 3.72 | 25 to 27 | 42 to 43 |
| The same, with 10 ms for a flush's messages in place of 3 | 3.23 | 3.61 | 3.58 | 23 to 25 | 48 to 49 |
| The leader never lingers | 3.71 | 3.98 | 4.23 | 139 to 141 | 39 to 40 |
| 24 flushes a second | 3.51 | 3.84 | 3.90 | 32 to 33 | 31 to 32 |
| 8 flushes a second | 3.21 | 3.15 | 3.31 | 19 | 75 to 76 |

- **The leader's guess is gone** (ed5dc4d). Lingering saves a tenth of the cluster, but sensing the load, the bursts and the overlaps adds nothing to that. It took six constants with it. On an idle cluster a saved dashboard or a rule's outcome now waits 20 ms too. The catalog's changes, and a lone write, do not.
- **The interval still follows the rate.** From 24 flushes a second to 16 saves 5%, and from there to 8 another 10%. But 8 would put the stand-in's p99 over 100 ms, and a quiet cluster has nothing to save.
- **Sending at once to senders that wait for their answers stays.** Four such senders to one node of three got 1,575 and 1,540 requests a second with it, and 97 both times without. Eight got 2,363 and 2,200, against 192 and 194.
- **Leaders still take turns in a large cluster,** on the strength of [the runs on 48 and 1,000 nodes](scale.md#6-to-48-nodes). We tried to measure it again with 24 nodes and half the stand-in. That showed nothing, and writes took 30 ms either way, so the turns had not begun: a flush reached too few leaders.

## Writes around a frozen node

With a node frozen for 8 s at the stand-in, the last write that it held up ended after 2.42, 2.42, 2.44 and 2.45 s. That met the aim of 2.5, but the new leaders had been elected long before, and no single write took over 1.66 s.

A message is given up after 750 ms of silence, and its node then gets twice as long, [in case it is only far away](batching.md#bugs). That longer time was also given to the messages that were already out, of which the last had been sent in the very moment that the first was given up.
A message now keeps the timeout that it was sent with. Four more freezes, of 5 s, gave **1.68, 1.68, 1.68 and 1.71 s**.

## Where the extra disk went

The stand-in took [5 to 8% more disk](benchmarking.md#against-b60e70b) than at b60e70b. We gave both that and 2e47e97 a twentieth of it on three nodes, with an hour of history, and summed their files by kind after 400 s. One run each, in MB:

| | Log | Labels | Replicas' own files of points, and snapshots' state | Sealed blocks, and those under way |
|---|---|---|---|---|
| b60e70b | 392 | 29 | 294 | none |
| 2e47e97 | 457 | 27 | 263 | 55 |

The two logs were the same size after the fill, and grew equally fast. The newer one gained 75 MB at one moment, probably because the machine's clock was stepped forward then and the agents sent the points in between.
The rest is [hourly blocks](history.md), which the older code did not have. By then 4 of the 32 partitions had been sealed. Such a block took 4.0 MB on each replica, where the files that it replaces take about 2.9, since it also holds its series' labels and their index.
And those files stay until the replica's next snapshot. Together that made the points 8% larger. It is a price of the first hours, and we left it. A day's merged block takes [1.9 bytes a point](../docs/storage.md#what-a-node-needs).

## Where it ended

The stand-in, with two minutes of history and the cache on, for 30 s. The first two runs were made one after the other, and the machine had 26 and 27 cores busy. The newer build also has others' work of the same hour.

| | Cores | GiB | Write p99, ms |
|---|---|---|---|
| 2e47e97 | 4.85 | 6.5 | 83 |
| b9936a2's changes | 3.96 | 6.8 | 77 |
| f978584's, at another time | 3.54 | 6.5 | 75 |

The aim was 3.9, with an hour of history, which makes queries dearer than here. **So it is close, and not shown to be met.**

**A sixth of Harborlight on 11 cores is not shown either.** Our one run had its 16 cores on a machine whose load average was over 100. It never worked off the backlog of its start, and used about 14 cores.
A quarter of that load, on three nodes with 256 partitions and with its rules and queries, ran with both builds side by side for 90 s. It took **3.76 cores before and 2.82 after**, and 5.3 GiB against 5.5.
Three quarters of the 12.6 cores would be 9.5, but four times 2.82 is 11.3.

On twelve machines of 8 cores, dd208c4 stored all of Harborlight's 8.2 million points a second on 43 cores, without rules or dashboards. Before, 56 cores had stored 6.5 million. That build also deals the series out more evenly, so not all of the gain is this page's.
There the requests' goroutines took 44% of the time, applying 19%, and snapshots 5%. About 3% went on opening and closing connections, which we have not looked into.
