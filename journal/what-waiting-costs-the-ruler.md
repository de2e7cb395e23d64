# What may waiting cost the ruler, and who is told?

Date: 2027-01-10. Status: current.

**Problem.** [All work about waiting](overloads-that-end.md) is to take a tenth of a node at most. Outlooks and notices grew with the number of held tenants. And a node sent `TidemarkAlertsDelayed` to only 500 to 770 tenants a minute, each with its own explanation, while nothing told the operator that they had one cause.

**Invariant.** Each of these has a fixed number of tenants for a round, and no notice is sent unless a majority of a group's replicas say that it is late.

| Work | Before | Now |
|---|---|---|
| Outlooks of a tenant whose owner partition is on time, while another holds it | Each second, for each such tenant | 250 a second on a node, besides one for each in 30 s and one when its owner lets it go |
| `TidemarkSourceSilent` | All tenants every 10 s, and each node summed up all its own for every caller | 2,000 tenants in a round, and a node sums up those that are asked for |
| `TidemarkAlertsDelayed`, raised or resolved | 64 tenants every 5 s | 512 more by one call for their groups' progress, if most of those that were explained share a reason |
| The operator | A log line | One `TidemarkManyTenantsDelayed`, with the same labels from every node |

| Option | Verdict |
|---|---|
| Budgets of processor time, as for early passes | By argument only. These are many small pieces on three goroutines and other nodes, and a count can be tested on fake time |
| The leader raises the notice from its own state | By argument only. It cannot resolve it, since another of the tenant's groups may still be late elsewhere |
| Only the operator is told while many are late | It breaks the promise that each tenant hears of a wait of five minutes |
| Each node resolves the operator's notice | One that has caught up would end it for all. So none does, and it lapses after two minutes |

## A minute without the load balancer

Four nodes of one core had 10,000 tenants and 133,000 rules, which is a third of the twelve that [stayed late](overloads-that-end.md#results). The machine was busy with other work, and each build ran once, so small differences mean nothing.

    tidemark-lab bench --scale 0.6 --tenants 10000 --rules 133000 --qps 40 --nodes 4 --partitions 172 --probes --fill 2m --range 2m \
        --interval 14999ms --mix host=600,service=295,tenant=100 --serve-arg=--memory=4GiB --write-requests 6000 --cpus 0/1/2/3 --scenario balancer-down

| Seconds after the outage | Before the bounds | With them | With the later work on heartbeats and held windows too |
|---|---|---|---|
| Senders have caught up | About 70 | About 50 | About 30 |
| Most tenants' holds end | Not watched | 116 | 95 |
| Most groups have caught up | Not watched | 156 | 127 |
| Windows are on time, by the benchmark | 154 | 158 | 126 |

So the aim of a minute after the senders was missed. The ruler takes 30 to 40 s of that, at five to eight times its usual rate, which is one turn for each group and the wait for a full node's processors. The rest is the wait for the backlog's hold to end.
We first blamed early passes that wait for their share and keep their groups from going on. A dump of the goroutines had 4 of those beside 465 windows that waited for admission, so we built nothing for it.
Groups that are behind already read up to 20 windows at once. Putting the current window first is not safe, since `for` needs the earlier ones.

Before the bounds, the first half of the outage cost a node's core 4.3% for ticks, about 5% for early passes, 2.3% for outlooks and 0.7% for the watchdog. Notices took 1.2% afterwards. With so few tenants on a node the bounds hardly bind, and only their tests show them.
