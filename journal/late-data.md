# How long should an alert wait for its data?

Date: 2027-01-01. Status: current, but the freeze and the roll call have been replaced by [waiting by sources](waiting-by-sources.md).

**Problem.** A rule such as "no data from this host for a minute" cannot tell a dead host from a live one whose points are late. Points are late
mostly when the database itself is in trouble, so its own outage would page every team at once. Tidemark promises the opposite: an alert may be delayed,
but it never fires, or resolves, on data that is only late.

So a rule needs to know the time before which no more data is coming. We call that the *watermark*. The question is what to compute it from.

## The options

Each adds to the one before.

1. **A fixed delay.** Evaluate every window 15 or 60 seconds after its end. This is what Prometheus and vmalert offer.
2. **Heartbeats.** Each node that takes writes, an *intake*, puts a heartbeat into every partition's log once a second, behind the points that it has taken.
   A partition that has the heartbeats of all intakes for some time has all that reached them by then. This is how stream processors do it.
3. **Holds.** A heartbeat also names the tenants whose requests the intake has refused, or not yet stored, or accepted as part of a backlog.
   A refusal keeps the watermark where it is until the sender has had time to try again. That time is the tenant's *retry horizon*, 90 s by default.
4. **The freeze.** An intake that crashes or pauses may have turned senders away without leaving a record. So when one falls silent, all watermarks stop for a retry horizon.
5. **The roll call.** Some senders know only one address, and wait for as long as that node is away. Each partition knows through which intake each series last came.
   While over a tenth of a tenant's series from the missing intake have not turned up elsewhere, that tenant stays frozen, for ten minutes at most.

## The numbers

These are false pages in a throw-away model, written before the first line of Tidemark: 40 tenants, 882 agents that retry in three styles, five seeds.

| Fault | Fixed 15 s | Fixed 60 s | Heartbeats | + holds | + freeze | + roll call | Longest delay |
|---|---|---|---|---|---|---|---|
| None | 0 | 0 | 0 | 0 | 0 | 0 | 16 s |
| A partition is down for 90 s | 1,253 | 0, but 60 windows lacked points | 721 | **0** | 0 | 0 | 170 s |
| For 300 s, and the replay is slow | 11,597 | 9,356 | 10,732 | **0** | 0 | 0 | 380 s |
| A tenant is refused for 180 s | 4,465 | 2,917 | 4,465 | **0** | 0 | 0 | 260 s |
| An intake is paused for 120 s | 128 | 0 | 128 | 128 | **0** | 0 | 145 s |
| The cluster is down for 120 s | 11,150 | 4,460 | 11,150 | 4,156 | **0** | 0 | 200 s |
| No load balancer, and an intake is down for 300 s | 9,348 | 7,360 | 9,348 | 9,289 | 9,289 | **0** | 379 s |
| No balancer, and one is stopped cleanly for 120 s | 2,814 | 1,142 | 2,814 | 2,808 | 2,808 | **0** | 199 s |
| No balancer, and one is cut off for 900 s | 30,445 | 28,595 | 30,445 | 30,048 | 30,048 | 30,048 | 682 s |
| Agents reach nothing for 120 s | 2,519 | 1,010 | 2,519 | 2,504 | 2,504 | 2,504 | 24 s |

## Why all of it

A fixed delay is paid by every alert on every day, and is still too short for any outage that outlasts it.

**Heartbeats alone are hardly better than a fixed 15 s.** They vouch for what has reached the database, but during an outage the late points are still in the
agents. When the outage ends, heartbeats flow at once, while the agents go on backing off for up to 70 s. An agent that is stuck on one request sends nothing to the healthy partitions either.

Each of the three further rules cures a row that those before it do not. With no fault, none of them costs any time.

## What it costs, and where it ends

The last column is the price: after a fault, alerts are late by its length and up to 80 s more. A hold can also last, as when one sender is refused for good.
So a held watermark always names its cause, a long wait raises an alert of its own, and an operator can release it.

The last two rows are the boundary. A sender that reaches no node while Tidemark is whole leaves no sign, and looks exactly like a dead host.
[The page for people on call](../docs/on-call.md#where-the-promise-ends) lists every such case that we know.

The model was too kind in several ways. [Watermarks](watermarks.md) repeats this table with the production code, and tells what the model had left out.
On real machines, [an hour of faults](fault-testing.md#the-hour-that-passed) gave no false page, while a control that waited a fixed 15 s, on 128 of the 1,667 rule groups, gave 3,208.
