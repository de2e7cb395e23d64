# Attacking the new surface

After [the second attack](second-attack.md) came the cache of results, pairs, the pager, exemplars, dashboards and remote read. Someone who had written none of them read each for wrong answers, and then flooded it.

## Wrong answers

The cache [asks the shards what has changed](../docs/querying.md#refreshed-panels), and that held against all that we could think of for late points, backfill, resharding, restarts, lagging replicas and tenants that are created again.
It had three holes, and the merge of pairs had one. Each now has a test that failed first.

| What was wrong | Cause, and what changed |
|---|---|
| A query with `resolution=raw` got another query's estimates, 5% off and not marked. | The cache took a short step for proof that nothing was estimated, but a subquery has a step of its own. An answer with estimates is no longer kept. |
| A cached step kept a pair's point that a deletion had made unused. | A change to a pair reaches back before its own time. Writes said so, and deletions did not. |
| The same after a write without the replica label. | Such a series joins the pair too. Once a tenant has written a half, all its writes reach back. |
| A pair had a point too many at the start of a gap, if the preferred half came back with a shorter interval. | One interval was taken from both ends of the gap, so a short range and a long one disagreed. Each end now goes by its own. |

One case is left. If `retention_days` is lowered and raised again within 15 minutes, a panel may go on showing the points that expired meanwhile.

## Pairs under faults

`tidemark-lab verify --pairs` has every other tenant scraped by two servers, which take turns to be dead or late. Seeds 4101, 4102 and, after the last fix, 4103 kept every promise, with deletions, refreshed panels, kills, wiped disks and resharding: 283 real pages, where a fixed delay would have raised 102 false ones.
The halves have the same timestamps there, so that the checker knows each answer exactly. Halves at other offsets are tested only without node faults.

We left the known faults of pairs, and [the guarantees](../docs/guarantees.md#3-late-data-never-pages-and-a-real-page-is-never-missed) now list them.

- **Taking the greater `up`** would mend one metric and leave `probe_success` and the like. The preferred half did measure that 0, and two separate servers would have paged for it too.
- **Splicing counters** can't tell a counter that each half keeps from one that both read.
- **Using the other half's newest point at once** would close the gap of one interval at a failover. But in good health that point would come and go, and rules would count one too many all the time.

## The pager at failover

A throw-away client had 24 tenants post alerts and silences for 150 s, through 12 kills, one kill of all nodes, 5 pauses and 4 restarts. All 3,303 alerts that were owed paged and were resolved, in that order, and none of 512 silenced ones paged.
Six notifications came twice. That is what a node which dies before it can record one should cause, though we did not trace them.

We found no way to a private address, or to the server's files. We did find one to a secret. A configuration may keep `<secret>` only if no address is new, and the key `!!binary YXBpX3VybA==` is `api_url` to Alertmanager but was not to that check. `!!binary` is now refused.

## Floods

These are in `TestFloods`, on nodes of 256 MiB, and none runs in CI. The machine had four runnable threads for each core, so the times are upper bounds. With no flood the slowest honest page took 3 s, or 4 s through a pager that refuses each notification once.

| Flood | Before | Cause, and what changed | After |
|---|---|---|---|
| One tenant's webhook payload of YAML aliases | A node killed | Only text with `{{` went to the sandbox, but an integration reads any as YAML. Text with aliases now goes there too. | 106 MiB, 4.1 s |
| 12 tenants' payloads of 10 MB, to receivers that hang | A node killed | An attempt was charged 2 MiB at most. The child now measures what it would hold, and a message that templates blow up falls back to plain text. | 95 MiB, 4.5 s |
| 3,000 inhibition rules and 12,000 alerts | A node killed | Each alert listed each rule, three times over. There are now 512 rules at most, an alert has bits for them, and sources are bounded. | 99 MiB, 4.3 s |
| 12 tenants' endless templates | Pages had not come after 40 s | All waited in one line, for 2 s each. Work now gets 250 ms first, and then a lane that rests half of the time. | 7.0 to 8.4 s |
| 180 tenants' patterns of 300 bytes that parse to megabytes | 58 honest requests refused, and a page after 30 s | The catalog counted only the compressed text. It now counts the parsed size too. | 4.9 and 14.2 s |
| 60 tenants' exemplars | A node killed | Each tenant had a limit, and all together had none. The pager's rule for its alerts now serves exemplars, metadata and dashboards too. | 125 MiB, 3.1 s |
| 120 readers of exemplars | A node killed | A lookup copied them all before it was charged. A tenant now has one lookup at a time at each node. | 167 MiB, 4.1 s |
| A random mix of old and new requests | A node killed, or the honest tenant refused and held, in 5 runs of 6 | Parsing one rule group could take 85 MB, and each of the pager's children counted for 72. Both now shrink on a node of under 1 GiB. | 222 MiB, 4.4 and 10.1 s |
| The same | A timeout of 1 s took 5.5 | The wait to be parsed was not part of the timeout. | 1.1 and 1.5 s |

Floods of remote reads, cached panels, silences, listings and edits of dashboards broke nothing. Five bounds come from reading alone, since no flood broke through without them:
those on metadata and dashboards, on a plan's notifications and on expired silences, and a share for each tenant's retries, where all had had one between them.

Our first lane for slow templates did not rest. With one child, each honest notification then waited for 2 s of someone else's, and the pages still did not come.

## Left as it is

- **Twenty tenants that post 2,000 alerts at a time, without pause, delay an honest page to between 6 and 22 s.** The older floods gave 3 to 6 s on the same machine. We did not find why.
  Charging the decoding to the tenant gave 6 to 12 s at the same rate of requests, and planning outside the rules' class gave 8 to 18 s. Neither was more than the noise, so neither is in. A pager has no limit on its rate of changes, and that is the next thing to try.
- **A pager's notification log is not charged to its tenant.** It is bounded, by 2,000 groups of 16 integrations and by 256 mentions of each alert, but that is tens of megabytes. Six such tenants with receivers that refuse left a node at 150 MiB. We did not try receivers that accept.
- **A tenant that came first keeps its room.** Once a few dozen have filled a small node's share for dashboards or alerts, a newcomer has 16 KiB.
- **Not flooded:** OTLP's deltas, which are stored as any other points; rule previews and export, which are range queries and remote reads; and the pages of `/admin`, which need an administrator.
  `TestEveryRouteIsGuarded` covers the scopes of the new routes, and a token's expiry is checked in one place for all.
