# Fine print: the pager

The constants and rare cases behind [the manual's page](../../docs/pager.md), whose headings these follow.

## When a receiver fails

An attempt may take [15 seconds to ten minutes](../slow-receivers.md). It is made again after a second, then after twice as long each time up to 30 seconds, and at once when the configuration changes. A 429 or 503 with `Retry-After` puts the group's next attempt off for as long as it asks, up to 10 minutes. Other
integrations and other tenants do not wait for it. When the receiver is back, it is told of what fires, and of what came and went in the last hour.

One alert that a receiver cannot take does not keep its group from paging. After half a minute of errors other than 429 and 503, each attempt that fails is followed by the same without annotations.
If that fails too, one alert stands in for the group. It has the labels that all share, and is called `TidemarkNotificationRefused` if their names differ. Once that is taken, the new alerts follow
in halves, in 14 parts at most. A part that fails otherwise, as with 429, is tried again for up to 90 s in all, and then left to the next notification. Those that are still refused are not named, and `tidemark pager` says that the message was shortened.

A template that fails does not stop a page. Its text becomes the alert's name and the error, and `tidemark pager` shows that too. A setting that takes no free text, such as `severity`, `priority` or `channel`, gets its default instead.
If a group is too large for its templates, they are shown its first 100 alerts, and one more whose annotation `omitted` counts the others. The common labels stay those of the whole group.

| Metric | |
|---|---|
| `tidemark_pager_notifications_total{integration}`, `tidemark_pager_notification_failures_total{integration}` | Notifications taken, and attempts that failed. |
| `tidemark_pager_refused_alerts_total` | Alerts for which a pager had no room. |
| `tidemark_pagers_active` | Tenants with alerts or silences whose pager this node runs. |

## When a node fails

A node that is split from the catalog pages by the configuration that it has. If it then hears of a newer one, the group is notified again by that, at its next `group_interval`.

- A silence or an alert that was acknowledged survives the loss of a node, and a restart of the whole cluster.
- A notification that was due is sent by the next leader, even if its alert has resolved meanwhile.
- A notification is repeated only if nobody can know whether it arrived: the attempt timed out, it was still under way a second after a change of leader, and was a retry or the old leader could not be asked (a node that is stopped cleanly first waits 10 seconds for a first attempt), or the node died between the receiver's answer and its record in the log.
  PagerDuty, Opsgenie and the like know such a repeat by its group. After a change of leader, a webhook gets the same `Idempotency-Key` header as before, and a mail the same `Message-Id`, unless its alerts have changed. A retry has a new one.
- A rule's alert fires until the rule resolves it, however long the watermark is held. It lapses only after six days without a word from its partition.
  An alert that another program posts lapses at its `endsAt`, also if that passes while the cluster is down.

While that partition has no majority, the tenant's pager sends nothing and its API answers 503. The exception is `TidemarkAlertsDelayed`, which a surviving node then routes from memory, if it reaches most of the cluster. It does not page again for what its replica shows to have been sent. Otherwise it may come more than once, and the API does not list it.
If the pager had that alert already, it is routed from memory only after two repeats in a row have failed, so an election does not page again. For the same reason a new one is routed from memory only at its first repeat, after half a minute.
That alert also goes to the cluster's `--alertmanager`, so that the operator hears of it.

## Secrets

A secret is never shown again. `tidemark pager get` has `<secret>` in its place, and leaves out comments and writes out aliases. Passwords in URLs and the values of `http_headers` count as secrets. Template files do not.

You can edit what you read and apply it: each `<secret>` keeps the value that was in the same place. That is refused, with the place, in these cases:

- The receiver was renamed, or has fewer integrations of that kind than before.
- The secret could now go to a new address, such as another `url`, proxy or mail server. For a secret under `global`, that is any new address in the file. A host that comes from a template is new if a template file has changed.

## Limits

Templates that take over a quarter of a second wait behind other tenants' slow ones. Quicker ones wait for one slow one at most, and a quarter of a second for each other tenant ahead of them. The tenant that has used least goes first.
