# Letting in the agents that teams already run

**Problem.** A trial with real clients found whole teams shut out. OpenTelemetry's default transport, gRPC, got a parse error, and Datadog's clients got 404.
Dashboards written for Prometheus's names for OTLP were empty. And Telegraf's strings were dropped without any trace that a tenant could find.

## Strings

A 400 for each flush hid real errors, and a silent 204 hides why a series is missing. So strings are counted in the tenant's usage, which is replicated, and the first 32 names of a request get a line of help in the metadata.
That is where someone looks who misses a metric, and it needed no new store. A node's own counter with a label for each tenant was rejected: tenants cannot read it, and it would have 30,000 series.

`/admin/usage` has every node report to every partition first. A tenant must not be able to set that off, so its own route reads what has been reported.

## Translating names

The names come from Prometheus's own library. Translation is many to one: `a.b` and `a_b` both become `a_b`, and two deltas would then add up without an error.

| Option | |
|---|---|
| A label with the name as it was sent | Nothing can merge. But `a / b` then matches nothing, which breaks the dashboards that translation is for |
| Refuse a request that has both spellings | It refuses a Collector that relays an old and a new release of one program, whose series differ in `instance` |
| **Refuse a series whose labels equal those of an earlier one of the request, if its names were spelt otherwise** | Chosen. It costs a hash of each series, and only tenants that translate pay it |

Promoting only some attributes merges series too: two pods without `service.instance.id` differ in nothing that is left, and their counters interleave. Here such a resource gets an `instance` that is a hash of what it loses.
