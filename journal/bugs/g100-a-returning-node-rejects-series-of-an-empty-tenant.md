# G100: a node that returns rejects new series of a tenant that has room, and lets a full one double

Area: Tenants, strangers and overload

Harm: Lost data

Cause: Guesses at intake

**This bug is open.**

## Known issue

A node that returns rejects new series of a tenant that has room, and lets a full one double. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data (refused for good). Also a limit that does not hold
- **Takes:** an ordinary fault: one node of three is down while a tenant's count of series changes, and is started again. The loss needs `over_series_limit=reject`, `max_series_per_metric` or `series_budgets`
- **Promise:** good samples never get 4xx (S2); a cap or budget refuses only when full (T6, T7, L2); a deleted series leaves `max_series` (D3); "A node that comes back with an old or empty disk catches up before it votes or answers" (B15, B16); the overshoots in docs/limits.md, "How exact the limits are" (L1, L3)
- **Shown:** 2 of 2 runs, both halves, and in one earlier trial. The control, where the node stays down: 0 of 1. The overshoot also came by chance in a plain rolling restart under load (seed 710202), where the tenant had been full for 100 s

A node is killed. A tenant that was at its limit of 100 deletes all its series, and gets 204. 15 s later the node is started. Senders write only to the two healthy nodes.

For about a second, their new series get 400: "may have 100 active series and has 100", when it has 3. Senders drop those samples. That goes for all three limits.

The other way round, a tenant that filled up while the node was down is granted its whole limit again, and has 200 of 100. The manual allows "about a second's worth" of grants that were not yet stored. These were stored 15 s before.

Series that have gone idle, or a drop rule, should do as well as a deletion. The time grows with the log that the node must replay and fetch.

## The cause

From reading. `Service.activeSeries` (`internal/intake/service.go:166`) answers `r.Shard().Active(tenant), true` for any replica that the node holds, however far behind. `QuotaOwner.count` (`internal/intake/limits/owner.go`) takes the first answer as the truth, and `corrected` moves the estimate both up and down to it.
`serveCensus` and `takeCensus` (`internal/intake/containment/census.go`) do the same for caps and budgets. `confirmSettings` checks the settings before a final refusal, but nothing checks the count.

## The same mistake elsewhere

`/api/v1/status/series_budgets` gave 10 series for 120, with `"complete": true`, at a healthy node as another returned (seen in one run). Probably also the counts of dropped series: "dropped series make room" failed once just after a restart of all nodes. Count only a replica that is known to be current, and give 503, not 400, without one.
