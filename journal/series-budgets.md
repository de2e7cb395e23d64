# Series budgets by label

Date: 2027-01-10. Status: current.

**The problem.** A trial gave one target 30,000 series against a `max_series` of 10,000. Its Prometheus stalled on 503, all five of its targets went stale, and a host that died then
paged after 6 min 44 s. `max_series_per_metric` would not have helped with the burst spread over 100 metrics.

**The design.** A *pool* is the series with one value of one label, and a metric is the pool of `__name__`. So budgets are the existing cap with more pools: one owner for each tenant keeps an
estimate for each pool, and a count of the shards corrects it. Only new series ask, so a write of known series runs none of this.

**The invariant.** A new series takes room in all its pools or in none. `TestPoolsThatOverlapAreFilledExactly` checks against the stored series that no pool passes its limit, and that
every rejected series has a pool that is full.

| Option | Verdict |
|---|---|
| Ask once for each label, in turn | Ruled out by argument. The first label admits what the second then rejects, and keeps that room for ten seconds. A job's endless burst would so fill its namespace with series that never arrive, and the namespace's other jobs would lose theirs |
| Counters by value in each shard | Exact and cheap to read, but every replica pays in memory and in each new series, and a changed setting needs a rebuild in the apply path |
| One request with all pools | Chosen |

The owner used to hold the tenant's lock during a count. That is fine for a few hundred metrics, but a budget by `host` has a new pool in almost every request. Now each pool has its own count in flight.

**Warnings.** A rejection named only metrics. A new pod of the full job also loses `up`, so every query of `up` would have warned, whichever job it asked for. A rejection now has a *scope*: the values that
the lost series had for the budgets' labels. That is true whatever rejected them, so the intake need not remember reasons. It does not narrow recorded metrics, whose labels a rule may change, or a rejection that has
forgotten its metrics. A rule's own warning still goes by metric alone.

**The notice** cannot come from the owner's estimates. Those exist only while new series arrive, and not at all in a dry run. The leader of the tenant's first partition counts all values instead, and rests 20 times as long as that took, for a minute at most.

## Cost

One node with 64 partitions, on a machine with a load of 70. 100,000 hosts write five series each in line protocol, 50 hosts to a request and 32 requests at once. Three runs of each, alternately.

| Budget | Processor seconds: 500,000 new series | The same series again | `tidemark budgets`, elapsed s |
|---|---|---|---|
| None | 4.3-4.9 | 1.5-2.0 | |
| By `job`, 10 values | 5.4-6.6 | 1.9-2.4 | 0.3-0.4 |
| By `host`, 100,000 values | 8.3-8.8 | 2.2-2.4 | 1.2-4.1 |

The second column rises although those writes run no new code. The likely cause is the count for the notice, which runs meanwhile; that was not separated. A tenant without a budget has no such count.

With 30,000 idle tenants of three series on one node, a budget on `_default` raised the processor time of 65 s from 2.9 and 3.2 s to 6.2 and 6.8 s. That is the count for the notice, at the twentieth of a core that its rest allows.
