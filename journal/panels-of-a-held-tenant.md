# Panels of a held tenant

Date: 2027-01-08. Status: current.

## The problem

A failed node holds every tenant's watermark. A panel of one host may be complete for longer than that, and [says so](series-watermarks.md).
To find out, the coordinator ran the panel, saw that the tenant was held, gathered the tenant's outlook from a replica of each partition, and ran the panel again with it.

- With a node dead, that panel took 1.7 times as long as in health.
- With a node paused, **every** panel's median was 53 ms against 5. Gathering an outlook asks each partition's first replica, and the others only after 100 ms. The query gave it 50. So nearly every panel waited those 50 ms, and then got nothing for them.

## The options

| Option | Messages for a held panel | Verdict |
|---|---|---|
| Run, gather the outlook, run again (3650af9d) | Two probes, two reads and a gather | The problem |
| Keep each tenant's outlook for a second, and run once with it | One probe and one read, and a gather unless it is kept | Not built. The stand-in asks 50 panels a second of 1,000 tenants on six nodes, so most would not find it kept. The gather would also need the probe's knowledge of who is silent |
| **The node that reads a partition uses its own replica's outlook** | One probe and one read, as in health | Chosen |

A tenant's outlook is only the merger of its partitions' outlooks, and a series depends on the partition that has it. So the replica that is read knows all that the check needs, and knows it at the right moment, before the reading.
Each reply gives two watermarks, of the series that it found and of those that may yet appear, and the coordinator takes the least of each.

The invariant: **an answer's watermark is no later than any partition's own outlook allows for the series that the answer selected, or could have.** A check never fails a query: if it meets a limit, the node reads again without it.

## What it gained

One run each of six nodes on four busy cores, with 100 queries a second:

    tidemark-lab bench --scale 0.03 --rules 0 --qps 100 --duration 12s --scenario stutter,pause,kill --scenario-duration 20s

| ms, old and new | One host's median | The median of all | p99 of all |
|---|---|---|---|
| In health | 4.5, 4.2 | 5.7, 5.1 | 56, 39 |
| A node frozen for 300 ms of each second | 3.9, 3.9 | 4.6, 4.7 | 25, 28 |
| A node paused | 20.5, 4.2 | 25.3, 5.0 | 73, 24 |
| A node dead | 8.9, 4.5 | 10.2, 5.4 | 46, 36 |

An earlier run of the old code, with rules, had a median of 54 ms while the node was paused.

A p99 of 342 ms had been reported for the second row, by a generator that also sent requests to the frozen node. This benchmark avoids that node, and showed no such tail before or after. Only a load balancer can help a request that is inside a frozen process.

## What it costs

- The bound of 2,000 series is now for each call, not for the query. While a sender is being turned away, a query of up to eight times as many is checked, and gets a better watermark for it.
- A range that ends before the tenant's watermark is no longer checked, since it is complete anyway. The check reads up to the present, which for last week's graph was a week of blocks.
- A node of the last release checks nothing for a new coordinator, so during an upgrade an answer may have only its tenant's watermark.
