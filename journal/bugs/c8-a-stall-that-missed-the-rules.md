# C8: the stall of `lagging-partition` sometimes missed every series that a rule reads

Area: Checking the fixes

## How it showed

`Promises/lagging-partition` failed in one run of 19 on an idle machine. Tidemark had kept every promise, but the control had not paged falsely, so the run proved nothing.

## The cause

The scenario stalled the first of the largest tenant's eight partitions. The rules and the control read 32 series of that tenant, two from each of 16 hosts. Where those lie depends on the seed that each cluster draws as it is founded, which the run's seed does not decide.
In 3,688 of 100,000 cluster seeds, or one in 27, that partition has none of the 32. With 512 partitions, no other tenant is likely to share it. In the other scenarios that must fool the control, a quarter of all tenants do.

We ran the scenario with a build whose cluster seed could be chosen.

| Cluster seed | Watched series in the first partition | The control's false pages | With the fix |
|---|---|---|---|
| 33 | None, and no other series of their hosts | 0 | 3 |
| 9 | None, but other series of one host | 0 | 3 |
| 20 | 1 | 2 | Not run |
| 28 | 2, of one host | 1 | Not run |
| 34 | 2, of two hosts | 3 | Not run |
| 137, 197 | 4, of two hosts, which is the least that the fix accepts | Not run | 2 each |

## The fix

The stall of this scenario is aimed. It takes the first partition that has at least its even share of the watched series, which some partition always has. A build with `TAGS=faults` tells where series lie, at `POST /admin/faults/locate`.
Four series either include the `verify_up` of a host that is alive, which trips `NoData`, or leave out several hosts' `verify_load`, which trips `OddRatio`.

A fixed cluster seed would have tested one placement for ever. More racks with rules would have changed the load, and only made the miss rarer.

## The tests

The scenario itself, whose [demands are unchanged](../changed-fault-tests.md#a-stall-that-is-aimed). It fails without the fix only in such a cluster, so the table above is the evidence.

## What it cost

One more route in a build with faults. With `--url`, this scenario needs nodes that have it.

## What failed first

Nothing.

## How it was attacked

A second reader ran the scenario in two new clusters. Both kept every promise, and the control had 5 and 7 false pages. The table's cluster seeds were not run again.
By reading, the route hashes as the intake does, the labels that it is given are those that every format sends, and a node that does not know the tenant yet is asked again. Nothing was found.
