# T1041: the order of an OTLP map's keys split a series

Area: Queries, the UI and the commands

An outside test of clients and connectors found it.

## How it showed

An attribute that is a map became JSON in the order in which its keys were sent, unless the tenant had Prometheus's names. So one stream could become several series.

## The fix

**The rule:** equal attributes give equal labels. Keys are now sorted for every tenant with `otlp_exact_labels`, which new tenants have. An older tenant must set that, since it renames running series.

## The test

`TestTheOrderOfAMapsKeysSplitsNoSeries` in `intake/decode`.
