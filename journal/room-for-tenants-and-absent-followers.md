# What bounds the memory that a node cannot refuse by itself?

Date: 2027-01-10. Status: current.

Area: Tenants, strangers and overload

**Problem.** A node must apply what its logs have committed. Two things got there with nobody asking for its memory: tenants ([E256](bugs/e256-refused-writes-make-tenants-without-bound.md), 608 MiB on a node of 256), and the series that were made while it was away ([T760](bugs/t760-a-burst-overfills-a-follower-that-was-away.md), 725 MiB on 256).

**Decision.** Whoever proposes goes by the member's `--memory` in the catalog, and needs no word from the member.

## Tenants

A tenant takes about 8 KiB on a node beside its series: the node of 256 MiB was full with 27,000.

| Option | Outcome |
|---|---|
| Make the tenant only once its write has found memory | Tiny tenants are allowed series up to the end, and dashboards, rules and tokens make tenants too. Lost on paper |
| Let empty tenants expire | It deletes on an absence, and those of the flood have a series each |
| Refuse from 75% of the asking node | The flood would take all of the room for series, and a neighbour's burst would shut out a new team |
| A third of the smallest member, judged by the log | Chosen. It is far more than honest use needs: Harborlight's 30,000 fit into 704 MiB |
| Beside that, a 32nd once a node is at 75% | Chosen, since a full node has no third to give. Only the node that is asked knows this |

The heartbeats hear of that refusal as a limit. Otherwise a flood of names would pass for most tenants being refused, and hold everybody's alerts.

## A follower that is away

| Option | Outcome |
|---|---|
| Its last figure, plus each leader's own growth | It misses the sum over leaders, and a leader that has restarted has no figure |
| Divide its room between the leaders | With 24 nodes, one dead node would cut a tenant's growth to a 23rd |
| The balancer works it out, and publishes it in the catalog | A burst is faster, and would need the catalog's majority |
| Each node that misses it adds up its partitions' sizes | Chosen. It needs no history, so it holds through restarts and failovers |

The figure is 32 MiB, the tenants, and what `shard.Store.Sizes` gives for the series. It leaves out work under way, which a node sheds by itself. It counts for five minutes after the return, since a node that has yet to catch up reports that it is empty.

**What it costs.** Nothing in health. While a peer is away, a node asks the other holders of the peer's partitions twice a second, unless it has those itself. A small node that is down now stops a burst where it would if it were up, until it is removed or its replicas are rebuilt elsewhere.
Nodes of the last release do not answer, and count as empty.

## All at once

Three nodes and a standby had 384 MiB each, and shared four cores. Each row lasted a minute, and added to those before it. The figure is the most that any node had been resident, with about 50 MiB of the program's own pages.

| Then came | Most resident, MiB |
|---|---|
| One node is killed. A burst with long labels, four rules that read all of it, and the standby's first copy | 350 |
| Six senders of 100,000 points a request, and four readers of all series | 373 |
| The node returns | 382 |
| In place of those senders, 32 that each time name a new tenant | 382 |
| Another node is killed, and restarts | 396 |

So no node passed 1.04 times its `--memory`. The burst was stopped at about 575,000 series, and the flood at about 4,500 tenants. A steady tenant's 69 writes were all stored at their first try, and its alert for missing data did not page.
That is one run, and without a hard limit.
