# What does following every sender cost, and should it go?

Date: 2027-01-10. Status: current.

Area: Late data

**Problem.** Each intake reads every request for its sites and machines, and reports each source that it hears to the tenant's partitions. That was thought to take a seventh of the cores.
The plan was to drop all of it, and to find silent senders by [a sweep for overdue series](the-sweep-for-gaps.md). A healthy tenant would then have no state, and send no reports.

## Where the time went

These are shares of the merged profiles of 24 machines with all of Harborlight, in health, on 9ed40367. They used 64 cores, and had 23.7 GB of live heap.

| | Cores | Heap |
|---|---|---|
| Reading requests for sites and machines | 10.8% | |
| The rest of registering a request | 1.4% | 1.1% |
| Making, sending and receiving heartbeats, and planning ticks | 1.6% | 0.9% |
| Applying ticks, of which counting series was 0.6% | 1.4% | 3.5% |
| The sweep, which decided nothing and ran every 6 s | 0.3% | 8.3% |

So three quarters were the reading of labels, which has nothing to do with reports. To be rid of the reports would save about 2% of the cores. The sweep would have to run twice as often, and it took more memory than all the sources' records.

## Options

| Option | Verdict |
|---|---|
| Silences from the sweep | Not built further, and the sweep is removed (it is in 375ddd35). A new leader knows no steps for a minute, just when a node has been lost. The waits for lost nodes, unsteered senders and channels must stay, and each asks for a record of every source: where it writes to, and whether it has several hosts |
| Hear sources by the writes in the log, and ask the intakes only about one that is overdue | On paper: heartbeats would not grow with tenants. But a partition sees two hosts in eight, so its rhythm is slower than the source's. A cut would be noticed later, with less room for the age of points, and each dead host of a small source would begin a doubt. Not built |
| Keep each source's history at the intakes, and fetch it on suspicion | On paper: a lost zone fetches all 30,000 at once, and a third of the history is gone with it |
| **Keep the reports, and read fewer labels** | Kept |

**So the bytes of heartbeats still grow with the tenants that write in a second, and a healthy tenant still has a record in each replica.** There is never more than one report for a request, so their cost stays a small part of the writes'. The second option is the one to build if that comes to matter. The bugs of learned rhythms and sites stay open: A26, A27, P650, T700, T721, T861, T1321, T1440, T1442 and T1445.

## How heartbeats grow with the nodes

We had feared the square. An intake sends each node one message a second, of about 110 bytes, and beyond 100 nodes only the leaders. What grew was the reports, since each went to every replica of eight partitions.
With [narrow tenants](narrow-tenants.md) it goes to three. These are the bytes that one intake sends in a second in which it hears 1,000 tenants, as `heartbeat/growth_test.go` counts them:

| Nodes | 6 | 24 | 96 |
|---|---|---|---|
| Tenants on eight partitions | 215,233 | 500,802 | 681,438 |
| On one | 92,610 | 94,754 | 102,805 |

So we built no relay of heartbeats. The cluster as a whole still sends a message for each pair of an intake and a leader.

## Stale markers among many sites

With all of Harborlight and the irregular fleet, 2.6% of the cores went on writes that end a series. Each worked out the number of every source of its tenant, with a search and an allocation, and a large tenant has 512 sites.
A source now keeps what follows from its name. `BenchmarkEndingASeriesAmongManySites` fell from 185, 529 and 274 µs to 3.9, 4.2 and 3.7, on a busy machine.

## Reading fewer labels

Behind a load balancer a host seldom meets one node twice in a minute, so nearly every request was read whole, and each series about ten times over.
One pass now picks the *specimens*: the series that differ from the one before in where they are from, or in their kind of metric (`heartbeat/specimens.go`). Only those are surveyed. A seeded test checks that no other series would have said anything new.

The test for lookalikes now comes after the one that most requests fail anyway, so it learns only from sources that seem to be one machine.

Our first benchmark had 20,000 hosts' labels, and measured only cache misses. A request has just been decoded, so its labels are in the cache.

In [the benchmark of six nodes](reading-ahead.md#results) with 30,000 tenants, one run each, the reading of labels fell from 6.9% of a node's profile to 2.5%. Half of that is the pass itself.
Ticks and heartbeats were 4.5% before and after. That load has a 25th of Harborlight's requests for as many tenants.

The pass later learnt to expect the last series' labels, and to stop at whichever of them the rest is the same from. With labels such as `le` among a target's, `BenchmarkRequest` took 12.4, 12.3, 8.5 and 10.1 µs of processor time, against 14.6, 14.0, 13.5 and 13.6, alternately on a busy machine.
We did not read a sender whole only on its second request in a minute, which would spare most hosts. A small site would then go unfound on many nodes, and page.
A request that is due to be read whole no longer has its sample surveyed first: 11.7, 12.3 and 11.5 µs against 13.7, 13.1 and 13.9.
