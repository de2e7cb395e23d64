# G104: a change of naming has running series rejected by a limit that they fit in

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data (refused for good), wrong answer
- **Takes:** plain use, and no fault: a tenant uses over half of a budget, a cap or `max_series`, and turns on a setting that names series, as docs/sending.md advises older tenants and refused senders
- **Promise:** a full budget or cap refuses only new series: "Its old series and other jobs go on" (docs/teams.md; T6, T7, L1); good samples never get 4xx (S2); a tenant within its limits can write (G16); no sum doubles after a change of naming (S25). The manual says that new series begin, but not that both count. A resharding, which has the same effect, is allowed for
- **Shown:** 2 of 2 runs. The control, without the change: 0 of 1

A job has 80 series and a budget of 100. `influx_bucket_label` is turned on. The sender goes on with the same 80 lines.

Each request now gets 400, and 60 of its 80 samples are lost. Those 60 hosts' former series are ended with stale markers all the same, so `count(m_v)` falls to 20 at once. So it is with `max_series_per_metric`.

Under `max_series` each request gets 503, which stops the whole sender. The former series are then not ended, so the 20 that got in count twice: `count(m_v)` is 100.

## The cause

From reading. The renamed series are fresh to `Limiter.Series`, and the former ones stay active until they have been idle for 20 minutes. `Relax`, `seriesRequest` and `allowMoved` (`internal/intake/limits`) know of reshardings, and not of `tenant.Renamings`.
`endRenamed` (`internal/intake/renaming.go`) says that "no series ends before its successor has begun", but is given the endings of rejected series too, and is not reached after a 503.

## The same mistake elsewhere

`rejected_metrics` should reject every running series of its metrics after such a change. `ha_replica_label`, `otlp_*`, `datadog_normalize_names`, and a Datadog host's stored tags rename series in the same way.

## What was fixed

A change of settings is treated as a resharding is. Each request is read by the former naming too, so the intake knows what its series were called. One whose former self is active passes every limit. Since both names count, the limits are doubled for 35 minutes, so that a 400 still means that the true number has reached them.
The former series are also ended if other series of the request get 503, so no sum doubles then. `TestNoLimitRefusesARunningSeriesUnderItsNewName` in `internal/intake` has all three limits, beside a burst that takes the doubled room.

The two readings are paired by position. If a naming changes the number of a request's series, a series may be paired with a neighbour. That matters only in a request that mixes running series with new ones, beyond the doubled limit.

A host's former tags are not in its request. So once a limit has refused series of a host whose stamps have changed within ten minutes, the intake reads that host's stored series, and lets each one be replaced by a series that differs only in the host's tags. That costs one more read, and only at a limit. The limits are not doubled for it, so the former series take room for 20 minutes, as a replaced pod's do. `TestNoLimitRefusesTheSeriesThatAHostsNewTagsHaveRenamed` in `test/cluster` shows it.
