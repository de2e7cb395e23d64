# Recording a loss must not cost tenants times history

Date: 2027-01-08. Status: replaced by [waiting by sources](waiting-by-sources.md), which keeps no losses. The code stays to apply logs of cluster version 8.

Area: Late data

## The problem

With 30,000 tenants and 400,000 rules on eight cores, one benchmark run of two went down and stayed down, with no client
at all. `watermark.State.tick` took 55% of the processor time, most of it in `takeOverOutages`. An intake that goes unheard
starts a new epoch, which is two losses in every replica. Once an outage of the load balancer was on record, each new loss
walked all earlier ones for each tenant, inside `Apply`. That delayed the heartbeats, and so recorded more losses.

Replicas of 8159ec6b apply the same log during an upgrade, so the fix had to give the very same state.

## Options

- **One walk for each class of alike tenants.** Not built. It would have made the test flat, since the first stand-in shard
  gave all tenants the same history. Real tenants differ in when their oldest series was written, so nearly each is a class.
- **A cheaper walk.** Not built. It gains a constant, and the cost still grows.
- **Skip the losses since the newest outage** (`outageSearch`). This won. If no outage can hold any more, nothing is walked.
  If the newest holds by itself, later losses matter only through their run. So the earlier ones are walked twice, with no
  run and with the strictest, and all are walked only if the two differ.

`TestCostOfFlappingIntakes` counts the losses visited in a minute, in thousands. It was run here with one
partition's 468 tenants, and is kept with 15:

| Minute | 1 | 3 | 5 | 10 |
|---|---|---|---|---|
| Walking all losses | 87 | 491 | 803 | 1,477 |
| Now, while the outage lasts | 53 | 194 | 236 | 236 |
| Now, after an outage of 25 s | 73 | 491 | 803 | 202 |

The first story's ten minutes took 5.2 s, and take 0.8 s. Most visits that are left are a single map lookup.

## What it does not mend

All losses are still walked for three minutes and a horizon after an outage has ended, and while outages themselves keep
recurring. An outlook still costs in proportion to the losses. Only rules that keep no losses can end that.

`TestLogsOfVersion8GiveTheStateThatTheLastReleaseHas` compares the snapshots of random logs with sums that were taken before
the change. It passed with `-replayed-logs 1000`.
