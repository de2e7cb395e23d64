# Attacking the new surface

Date: 2027-01-01. Kind: record. Status: current.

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

A fifth came later. If `retention_days` was lowered and raised again, the cache's key was the old one again, and a panel went on showing the points that had expired meanwhile.
The key now has a revision of the tenant's settings, which each node takes from its copy of the catalog. The tests check that nothing is reused across such a change, and expire no real points.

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

## The floods that were left

These runs had eight processors to themselves as far as priority can give that. Each figure is one run, and with no flood the slowest page took 4.4 s.

| Flood | Before | After |
|---|---|---|
| 20 tenants post 2,000 alerts at a time | 215 MiB, 8.1 s | 168 to 185 MiB; 4.1, 4.1 and 4.6 s |
| The same for 45 s | Pages stopped after 43 | All came |
| 60 tenants' silenced alerts, with 256 records for each | A node killed | 183 MiB, 4.3 s |
| 60 tenants with 850 routes of 16 integrations | A node killed | 88 MiB, 4.1 s. The catalog refuses 54 of the configurations |

**Posted alerts waited in no queue.** A profile had a third of the time in their handler, and over a quarter in proposing and applying them: 36 ms for a post of 110 kB, over the three nodes.
That held the pressure at 1. Rules and plans are paced by the pressure, so they were the only work that gave way, and an evaluation of the honest group took 363 ms.
This would also explain why charging the decoding to the tenant had not helped: twenty equal tenants are each within a quarter of what the others use, so none is paced alone.
Posts are now charged their whole cost before they are read, and paced as one class. The pressure fell to 0.3, and the evaluation to 12 ms.

**The first run of 45 s found something worse than delay.** The flood had filled the memory for pagers, the honest tenant was left with 16 KiB, and its 44th alert was refused with `TidemarkPagerFull`. Shorter runs never got that far.
A tenant now has an eighth of an equal share at least. The shares of those who come one after another add up only as the logarithm of their number.

**A notification log is bounded by starting fewer groups.** Withholding a notification until there is room would be an exact bound, but it would lose pages. So beyond the room, a route's new alerts share one group, as they did beyond 2,000.
A group that has begun to notify stays, so that its receivers hear of its end. That alone was not enough, since a configuration can give each alert routes of its own. So the records of one group for each route count as part of a parsed configuration, which the catalog bounds.

Five new floods broke nothing:

| Flood | Resident | Slowest page | Slowest with a timeout of 1 s |
|---|---|---|---|
| OTLP deltas in no order, for 12 s and for 60 s | 218 and 220 MiB | 3.6 and 5.3 s | |
| The same, mixed with `increase` over them | 206 MiB | 3.0 s | 1.0 s |
| Rule previews, which are range queries, of 10,000 steps | 158 MiB | 3.3 s | 1.0 s |
| Exports of everything, half of them unread | 176 MiB | 3.1 s | |
| Pages of `/admin`, with 1,000 tenants | 109 MiB | 3.5 s | |

## Left as it is

- **A tenant that came first keeps its room.** Once a few dozen have filled a small node's share for dashboards, a newcomer has 16 KiB. A pager has more, but its alerts can still be refused for what others hold.
- **A record lists the alerts that its integration has been told of,** at 8 bytes each. With 256 integrations that is seven times a small alert. It counts against the room for later alerts and groups, but is never refused. We did not flood it, which takes receivers that accept.
- **An alert in a shared group moves to its own when there is room again,** and pages a second time. If it was the last there, the shared group's receivers do not hear of its end. The API lists groups as if there were room.
- **Points that expire after `retention_days` has been raised again,** in a merge that had begun before or on a node that has not yet heard, can stay in a cached panel. Only the shard could report that.
