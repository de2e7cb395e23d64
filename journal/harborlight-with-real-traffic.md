# Does Harborlight hold with irregular senders and real rules?

Date: 2027-01-10. Kind: record. Status: replaced by [a later run of the same load](twice-harborlight.md).

**The question, written before the machines were borrowed.** [Both full-size runs](where-the-time-goes-again.md) had regular agents and plain threshold rules. Real fleets have churn, long labels and uneven times, and real rules have joins, burn rates and recordings.
On one machine a 24th of that load overloaded 16 shared cores, so we have no figure for it at all. Does all of it hold on 24 machines, in health and with a zone dark, and where does its time go?
The cost of a request and of a rule both depend on the number of nodes, so a smaller cluster would not answer that.

**The answer.** In health it holds, at twice the latency that we aim for. **With a zone dark it is overloaded, and two minutes after the zone's return its backlog had hardly begun to fall.** Much of the excess was work about waiting.

## The run

This is one run of c8a3432e, when every tenant still had eight partitions or more. It had the machines and script of [the earlier runs](where-the-time-goes.md), with `--irregular --rule-mix real`, and no TLS or tokens.

**The load's first machine ran out of memory** two minutes after the zone's return, since the benchmark keeps its backlog there. So the figures of requests lack the largest tenant, a fifth of the load, though the nodes served it until then.
That also ended the run early: senders were stopped five and a half minutes after the zone's return.

Of 672,947 answers none was wrong, and no page was false. **46 of 1,149 pages had not come by the end.** All tenants were then still held by an intake that was behind, so we do not know that they would have come. 1,540 of 11,120 audits were unanswered, most of them cut off by the stop, and the rest found no point missing.
44 rules reported that their `ALERTS` series had found no room. Nodes were then near their 16 GiB, which is one cause of that, but we have not traced it.

| | Fill | Health | Zone dark | It returns |
|---|---|---|---|---|
| Seconds | 186 | 150 | 150 | 120 |
| **Cores of the nodes**; the limit in health is 6.4 | 74 | **78** | 81 | 122 |
| GiB | 127 | 168 | 173, on 16 | 263 |
| Half, 90% and all of the load's machines: filled, or within 10 s | 164, 186, 186 | 0, 0, 0 | never | never |
| The same of the nodes, for 99% of dashboards within 200 ms | | 110, 140, never | never | never |
| Writes, typical and slowest 1%, ms | | 166, 590 | 1,824, 19,600 | 556, 15,200 |
| **Dashboards**, ms; 10,000 is their time-out | | 29, **202** | 219, **10,000** | 166, 10,000 |
| Delay of windows, s | | 18, 42 | 333, 495 | 203, 354 |
| Senders behind at most, s | | 6 | 111 | 202 |
| Computing, % of the live machines | 35 | 36 | 57 | 58 |
| Sending: the nodes' calls and HTTP | 4 | 5 | 6 | 6 |
| Interrupts and other programs, the tunnel among them | 12 | 13 | 13 | 13 |
| Waiting for the disk | 1.6 | 0.4 | 0.3 | 0.3 |
| Withheld by the hosts | 11 | 10 | 5 | 6 |
| Idle | 37 | 35 | 19 | 17 |
| Cores for writes; for queries | 31 | 23; 19 | 17; 17 | 28; 26 |
| Checks for late series, and early passes | | 2.2 | **16.5** | **16.0** |
| Ticks; outlooks for rules | 0.3; 0.3 | 4.5; 0.6 | 3.8; 1.9 | 9.4; 3.9 |

In health the last nodes were those whose hosts withheld most. In the fault all were last alike, for lack of cores.

## What it showed

**An outlook was computed for every read.** The irregular fleet has thousands of relays, each a source. After a fault the largest tenants have hundreds of doubts in each partition, and every scan of a panel went through them all, even when the node's budget then refused the check.
That was 8% of all processor time with the zone dark, and 13% after it. It fed itself: slow writes make more doubts. An outlook of eight doubts or more is now kept until the partition's state next changes. `BenchmarkOutlookOfManySilentSites` takes 1.4 ms to compute one of 300, and 0.1 µs to find it kept.

**The budget for panels' checks counted series, and guessed their price.** We had taken 20,000 a second to be a small part of a node. Here they cost 32 µs each, with the panel's own reading, which is two thirds of a core. A check now counts by its time on the wall if that is more, so it also gets less of a node that is full.

**Counting a silent source's series read the whole shard,** which was 3.5% of the cores even in health.

**On a full node the collector makes the tail.** We traced two nodes for 5 s with the zone dark, and one for 6 s in health.

| | Marking took, ms | The longest wait of a runnable goroutine meanwhile | At other times |
|---|---|---|---|
| Health | 370 | 23 ms | 28 ms, once, while it decoded all nodes' status |
| Zone dark | 1,280 and 970 | about 190 ms | about 90 ms |

Marking takes two of eight processors, every five or six seconds. A node allocated 310 MB a second, and had 4 million live objects. A read of a wide tenant needs every live node, so it nearly always meets one that is marking.
