# E160: a Datadog service check and a gauge of one name share a series, with 2xx and no warning

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use
- **Promise:** "If two senders take turns writing one series, one gets 400, and answers carry a warning" (docs/guarantees.md). docs/sending.md counts "a type" among the differences.
- **Shown:** 3 of 3 runs. The control, whose check has another name, passed 1 of 1.

Service checks are now stored as gauges of their names. In Datadog, checks and metrics are separate name spaces, and its own MySQL integration uses that: for a healthy replica it sends the gauge `mysql.replication.slave_running` as 1, and a service check of the same name as 0 (OK). The script plays both, with equal tags. No real Agent was run.

All 30 requests get 202. The one stored series goes 0, 1, 0, 1, so `avg_over_time` is 0.5 and `== 0` matches a healthy replica. No answer warns.

If both have the same second, the gauge gets 400 with `conflicting_values` and is lost, and the check's 0 stays (5 of 5 such requests, by hand). If their tags differ, the metric gains a series that says 0.

Release 0.4.0 discarded checks, so this begins with the upgrade, in tenants that changed nothing.

## The cause

`readCheck` in internal/intake/decode/datadog_checks.go uses the check's name as the metric's. `setVariant` in datadog_names.go gives it the same variant as a gauge, so the judge sees one writer. Sure.

## The same mistake elsewhere

In a tenant without `datadog_normalize_names` neither has any variant. A variant alone would refuse one of the two for good. Give checks a name space of their own, by a prefix or a suffix, before a release stores them.

## The fix

The catalog lists a tenant's checks. When a metric comes with one of those names, that is noted before the metric is stored, and the check [gets the prefix `service_check.`](../one-source-of-host-tags.md) from then on. What it had stored until then stays in the metric's series, and answers about the last ten minutes of that warn. No other check is renamed.

## The test

`TestAServiceCheckGivesWayToAMetricOfItsName` in `test/cluster`.
