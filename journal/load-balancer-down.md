# What if the load balancer is down?

Date: 2027-01-01. Status: replaced by [waiting by sources](waiting-by-sources.md), which kept the probes of `--external-url`. The three observers were deleted in c9f2abc1.

**The problem.** Heartbeats say that no data is on its way *through this node*. When the load balancer stops, that is true of every node, so the watermarks go on and every host looks dead.
After an outage of 60 s, five of six tenants were paged falsely and eight true pages were missed.

**What won.** Three intakes keep watch. They probe `--external-url`, and hear from all intakes twice a second which tenants have written. If the probes fail for 4 s, or most tenants fall
silent at one moment, their heartbeats say so. Partitions then hold every tenant as they do for a lost intake, until one horizon after the last such heartbeat.

## The options

Only the winner was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Send the heartbeats themselves through the load balancer | A wrong URL, or one that nodes cannot reach from inside, would stop all alerts. A probe can be ignored until it has once succeeded. |
| Each node judges its own traffic | Six tenants that write every 5 s give each of three nodes a request every 2.5 s, and round robin can show a node the same two tenants for ever. A node that is taken out of the pool sees the same silence. |
| Each partition judges what it stores | With six tenants on 512 partitions, most partitions that have a tenant have only one. |
| Nodes exchange the times of the last writes | Their clocks may be 5 s apart, which is more than the silence to be found. A judge counts its own rounds instead, so a pause of its own is not silence either. |
| Watch for the load balancer's health checks | Anyone can send them and then stop, and a load balancer whose listener is closed goes on sending them. |
| Stop the partitions' clocks while no intake is reached | A node that restarts during the outage knows of no silence and would start them again. It would also stop the alerts of senders that write to a node directly, and a release would not help. |
| Wait for *all* tenants to be silent | One tenant that writes to a node directly would hide the outage. |

**Who can trigger it.** Only writes that have passed authentication count, and a tenant counts once, however much it sends. The judges follow the 32 tenants with the lowest hashes under the cluster's seed.
A tenant that was just refused is not missed for 70 s, so one cannot bring it about by going over a limit. Probes carry no credentials, and a flood of connections might make them fail. So failed probes
are ignored while three tenants go on writing and none is missed.

**What it costs.** Without the flag, an outage can't be told from most tenants dying at once. That delays their alerts about missing data by 10 minutes and a horizon, and we chose it over false pages.
One or two tenants are never taken for an outage, so they are paged on time when their hosts die, and falsely when their load balancer does.

## Measurements

In the simulation of alerts, with the heartbeats' flag left out, all four outages below fail at their first seed. With it, four seeds of each have no false, missed or double page.
These are the seconds from a window's end to its page, as p50/p99/max, for aggregates and alerts about missing data. They were taken before alerts were evaluated series by series.

| Fault | With `--external-url`, two tenants | Without, six tenants |
|---|---|---|
| Down for 60 s | 94/163/163 | 100/161/164 |
| Down for 5 minutes, and a judge restarts | 220/398/403 | 221/400/404 |
| All tenants' hosts die | 17/17/18 | Taken for an outage |
| Three of six tenants' hosts die | Not run | 17/18/18 |

The longest delay is the outage, the horizon of 90 s and the lateness.

On real processes, six tenants of four agents wrote through HAProxy into three nodes, with backoffs of up to 60 s (`test/e2e`, with `-outage`). One tenant's agents died for a while, then HAProxy was killed,
and one host of each tenant breached in the first seconds of the outage. Each was run once, and none had a false, missed or double page. Before, an outage of 20 s lost true pages.

| Seconds from a window's end to its page | With `--external-url` | Without |
|---|---|---|
| The tenant whose agents died | 16.2 to 16.3 | 16.2 |
| The breaches, HAProxy down for 60 s | 55 to 60 | 56 to 61 |
| The breaches, HAProxy down for 5 minutes | 383 to 389 | 418 to 424 |

Without the flag the long outage costs 35 s more, since its end shows only when senders try again, and the horizon runs from then.

To see whether failing nodes are mistaken for an outage, the simulation's quick restart, short pause and 20 minutes of faults were each run once with six tenants and no flag. No heartbeat ever claimed one.
