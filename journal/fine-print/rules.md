# Fine print: rules and alerts

The constants and rare cases behind [the manual's page](../../docs/rules.md), whose headings these follow.

## Loading rules

mimirtool's files work too: one file may hold several namespaces between `---` lines, and `evaluation_delay` means `query_offset`. Only `source_tenants` is refused.
So do Kubernetes's `PrometheusRule` and a `List` of them. Each becomes the namespace `NAMESPACE/NAME` of its `metadata`.
Thanos's `partial_response_strategy` and vmalert's `concurrency`, `debug`, `update_entries_limit`, `eval_alignment` and `type: prometheus` change nothing, and `eval_delay` means `query_offset`. A field that would change results, such as `params`, is refused.

## Over HTTP

Send one group at a time, as to Mimir's ruler:

    curl -H 'X-Scope-OrgID: acme' --data-binary @- localhost:9400/prometheus/config/v1/rules/hosts <<'EOF'
    name: load
    interval: 30s
    rules:
      - record: region:cpu.load:avg
        expr: avg by (region) (cpu.load)
      - alert: RegionBusy
        expr: region:cpu.load:avg > 4
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.region }} is at {{ $value | humanize }}"}
    EOF

| Call on `/prometheus/config/v1/rules` | Answer |
|---|---|
| `POST /{namespace}` | 202. 400 with the line at fault, and the old group keeps running. 413 above 1 MiB. |
| `GET`, `GET /{namespace}` | YAML, from namespace to groups. |
| `GET /{namespace}/{group}` | The group as it was sent. |
| `DELETE /{namespace}[/{group}]` | 202. Its alerts are resolved. |

What doesn't exist gets 404. A node that can't reach the [catalog](../../docs/operating.md#losing-the-catalog) answers these calls with 503, and the rules go on running.

## When a window is evaluated

- A rule that comes with a new recording rule and reads it is passed over until that has recorded, if its interval is at most 5 minutes. So are its own readers. Its alerts and series stay as they were, and the rest of its group runs. A running recording rule that is given such an input beside others is evaluated without it.
  It is evaluated all the same while a sender or an older rule supplies the series. A selector does not wait for a rule whose labels it rules out with `=`.
- A negative `offset` makes the group wait that much longer. An `@` time is waited for too, and one in the future is refused with 400.

## Edits and deletions

- An edit shows in a group's results only once the group has got that far. One that only adds alerts or changes annotations applies at once.
- An edit that shortens the group's `query_offset` or negative `offset` takes over the windows that were not yet due.
- The firing alerts of a rule that you delete are resolved at once. A breach from before the deletion that has not paged yet still does, and is then resolved. The pages of a removed rule end at the time of its removal, less the time for which its windows wait.
- When a recording rule moves to another group, its old series go on until that group's first window. Those that the other does not give are then marked stale. Add the rule to the new group first.
  Other rules of the same metric change nothing in that, whether they have a result or not.
  Up to one window can go unrecorded between the two, as in Prometheus.
- Old definitions count towards the tenant's [room](../../docs/rules.md#limits). While they fill it, posting a group gets 503, and `tidemark rules apply` waits for up to 15 minutes.

## While a tenant is held

- While a source is silent, an aggregate that has none of its series is only a retry horizon late. So is the absence of a series that is known to be another sender's. A `count` or `sum` that fires for being low waits, if a series of its group has ended or begun.
- While a sender is stuck or behind, an aggregate or absence that names no `host` or `instance` of another sender waits for it. So does a join on other labels, once its partner has had a gap, or while a limit refuses a series that could be its partner.
- A window that has waited until its points have expired is passed over. Firing alerts stay as they are, and pending ones begin again.
- A series is complete if it has no gap, going by the shortest interval between its points in the last five minutes. Tidemark can't tell that of a series that is irregular, has fewer than four
  points, has more than two minutes between them, or began after the data became late. Such a series waits like one that has never been seen. The fewer points a series has, the more evenly they must be spaced to count as regular.
- A recorded series that ends during the hold may have been replaced by another. So the rules that read it wait for the tenant's watermark from then on, even if it comes back.
  A rule goes on if no other series could give the same alert. That is so if the series is recorded as an aggregate `by` some labels, and the rule neither drops one of those, as a join `on (service)` may, nor overwrites one with its own `labels`.
- After an [edit](../../docs/rules.md#edits-and-deletions), only the rules that stay as they were are evaluated early, and alerts on recorded series do not resolve early.
- `/api/v1/alerts` shows early alerts as firing. Pending alerts, `ALERTS`, new values of annotations and unread recorded series come with the group's own windows.
- A rule whose early evaluation hits a limit waits for its group.
- A rule that finds series awaited is evaluated again every 3 s while its tenant is being written or the wait is changing, and otherwise only for each new window.
- After the hold, groups catch up [as the node has time](../../docs/sharing.md#when-the-processors-are-short). One that is still behind when its next window comes due counts as current for up to 20 windows.

## Alerts that no late point can undo

Its value is that of the complete series. Late data may show a higher one, an earlier start or an earlier spell of the same alert. `ALERTS` gets those, and `TidemarkEarlierBreach` lists such a spell.
The alert resolves only once no awaited series could keep it firing. It waits like any other while a node of the last release holds an awaited series, or its range lies across a resharding.

## Whose trouble it is

A host that has died and a host whose sender is stuck both fall silent. The first should page, and the second should not. So Tidemark remembers who has been sending each series, and a series waits for a failing sender only if it could be that sender's.
A *target* here is the series with the same `instance`, `host` and `pod`. The first row that applies decides.

| What is known | The series waits for that sender |
|---|---|
| The failed request had points of the series' target, and of no other | Yes, even if the series looks whole, unless it has gone on from another address |
| `X-Forwarded-For` has always given the series one address, and gave the failed request one | If they are the same. Otherwise only if it stopped by then and is silent since, for the sender's address may just have changed |
| The failed request had one target, and the series' target has always come alone, without both `job` and `instance` | Only if it stopped at that very moment and is silent since, for the sender may be a relay |
| Anything else | Yes, if it stopped at about the same time. A scraped series that falls silent later waits too, since a sender's other queues stop when one is full |

A series that does not wait for the sender may still wait for the tenant's `retry_horizon_seconds`, which is 90 by default. Each partition keeps 64 failures of a tenant apart. Beyond that it merges some, and any series may wait for those.

## When something is wrong

`GET /api/v1/rules` and `/api/v1/alerts` answer as Prometheus does, at any node. Each group has one more field:

    "tidemark": {"partition": 17, "evaluated_through": 1798761570.4, "next_window": 1798761600.4, "behind_seconds": 95.2,
                 "waiting_for": {"reason": "watermark", "detail": "partition 40: ..."}}


A rule has a `warning` if [rejected series](../../docs/limits.md#when-a-sender-is-stuck-on-max_series) could change it, or if it looks back beyond the retention.
A rule that has been evaluated ahead of its waiting group has a `tidemark` field too: `early_through`, the number of `awaited_series`, and up to three of those in `awaited`. `unproven_series` counts those that miss no point, but are new, have ended or may have new siblings. The UI's [Alerts page](../../docs/ui.md#alerts) shows them.

Without a majority of a group's partition, or without the catalog, the list has a warning that starts with `incomplete:`. With `partial_response=false` it gets 503.

A wait of over 5 minutes beyond the tenant's lateness raises **`TidemarkAlertsDelayed`** at the tenant's Alertmanager, with
`severity="critical"` and the annotations `cause` and `remedy`. A wait for a silent source has [its own notice](../../docs/on-call.md#tidemarksourcesilent) instead. Any replica sends it, and any other node if no replica has answered it for 5 minutes.

A node that reaches no majority, either of a late group's partition or of the cluster, can't tell being cut off from the others being down. It tells no tenant.
It sends one `TidemarkAlertsDelayed` to the cluster's `--alertmanager`, with the label `node` in place of `tenant`, and `X-Scope-OrgID: default`.

| Metric | |
|---|---|
| `tidemark_rule_evaluation_delay_seconds` | From a window's end until its result was committed. |
| `tidemark_rule_oldest_window_age_seconds` | The same for the oldest window still to do. |
| `tidemark_rule_waits_total{reason}` | Windows behind the watermark that had to be tried again. |
| `tidemark_rule_evaluations_total`, `tidemark_rule_evaluation_failures_total` | Rules evaluated, and those that were wrong. |
| `tidemark_rule_early_evaluations_total`, `tidemark_rule_early_failures_total` | Rules evaluated ahead of a held tenant's watermark, and passes in which one failed. |
| `tidemark_rule_reads_ahead_total` | Rules that were read on time while their tenant was held |
| `tidemark_rule_gap_checks_total` | Queries that asked whether a gap is why an alert changes. |
| `tidemark_rule_groups`, `tidemark_rule_group_duration_seconds` | This node's groups, and their time per window. |
| `tidemark_rules_set_aside_total{tenant}` | Times that a rule was [set aside](../../docs/rules.md#rules-that-cost-too-much). |
| `tidemark_alerts_delayed{tenant}` | 1 while this node raises `TidemarkAlertsDelayed` for the tenant, or tells the operator instead. |
| `tidemark_notifications_waiting` | Alerts that no Alertmanager has taken yet. |
| `tidemark_notifications_sent_total`, `tidemark_notification_failures_total` | Alerts taken, and requests that failed. |

## Owed windows

Mend the cause, and the rule catches up. If it costs too much, is over a query limit, has too large a result or needs a lost block, you can also correct its expression. A minute later the new expression makes up the owed windows.
For that the rule must keep its name and labels and read no other metrics than before, and no rule that depends on it may have been changed or deleted meanwhile.

## Rules that cost too much

A costly rule is tried again after 5 minutes, then after twice as long each time up to an hour, and at once when its group is changed or gets a new leader.

## Alertmanager

The tenant sees `<secret>` for each, and logs name only the host.
Only a 307 or 308 to another path at the same address is followed. Each request has `X-Scope-OrgID`, and each alert the label `tenant`; a `tenant` label
of its own becomes `exported_tenant`, except in the tenant's own pager. If that name is taken, it gets more `exported_`, as in Prometheus. An alert that has only `exported_tenant` also gets `tidemark_tenant_label="none"`, so that no two are sent alike. If an Alertmanager refuses names with dots, they are sent again with underscores, and with a hash after a name that the alert has already.

- A request that is refused with 400, 403, 413 or 422 is sent again in halves, and an alert that is refused alone is sent without its annotations.
  Labels of over 64 KiB are always shortened: each value to 4 KiB and a hash, and the longest that still do not fit to one label, `tidemark_omitted_labels`.
  If even that is refused, the node logs it and keeps trying, after the tenant's other alerts.
  Any other failure counts as a refusal from the fourth time on, if the Alertmanager took an empty list of alerts after each. Otherwise it is an outage, and the request is repeated as it is.
- If the node that leads cannot reach an Alertmanager, it posts [through one that can](../../docs/operating.md#when-a-link-is-cut).
- A firing alert is repeated a minute after it was last sent, or up to 20 seconds later, while its partition has a leader, with the same `startsAt` and an `endsAt`
  6 hours ahead. An outage shorter than that resolves nothing. Resolutions are explicit, and are repeated in the same way for 15 minutes, as in Prometheus, or the latest few hundred are.
- A breach that began and ended during a wait still pages. Alertmanager drops an alert that resolves before its group's
  next turn, so a late alert is left firing, from when that Alertmanager took it, for as long as it really fired, up to a little over the default `group_interval` of 5 minutes.
  If an outside Alertmanager's `GET /api/v2/status` shows a longer `group_wait` or `group_interval` on any route, that is the bound. The last answer is kept. If the nodes cannot read that path, put the longest of those into the tenant setting `alertmanager_wait_seconds`, or the page may be missed.
  It is repeated meanwhile, in case the Alertmanager restarts, and gets a whole turn again if that status shows a restart. Its resolution, which carries the true time, comes that much later, and so does its next spell. Of an alert that flapped for long, only the last 5 to 10 minutes of firing are replayed so.
- While pages or rules are late, and for five minutes more, an outside Alertmanager's configuration and silences are read every 12 seconds. A node reads them for five tenants a second, and 4 MiB of each at most.
  They are held against the tenant's newest 2,000 pages in each partition, and not against other programs' alerts. A late resolution waits up to 4 seconds for that, and 12 more if its alert may inhibit others.
- An Alertmanager that was down is not told of alerts that came and went if another took them over an hour ago.
  If none takes them, a tenant's 50,000 newest in each partition are kept.

A request that was on its way when its node froze, or that timed out, can reach Alertmanager after the resolution and make the
alert fire again. So for 10 minutes after a change of leader or a timeout, the resolutions of the alerts concerned are repeated even if their rule is gone.
Only a request that arrives later than that leaves its alert firing until its `endsAt`.
Likewise, a resolution that timed out can end a later page of its alert. So for 10 minutes that page is repeated within 5 seconds. A new leader does that for every alert that has lately ended.

An Alertmanager knows an alert only by its labels. So where two rules give the same alert, or one moves to another group, neither's resolution ends the other's page.
If the other still fires, the alert is resolved when that one ends. Such a resolution waits while the other group's partition has no leader.
A new page also waits, for 15 seconds at most, while the other group's resolution may be on its way.

## Links, and external labels

An alert's `generatorURL` opens its expression in the UI, for its tenant, with the graph ending when it fired. In a template, `graphLink` and `tableLink` do the same for any expression, at the window's time in an annotation
and at the present in a label. They are whole URLs, and a `$externalURL` before them is dropped. All begin with `--external-url`, so set that; without it they name the node that sent the alert.

The tenant setting `external_labels` is added to each alert that lacks those labels, as it is first sent. An alert keeps those labels until it has resolved. `$externalLabels` has them, and `tenant`.

    tidemark tenant set acme 'external_labels={"region": "eu"}'
