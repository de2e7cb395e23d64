# Fine print: on call: late data and withheld alerts

The constants and rare cases behind [the manual's page](../../docs/on-call.md), whose headings these follow.

## TidemarkAlertsDelayed

While most nodes are down, this alert goes to the operator instead, with the label `node`.

A script can get the causes over HTTP. `awaited` lists the silent senders, if there are any.

```console
$ curl -H 'X-Scope-OrgID: my-team' https://tidemark.example/api/v1/watermark
{"watermark": 1798761600.25, "lateness_seconds": 15, "held_by": [
  {"reason": "refused", "partition": 17, "since": 1798761615.5, "holds_at": 1798761600.25, "sender": "10.0.0.7",
   "summary": "an agent is over your limit max_series",
   "detail": "a node refused sender 10.0.0.7 (max_series: ...); its retry is awaited for 1m14s more"}]}
```

A tenant is not told which node is meant. An administrator is, by `tidemark status` and `/admin/tenants/my-team/watermark`, and finds all held tenants at `/admin/held` and on the [UI](../../docs/ui.md)'s Cluster page.

## When points are missing for good

A longer range is not waited for: an SDK's gap holds a page for ten minutes or twenty times its own length, whichever is more, and no hole for over two hours after its end. Other alerts go by the stored values, and an SDK's gap does not end them. Such an alert is kept for as long again as the gap lasted, and if it has paged, then within the same bounds for as long as it would be in breach had the gap been like the rest of the range. That is worked out for `rate`, `increase`, `sum_over_time` and `count_over_time`, outside subqueries.

An SDK is any sender of OTLP whose `User-Agent` is not a Collector's or an agent's. Without that header, it must send the resource attribute `telemetry.sdk.name`. A series that stops in an outage has a gap only if another of the same alert begins in it, as when a process is replaced. Deltas need a point in the five minutes before the outage, and three in all. It must export again within the retry horizon. A Collector between the SDK and Tidemark keeps the points.

## Where the promise ends

**A [pair of Prometheus servers](../../docs/sending.md#pairs-of-prometheus-servers)** pages nobody because one of them is dead or late. While one takes over from the other, a marginal alert can [differ from one server's](../../docs/guarantees.md#limits-of-a-pair).

## Clocks

Keep the nodes' clocks within a few seconds of each other. Tidemark protects itself against most mistakes, [within limits](../../docs/guarantees.md#limits-of-a-wrong-date):

- **If a running node's clock jumps,** nothing moves with it until the senders' timestamps have agreed with the new time for 30 s. A node without senders follows one that has some, or else waits for 10 minutes.
- **If all clocks jump,** as after a suspension, a node that is restarted meanwhile takes up the time that the others keep. A query that names no time is marked incomplete while there are points of the new time that it would miss. A silence that begins at the new time begins at once.
  A jump forwards delays alerts by one retry horizon, because a machine that was suspended sees the same.
- **If a node starts more than 5 s away from the others,** it is not ready, and answers writes with 503 until its clock is set right. Its pagers, tokens, retention and queries go by the cluster's time. A node with only the query role stays ready, and asks the others for the time.
- **If two clocks disagree and no third is up,** the one that carries on the cluster's time wins, and one that is behind the logs loses. Failing that, both nodes serve, all goes by the earlier time, and no point is rejected for its timestamp.
- **A single node that starts with its clock ahead** has only its senders to tell it so, as has a whole cluster. While most of a tenant's senders trail the leap, its watermark follows them. After a retry horizon without their requests, rules find no data, and page. [Retention](../../docs/storage.md#retention) counts running time, so its points stay, and a token that has expired only by the date gets 503.
- **A clock that is slow** makes good points seem to be from the future. They [get 503](../../docs/limits.md#samples-from-the-future) for up to an hour, unless other senders share that clock. So they do for an hour after the nodes were set back by over 10 minutes.
- **A node or cluster that starts over a minute behind its own logs** leaves the watermarks where they are. Its pagers wait. Points that seem to be from the future, lines without a timestamp and tokens that had expired get 503, as do requests for a new token, and changes of rules. The answer to a query that names no time is marked incomplete. The log says `the time is in doubt`.

An earlier time is taken for a correction once senders' timestamps agree with it, or after 10 minutes if there are no senders. One that only takes back the last leap is believed at once. Then watermarks return to the present and wait for one retry horizon. Alerts that began in the future are resolved, and every group carries on from the present.
If it was the earlier date that was wrong, by over 15 minutes, the groups return to where they were once it is set right. A group that is over a year behind its watermark goes on from the present.
The time that passed meanwhile is not evaluated again. What rules recorded under the wrong date stays, in place of what they would record when that date comes.

## Metrics

Each node reports on the partitions that it leads, so take the maximum over nodes. A *heartbeat* is a node's report to every partition, once a second, of which writes it has taken or refused.

| Metric | |
|---|---|
| `tidemark_watermark_max_delay_seconds` | The worst tenant's delay beyond its lateness. About 1 in good health. With many tenants, this and the other `tidemark_watermark_*` gauges can be 30 s old. |
| `tidemark_watermark_delay_seconds{tenant, reason, partition}` | The same for each held tenant, the worst 100. |
| `tidemark_watermark_held_tenants{reason}` | How many are held. |
| `tidemark_late_points_total` | Points that came after their watermark. If it grows in good health, some lateness is too short. |
| `tidemark_heartbeat_missing_partitions` | Partitions that do not wait for this node, whose tenants it cannot serve. |
| `tidemark_heartbeat_interruptions_total` | Times that this node found it had been paused, unheard or given a new time. |
| `tidemark_heartbeat_sent_bytes_total`, `tidemark_heartbeat_logged_bytes_total` | What heartbeats cost. |
