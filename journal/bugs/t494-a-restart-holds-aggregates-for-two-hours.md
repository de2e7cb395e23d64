# T494: one node's restart holds a third of the tenants' aggregate alerts for two hours

Area: Late data

## How it showed

In an outside test of failovers, hosts wrote straight to nodes, and moved to the next when theirs was killed for 5 s. One pod had ended just before, without a stale marker. In 8 to 14 of 24 tenants, the node's address was then awaited as a silent source for the whole patience, and a host that died later did not page through an aggregate.

## The cause

A source has moved once three quarters of its series have turned up elsewhere. Each partition judged that by its own series. Where it had one, and that was the pod's, none had moved, though 62 of the source's 63 had.

## The rule, and the fix

A judgement about a source goes by all of its series. A leader whose doubt has been open for 20 s asks the leaders of the tenant's other partitions for their counts, every 10 s. If all answer and the sum has moved, it logs that (`census.go` in `watermark` and `heartbeat`).

| Also weighed | Why not |
|---|---|
| A series has ended if its host is heard elsewhere | A pod and its host are routed to different partitions |
| Add up the replicas on the leader's own node | It needs no message, but in a large cluster a node has few of a tenant's partitions |
| Log the verdict as `given_up` | It needs no new field, but ends the wait without a horizon, and marks pages as judged without their data |

## The cost

Each node asks about 256 silences at most in 10 s, and about none in good health. The method and the tick's field need cluster version 10.
A quarter of a source that is cut off just as the rest moves can page, as [assumption 2](../../docs/watermark.md#what-the-promise-assumes) says. Before, it was awaited if it happened to fill a partition.

## What is left

A partition still ends its own wait if three quarters of its own series have moved, which can be too early (A27). `acquitRoamers` also goes by one partition.

## The tests

In `TestAPodThatEndsAsItsSourceMovesHoldsNoPartition`, the pod's page had not come after ten minutes in 8 seeds of 10. Now it takes 94 to 96 s in all, and a later death 16 to 18 s. `TestAThirdOfASourceThatStaysSilentAsTheRestMovesIsAwaited` is the other side, and has no early watermark before or after.
