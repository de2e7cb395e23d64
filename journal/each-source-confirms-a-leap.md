# Who may confirm a leap of the date?

Date: 2027-01-10. Status: current.

Area: Clocks

**Problem.** When all nodes start with clocks that are ahead, that looks like a stop until the senders return. Each intake followed its senders until *one* had caught up, and that ended the trial for everybody.
So an agent on a node's machine paged every other tenant ([T1223](bugs/t1223-one-agent-ends-the-trial-for-all-tenants.md)). A sender that wrote seldom was forgotten after a horizon, half of a tenant's senders could outvote the rest, and no answer was marked ([A33](bugs/a33-a-cluster-that-starts-with-its-clocks.md)).
Rules then recorded in a false future ([A14](bugs/a14-what-rules-recorded-under-a-wrong-future.md)).

An intake that has just started cannot do better. It does not know how late a sender was before, and so cannot tell one that is always slow from one that trails the leap.

## The invariant

After a leap, a tenant's watermark passes no point that one of its sources has yet to reach, until that source has its usual lag again or is given up. Nobody confirms a leap for another source.

| Where the usual lag comes from | Verdict |
|---|---|
| A field in each source's record, kept up by the heartbeats' reports | Not built. It is the least code, but we mean to stop following sources in good health. And a report gives one age for all the senders behind a load balancer |
| The leader reads its series' exact newest timestamps, and logs its verdicts | Not built. After a restart those are known only to within 65 s, and on the late side, so the watermark could pass a point |
| Each replica reads what all replicas know alike: the series' records, to within 65 s | On paper, the watermark would then trail the senders by 65 s more, beyond the 80 s that a test demands |
| **The same, and each applied batch gives the exact time that its source has reached** | Kept. It has no state in good health, where a batch costs one atomic load |

## How it works

A tick that is over a minute after the last calls a *witness* for each source with running series (`watermark/leap.go`). Its usual lag is the longest among those series.
Every 2 s the partition counts the series that have that lag again, and those that trail by no more than the leap. Three quarters confirm it.
Series that have not been heard count against that for as long as the stop's own rough span lasts, or their source's usual pause. So after a true stop a dead host pages as soon as it did.

Meanwhile the source counts as silent from its newest trailing point on, so the tenant's rules go by that source's time. A backlog gains on the date, and a wrong date does not. A source that has not gained for 20 s is awaited for 10 minutes between requests, and queries that name no time are marked.

## What the oracle found

`TestNoClocksOutvoteTheSenders` now also stops the whole cluster, with senders that write every 5 s to 4 minutes, are always late or not, and have an agent with the nodes' clock beside them. It demands marks after restarts with fast clocks, which it did not before.

- We forgot a trailing series after two minutes. Beside a frequent agent in the same source, a seldom sender was then outvoted. We then remembered it for ten minutes, which was wrong too: in one of 60 seeds of mixed faults, pods that had ended during a true stop held their tenant for that long. It is now ten minutes only while the source is not heard on time, and otherwise 90 s. That is the limit below.
- In 3 of 72 seeds a node without an intake went by its own fast clock, while its partitions kept the true time and so had no trial. Its answers are now marked when its time is a minute ahead of their ticks.

`TestAllClocksAhead` plays the real partitions, shards and ruler. Its first draft killed a tenant's only host through the whole retry horizon, and the watermark then leapt. That is the twin below.

## What cannot be told apart

| One history | Its twin | We choose |
|---|---|---|
| A new cluster or tenant with fast nodes | Right nodes, and slow senders | To believe the nodes |
| A wrong date, and a source that stays silent beyond a horizon and its usual pause | A true stop in which the source died | To page |
| A wrong date that three quarters of a source's series share | A true stop, after which the others are slow | To believe the date |
| A wrong date | A true stop, after which a source's clock is slow by less than the stop | To follow that source, until it is set right or released |

The shard does not know a series' own interval. So a sender that writes less often than once a horizon is not awaited, if it shares its source with a frequent one that has the wrong date.

## What it costs

Under a wrong date, a host that dies holds its tenant for up to 10 minutes, if it has a quarter of its source's series in some partition. During a trial each replica reads its series' records every 2 s.
A leap must exceed a source's usual lag by up to 80 s to be seen. Before the upgrade to cluster version 11 is finalized, no leap is tried.
