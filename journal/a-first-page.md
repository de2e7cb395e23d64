# A first page: "host is down" for a host that dies with its agent

Date: 2027-01-10. Status: current.

**The problem.** A new team needed a second token, an agent's configuration, a rule file, Alertmanager's YAML and a dashboard from elsewhere. The manual said to prefer `up == 0`, which never fires when the
agent runs on the host that died.

## The alert, and retiring a host

The alert must fire until the host is back or somebody says that it is gone. A retired host that returns and dies again must page again.

| Option | Verdict |
|---|---|
| `present_over_time(x[1d]) unless present_over_time(x[90s]) unless present_over_time(retired[1d])` | Loses the page of a host that is retired, returns, and dies within the day |
| Retire by deleting the host's series | Destroys its history, and needs the scope `delete` |
| Retire by editing the rule's selector | A host that returns stays unwatched |
| Keep the alert going by reading its own `ALERTS` | Such a rule waits for the tenant's whole watermark, so one late host would delay every page |
| Compare the time of the last sample with a mark whose value is a time | Chosen. A return needs no step, and a mark ten minutes ahead covers a planned shutdown |

That needs `ts_of_last_over_time` over a day, which is 5,760 samples for each host. Kept windows already hold each series' last sample, so that function was added to their list.
The price is that a host is forgotten after a day, and its alert resolves. The annotation says so.

The list of hosts does not read the alert, which a team may edit or lack. It reads 90 s of all hosts and a day of the silent ones, and calls one dead only once the watermark has passed its silence. A test keeps its query equal to the rule's.

## A wrong guess

A team's first token had only `read` and `manage`, so the page first offered to switch to a wider token for an hour. The browser test failed at the next step: a token cannot outlast its maker, so the agents' token would have
lasted an hour too. A lasting one that nobody ever sees would be worse, since revoking it suspends the agents. The page now names the missing scopes, and the manual's first token has them.

## Measured

One node with the default settings, on a machine with a load of about 70. Each agent ran the page's script unchanged but for its ports, and was killed with SIGKILL. One run each.

| Agent | From the kill to the webhook |
|---|---|
| Prometheus 3 with node_exporter 1.5, as a tenant's only host, and as one of three | 123 s and 124 s |
| vmagent, likewise | 122 s and 124 s |
| A Collector 0.160 with the hostmetrics receiver | 127 s |

From an empty tenant that was 174 to 196 s, with 50 to 70 s of waiting before the kill. Every panel of the dashboard had data for each agent.

With 100,000 hosts of which 100 were dead, the list took 1.05 to 1.08 s in three calls. One evaluation of `HostDown` took 2.3 s, and found the 100. Those hosts had ten minutes of samples and not a day, so the first evaluation after a failover, which reads the whole day, was not measured.

## Late hosts

A second reader gave six tenants a few hosts each, all writing from one address every 15 s, on one node with the default settings. One run.

| A host that | `HostDown` |
|---|---|
| Died | After 107 s |
| Sent nothing for 90 s, and then its backlog | None |
| Fell further and further behind, to 200 s | None in the five minutes that it was watched |
| Died beside such a host | After 305 s, since it could have been in the same backlog |
| Changed a label while its job's budget was full | After 107 s. `TidemarkSeriesRejected` had come at once |
| Was 150 s behind from its first point, as with a slow clock | **A page, though it never stopped sending** |

The last is [the first of the promise's assumptions](../docs/watermark.md#what-the-promise-assumes), a slow sender. No expression can spare it: in one window, such a host has the very samples of one that died 150 s ago.
Only the ruler could tell them apart, by seeing that the last sample moves on from window to window. That is not built, so the alert's text and the manual name the cause.
