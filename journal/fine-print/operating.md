# Fine print: operating a cluster

The constants and rare cases behind [the manual's page](../../docs/operating.md), whose headings these follow.

## Replacing a node

A node that was started once without its volume takes its place back when it returns with it, as long as some partition has not been rebuilt.

## A node that began alone

If its progress file shows that it has had peers, it waits for a member, even without `--join`. To serve that disk alone on purpose, delete the file that its log names.
A disk that knows of other members, but is still some partition's only replica, waits for one of them, unless they are all being drained or the cluster has one replica.

## Resharding a tenant

That goes by the tenant's own limit, not by `_default`. It is ignored if `partitions` is given too, or if the cluster's `--memory` could not hold that many series beside those of the other wide tenants.

Giving a tenant more partitions later is called *resharding*, and the cluster does it by itself. If you have raised its limit to one that calls for twice its partitions, that happens as soon as it passes 2 million series, unless it is already halfway to the limit.
Otherwise the cluster waits until the tenant has had too many series in each partition for two hours, or for one hour if it has twice too many, and so on.
Too many means over 100,000, and also over a sixteenth of what a node holds for the other tenants.

Resharding makes all the tenant's series again. With millions of them, it gets 503s for some minutes and its alerts wait. Queries across that moment are slower too, since the raw points of the windows that hold it go to one node. So is every query of a pair from half an hour before it until an hour after. You can choose the moment yourself:

```sh
tidemark tenant set my-team partitions=32
```

It applies to points from a few seconds later, and no data moves. It cannot be undone, so `partitions` on `_default` applies only to tenants made afterwards.
For about three and a half minutes the tenant's writes are slower, because they also tell the old partitions which series have moved. That ends two minutes after its alerts have caught up with the change.
A tenant with more partitions spreads its load further, and waits for more partitions when one is in trouble.

## When a link is cut

is refused. `tidemark status` names the three nodes, and the direct link is tried again every second, or after 10 s if it flaps. The relay carries all of the pair's traffic, so mend the link.
A path has one relay at most. A node that reaches a majority of no partition, even so, fails `/-/ready`.

If a node can't reach an Alertmanager and another can, that one posts its alerts. The first page is about 11 s late if packets are dropped, and under a second if
connections are refused. `tidemark status` shows this too, from the first page that fails until five minutes after the last. Give all nodes their Alertmanagers in the same order.
A proxy before an Alertmanager should also let the nodes read `/api/v2/status`.

## Losing the catalog

Nodes that have lost power look like nodes on the other side of a network split, to which senders might still be writing. So the series that fell silent with several nodes [are awaited](../../docs/watermark.md#how-long-silent-senders-are-awaited) until those are back, or you run `tidemark node dead`.

The catalog resumes by itself when enough of its nodes are back. A change that got 503 may still take effect then. If the majority is lost in the very
moment that a tenant is resharded, that tenant's writes get 503 until it is back.

## Packaging

| In `deploy/` | How far it has been checked |
|---|---|
| [alerts.yaml](../../deploy/alerts.yaml) | Run. Tests check it with `promtool`, find each of its metrics on a live cluster, and evaluate it in Prometheus as nodes are killed. |
| [tidemark.service](../../deploy/tidemark.service) | Validated with `systemd-analyze verify`. Not run under systemd. |
| [Dockerfile](../../deploy/Dockerfile) | Not built, for lack of a container engine. Its build commands were run by hand, and the program ran as its user in a root folder that held nothing else. |
| [dashboard.json](../../deploy/dashboard.json) | Run. A test requires a number from each of its queries, in a Prometheus that scrapes a live cluster. Not opened in Grafana. |
| [The Helm chart](../../docs/kubernetes.md) | Tests lint it, render it and decode the result strictly into Kubernetes's API types. **Not run in Kubernetes.** |
