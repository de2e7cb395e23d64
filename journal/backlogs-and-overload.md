# Backlogs, overload and who is to blame for a page

Date: 2027-01-01. Status: current, but the special order after a start [has been replaced](long-overloads.md), and so has [the window of writes](admission.md).

Four things were open on the write side: writes that stalled after a power cut, throughput that sank during an overload of small requests, false pages in overloaded benchmarks, and cores.
**Every figure here is one run**, of three nodes on a few pinned cores of a machine whose other cores were crowded. Runs in one table ran side by side unless it says otherwise. The old code is 31c34a1.

## Every agent returns at once

A fault test on real machines had 453 `writes-stalled`, all at one node that was short of processors after a power cut. We gave one node one core and the others two each, ran `tidemark-lab verify --scale 0.4 --speed 1`
with blocks of 30 s, and killed all three for a minute. The backlog then saturates the cluster for about 20 s, and the check counts any write that fails more than 10 s after the nodes are ready.

The record showed three mechanisms.

1. **The largest tenants went last.** After a start no tenant has a usual rate, so all get equal shares. The first stalled writes were all of the eight largest tenants, whose requests waited 5 s while the others' waited for nothing.
2. **One refusal made thousands.** After it, a tenant's writes waited only a second. The node then refused 2,000 requests a second and stored 900, where it had been storing 1,500.
3. **The window was too narrow.** It is what a node finishes in 250 ms, and four times that for usual traffic. With nothing usual and writes that take half a second, it stayed at its floor. At two thirds of Harborlight, a node that came back refused a third of its writes for that reason.

| After a minute down | `writes-stalled` | Refused |
|---|---|---|
| Old, in an earlier round | 6,787 | 37,912 |
| Writes wait 3 s, and retries are spread out | 3,519 | 16,446 |
| And a window three times as wide | 2,112 | 10,965 |
| Instead, that window and first place for writes that have waited a second | 637 | 1,832 |
| **Both, for 40 s after a start** (9a2d96e), in a later round | **426** | **836** |

Going in order of arrival cannot be the rule for good. A surging tenant that happened never to be refused then kept all that it asked for, and got nearly twice the share of the others, as a unit test showed.
So it lasts for 40 s after the queue was last idle, which is also how long it takes to learn what is usual.

After 30 s down, neither stalled a write. The old code refused 30 with a live majority, and the new none; the slowest write took 3.4 s and 1.8 s. Those two ran one after the other.

**The target is still missed** when the backlog is large enough. A balancer gives the weak node a third of all requests, so those that wait gather there, and senders that give up after 5 s begin to fail. Only refusing moves them elsewhere, and the check counts that.

Waiting longer had a flaw of its own. A tenant counted as delayed for 2 s after it joined the queue, so a surge that was let in after 3 s became usual at the full rate, and got into its neighbours' window (bc31d4e).

## A collapse that fed itself

With the whole stand-in on one core, the cluster stored **nothing for three minutes**. Its intakes could not read their requests in time, so they sent no heartbeats, and refused everything as `unavailable` with a `Retry-After` of one second.
Half of all agents take that literally. The core did nothing but refuse 4,300 requests a second, and so could never catch up.

- **Retries are now booked.** Each refusal for `overload` or `unavailable` is given a time after the last one's, 250 a second for each core of a saturated node, and up to 30 s ahead. That replaces a `Retry-After` that grew with the queue's length, and applied to `overload` alone.
- **A refusal ran two regular expressions**, to take nodes' names out of its text. They were 8% of the node, and now run only if the text can have a name.
- **A turnstile lost** (b3c6f6a). We guessed that the logs waited in Go's run queue behind thousands of requests, and let only 64 begin in each round of it. The cluster sank as fast with it as without.

With 0.7 of the stand-in on one core, about twice what it can take, the cluster then stayed up for the 150 s that we ran. But it stored 100,000 points a second at first and 25,000 to 60,000 at the end, as more senders came to retry.
That run had 10 queries a second where the earlier ones had 50, so it does not show how much these changes did. Hearing and refusing a request costs about a third of storing it, and nearly all of that is Go's HTTP server and the kernel.

## Why an overload of small requests sank

We had put the 61% down to the cost of refusing. But with `agents=1.1e6` on two cores only one request in six was refused, and the rate still fell from 350,000 points a second to 200,000 in two minutes.
A profile from late in the run had **35% in the watermarks**. Every sender that is behind places a hold, so each tenant soon has its 64 troubles in each partition, and every further hold copied and sorted all of them, at over 200 bytes each.
They are now kept by pointer (53ca575). A hold takes 3.0 µs where it took 8.5 to 9.4 (`BenchmarkHoldsOfManyBacklogs`), and the watermarks 14 to 18% of such a node.

We thought of holding back a tenant's backlog holds while a refusal covers them, which would remove most of the rest. It changes what the partitions know when an intake dies, so it was not built.

| In separate rounds | Seconds | Worst 30 s of the best |
|---|---|---|
| Small requests, old | 150 | 60% |
| Small requests, new | 150 | 77% |
| Small requests, new | 330 | 53% |
| Large requests at twice the capacity, new | 330 | 71% |

**These miss the target of 80%**, and we did not run ten minutes. The worst half-minute of the 53% came as another benchmark filled its history on the same machine, and the others were above 70%. We cannot say that it was the cause.
In both long runs, the fleet's writes were normal again within 30 s of the end. It had 414 writes refused in the one, all soon after the surge began, and 1,318 in the other. Both ran before bc31d4e.

We then ran bc31d4e and the old code side by side, on one core each for 150 s.

| | Points a second: old, new | Worst of the best: old, new | The fleet's writes that were refused, and their p99 in ms: old, new |
|---|---|---|---|
| Large requests, `ingest=2.4e6` | 905,000, 998,000 | 73%, **81%** | 271 and 3,283, 0 and 1,521 |
| Small requests, `agents=0.4e6` | 124,000, **about 105,000** | 64%, about 63% | |

The last run was stopped before it gave its report, so its figures are from the nodes' counters. **In small requests the new code was no better here, and stored less.** It refused 550 requests a second against 400, since its
`Retry-After` is shorter at that rate. It also had the machine's first core, and we did not get to swap them.

## Neighbours

With 0.4 of the stand-in on five cores, of which it needs 1.7, for 30 s each. The figures are the neighbours' p99 in ms.

| | Queries: old, new | Writes: old, new | Writes in an earlier round of the new |
|---|---|---|---|
| Steady | 46, 52 | 83, 82 | 96 |
| `burst-unlimited` | 50, 52 | 81, 83 | **143** |
| `flood-points` | 61, 56 | 85, 88 | 90 |
| `flood-unlimited` | 50, 47 | 85, 87 | **139** |

Both meet the target of 1.2 times the steady figure and 10 ms. In the earlier round, beside three overloaded clusters, writes missed it twice. They also had 178 in a quiet phase of that run, so its noise was as large as the miss.

## False pages

[Earlier runs](write-path.md#false-pages-when-overloaded) left a few false pages unexplained. Four overloaded runs in which the cluster refused what it could not take had none at all, though their real pages waited too.
To get some, we gave the benchmark only 525 connections for half the stand-in, on one core. Most writes then time out inside it, as behind a load balancer that queues. It traces 1,000 pages of each run.

| | False pages | Blamed on the cluster, of 1,000 |
|---|---|---|
| At first | 1,947 | 535 |
| The trace knows of the retry horizon | 2,624 | 8 |
| The intake asks the kernel whether the sender is still there | 1,374 | **0** |

In all 535, a request had reached a node and been abandoned, and no retry had left the sender for 92 s or more. The cluster had waited for the whole retry horizon of 90 s, as it promises.

The 8 came from two senders, which hung up 0.4 s after sending, at the same instant and at the same node. That node did not wait a horizon for them, so it must have taken them for answered. Go's server learns that a client has gone in another goroutine,
which a starved node runs late. The intake now looks at the socket itself before it reports an outcome, for one more system call in each write. Two senders in one run are too few to show that this was the cause.
A sender that hangs up while its 2xx is on the way [can still page](../docs/guarantees.md), and so can any whose requests reach no node.

## Cores

A sixth of Harborlight took **12.6 of 16 cores** with the old code, in 40 s just after a short fill. The target is 11, and **it is missed**. We did not measure that size again.

| Of one node | |
|---|---|
| Applying | 17% |
| The intake, of which decoding is 4.5 | 17% |
| Queries' and rules' turns | 16% |
| Snapshots | 13% |
| Go's HTTP server, of which its system calls are 3 | 9% |
| Go's scheduler, and its collector | 6% and 4% |

An HTTP server of our own could save about 5%. It would be a second parser for hostile input, so it was not built. A fifth of a snapshot was sorting its series, which are now dealt out to their tenants first (41a64f8); we did not measure the gain.
