# A pager for each of 30,000 teams

Date: 2027-01-01. Status: current.

**Problem.** Only an administrator could name an Alertmanager, so a team could not change who is woken without a ticket. Each team needs routes, silences and receivers of its own. Nearly all of them are idle at any moment.
A team writes its own configuration, so that is hostile input: URLs, templates, regular expressions and YAML. And a page must survive what a point survives.

## Where the state lives

- **One Alertmanager for each tenant, in the process,** is how Mimir does it. Its dispatcher, inhibitor, silences and notification log each keep goroutines and timers, and gossip their state. Gossip loses what was said in the last moments before a crash, and its timers die with the node. It was not built.
- **A state machine that applies the configuration** would have each replica route and group in `Apply`. Every replica would then run tenants' regular expressions in the log's one goroutine, and two releases of a library could disagree. It was not built either.
- **Facts in the log, decisions at the leader** is what runs. The log holds alerts, silences, and for each group and integration what it was last told. `plan` is a pure function of those, the configuration and the time. The scenario tests make every single plan from a restored snapshot with a new planner, so
  they would fail if anything mattered that a failover loses.

The configuration is in the catalog, beside the rules. Every node has to know whether a tenant has a pager, and backups, restores from the bucket and deleting a tenant already follow the catalog.

**There is no outbox.** The first sketch had one: commit the notification, then send it. It stores each message twice and needs a bound of its own. Instead a flush that fails stays due, and is made *as of* the time when it was due. An alert that was firing then is sent as firing, even if it has resolved since.
That one rule covers a dead leader, a cluster that was off, and a receiver that was down. It has a trap: an alert that was silenced or inhibited all its life looks unmuted once the silence and the source are gone too. So such an alert must have been unmuted when the flush was due, and when it ended.

**A wrong turn, on paper.** To save the log entries of flushes that say nothing, news was to be sent as soon as `group_interval` had passed since the last notification. Then an inhibited alert pages the moment its source resolves, seconds before it resolves itself.
Alertmanager is usually saved from that by its fixed ticks. So the ticks are kept, at one small entry for each flush.

## Running a stranger's configuration

Alertmanager's integrations trust their owner. They run templates without limit, read whole answers, parse a template's output as YAML, and the one for email takes no dialer and sets no deadline.

- **Metering the templates,** as [the rules do](bounded-templates.md), would have to cover HTML templates, `dict`, `list`, `toJson` and the methods of the data too. It would still miss the YAML: 900 kB of text and 9,000 aliases to it are 8 GB of JSON.
- **The whole integration in a sandbox** bounds all that, but a receiver that hangs then holds a process. A few dozen would hold them all, and delay everyone.
- **Templates in a sandbox, and the network in the node** is what runs. When a configuration is parsed, each setting that holds a template is replaced by a reference. A child expands the templates, and then rehearses the integration up to its first connection. What survived that in 64 MiB is run by the node, with the texts filled in.
  The rehearsal also measures the memory that the attempt is charged. A plain webhook has no template, and needs no child.

Email goes through a tunnel on the loopback interface, whose far end the firewall dials. Resolving the name first and handing over the address would have checked it too, but a server that never greets would have kept its goroutine for good.

**Posting back a masked configuration** was first only a matter of putting the old values in again. But whoever may post could then keep `routing_key: <secret>`, point `url` at their own server, and read the key. So a placeholder is refused if its secret could reach a new address.
For the same reason an error never has the body of an answer: many servers echo the path, which is the secret of a webhook.

## Thirty thousand idle configurations

Three nodes with 30,000 tenants and no traffic were measured for 90 s. Then each tenant posted a configuration with two routes, Slack and PagerDuty, and random secrets, which took a minute. This is one run, on a busy machine.

| | Cores of all three, in two spans of 45 s | Live heap of a node | Its goroutines |
|---|---|---|---|
| Tenants alone | 0.18, 0.19 | 60 MiB | 260 |
| With a configuration each | 0.22, 0.19 | 93 MiB | 260 |

So an idle pager costs each node about 1.2 kB.

## The compliance suite for alert generators

We ran that suite of prometheus/compliance (at 67b8327) once against each of two single nodes, at a lateness of 0. The second node's alerts went through a proxy that removed the label `tenant`, and moved a firing alert's `endsAt` to four minutes ahead.

| | Groups that pass, of 4 |
|---|---|
| As Tidemark sends them | 1, the one that sends no alert |
| Through the proxy | 3 |

Every check of the rules API, the alerts API and `ALERTS` passed for as long as its group ran. Two old differences are gone: the first repeat now comes after a minute, and a resolution is repeated for 15. Three remain, each on purpose:

- **The label `tenant`.** Tenants may share an Alertmanager, which knows an alert by its labels alone. Without that label, one tenant's resolution would end another's page.
- **`endsAt` is six hours ahead.** With four minutes, any longer outage of Tidemark would resolve every alert, and then page for it again.
- **Repeats keep their own time.** Prometheus repeats an alert only when it has just evaluated it. Tidemark must go on repeating while a group waits for data, so that an Alertmanager which restarts meanwhile hears of what fires.
  The fourth group failed on one such repeat, which came 16 s after the value had fallen and 10 s before the window that resolved the alert. Whether that happens depends on the group's phase.
