# Scheduling 400,000 rules

Date: 2027-01-01. Status: current, but releasing windows evenly has been replaced by [keeping time with the writes](cost-of-a-rule.md).

**Problem.** Six nodes and 400,000 rules make 67,000 rules a node, 2,200 every second. The work is the queries. The scheduler's job is to cost nothing beside
them and to keep them out of the dashboards' way. All figures here are from `tidemark bench` on a machine shared with other heavy work.

## One heap for each tenant

A goroutine and a timer for each group is the usual design, but the wall clock is not what makes a window due. The watermark is, and a tenant's groups share it.
So a node keeps each tenant's groups in a heap, and five times a second compares only the top with the home partition's own watermark. Only for the tenants that pass
does it ask the cluster, all in one call. A tenant whose partition didn't answer last time is asked about separately, so that it delays no other.

Due groups start one tenant at a time, in turn, and at most 32 of a tenant run at once. A window in which nothing changed is 16 bytes of log, and the
windows that finish while an entry is under way share the next.

In a profile with 30,000 rules on three nodes, evaluating took 5.35 s of a node's 22.5 CPU-seconds, and 5.21 s of that was inside the query engine. The scheduler's loop took 0.07 s.

## Phases were not enough

Each group has its own *phase*, a fixed offset within its interval, so the load should have been smooth. But the watermark moves once a second, and releases a whole second's windows together. The fix
spreads them over the next second, in the order and at the distances in which they ended: a window that is 300 ms behind the new watermark waits 700 ms. The window that had waited longest goes at once, so the worst delay stays the same,
and a group that is catching up doesn't pause at all.

Three pairs of runs, the two of each pair at the same time on five cores each: three nodes, 60,000 rules, 50 single-host dashboard queries a second, 30 s.

| | All at once (the parent of 181d8ec) | Spread (181d8ec) |
|---|---|---|
| Query p99, ms | 51.1, 78.4, 27.5 | **12.6, 13.8, 7.9** |
| Write p99, ms | 135, 179, 97 | **73, 72, 66** |
| Evaluation delay p99, s | 16.6, 16.4, 16.4 | 16.4, 16.4, 16.4 |
| Cores | **1.27, 1.30, 1.24** | 1.43, 1.46, 1.47 |

It costs 12 to 19% more CPU, presumably because fewer windows share a probe or an entry. Both binaries were built just before a group's small rules began to share their reads.

## At 67,000 rules a node

200,000 rules on three nodes, but over only 150,000 series and with 64 partitions, one run each:

- With 14 cores to choose from, the nodes used 2.7. Evaluation delay was 16.4 s at p99, single-host queries 16 ms, and all 18,943 expected pages came, with no false one.
- Confined to four cores that other programs were using too, they got 2.3 and **fell behind**: p50 16.3 s, p99 195 s, and a node's restart on top of that. Every page still came, none was false,
  and no window was skipped. A second such run showed where the delay goes: the largest tenant was 121 s behind, while two smaller ones were on time.

A group's rules run one after the other, so a single group whose queries take longer than its interval falls behind for good, however many cores there are. It raises
`TidemarkAlertsDelayed`, and has to be split.

## Beside the whole stand-in

Four runs of b763ee3 with `--rules 400000`. No window was skipped, and no page was false or missed.

| Cores for the nodes and the benchmark | Dashboard p99, ms | Windows evaluated after, p99, s | Cores used |
|---|---|---|---|
| 32 | 55, 49 | 17.3, 16.6 | 12.8, 13.3 |
| 21 | 1,618 | 35 | 17.4 |
| 21, begun beside other load on the rest | 5,031 | 87 | 13.7 |

We first took the last two rows for a regression, but the first is about what an earlier build did. In the middle run the p99 was still falling when it ended, so the groups were probably catching up with the time that loading them took.
Rules are meant to get a fifth of the cores when dashboards want them all. Why dashboards suffered so much all the same is not known.

## A group's first window

A group judges no time before it was made, and that moment was read from the wall clock of the node that took it. With that clock stepped 15 minutes back, an `absent` rule fired for a quarter of an hour in which nothing
had been due. Stepped ahead, on the node that also led the group, it evaluated nothing for as long. The moment now comes from the intake's steady time, and is never before the partitions' clocks.
