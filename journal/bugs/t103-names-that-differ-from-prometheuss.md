# T103: some translated names and values were not Prometheus's

Area: Queries, the UI and the commands

## How it showed

In an outside test of clients, a resource with `k8s.cluster.name="eu"` and `k8s_cluster_name="eu"` got `k8s_cluster_name="eu;eu"`, so no matcher for `eu` found it. `_shard` did not become `key_shard`. And `1e-7`, a `<` in a list and the keys of a map were spelt otherwise than there.

## The cause

Promoted attributes were joined as a point's are, the namer lacked one of Prometheus's defaults, and values had our own spelling. The tests compared with what we expected, and not with Prometheus.

The broken rule: under Prometheus's names, a series has the labels that it has there.

## The fix

All of these now follow Prometheus for a tenant that translates names, and the values also for one that only promotes some attributes. Other tenants' series stay as they are. Two spellings with different values are still joined, where Prometheus keeps the last, since either may tell two resources apart.

An older tenant must ask for these labels, as for [T341's](t341-an-attribute-called-instance.md#what-it-costs).

## The test

`TestTranslatedSeriesAreThoseOfPrometheussReceiver`.
