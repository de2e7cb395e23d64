# E133: a graph adds up series that `label_replace` made alike, where PromQL and the same query without the cache fail

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use. A tenant on one partition, as every new tenant is, and a graph whose start is a multiple of its step, as in Grafana. No earlier query is needed.
- **Promise:** "So the answer is the same as without the cache" (docs/querying.md, Q7 and Q14), and "each step of a range query has the same bits as an instant query, so a graph agrees with a rule" (Q5).
- **Shown:** 3 of 3 runs. The control, whose series stay apart: 0 of 3. **New:** 9bd76629 does right.

`sum by (pod) (label_replace(replicas, "pod", "$1", "pod", "(.*)-.*"))` gives two series the same labels. Prometheus answers 422, "vector cannot contain metrics with the same labelset". So does Tidemark for an instant query, with `Cache-Control: no-store`, and for the graph that starts a second later.

The aligned graph gets 200 and a sum of both, with no warning. So an expression works in a panel, and fails in the rule that is made of it. With four partitions, a large panel got 422 once, and 200 at each refresh.

## The cause

`scan.(*execution).runByPartition` copies `Selected`, `Metrics` and `Entries` of each partition's `pipeline.Result`, but not its unexported `matches`. `pipeline.Check` needs those to find that a `Relabel` stage has made two series alike. `standingKey` excludes stages with a `Join`, but not with a `Relabel`. Sure.

## The same mistake elsewhere

`label_join` takes the same path. `Standing` keeps no matches for old steps either. Have `standingKey` refuse every stage that `Regroups`, and merge results by a method of `Result`, so that no field can be left out.

## The fix

A scan with any stage that regroups its rows is not kept, as one with a join already was not.

## The test

`TestAReplicasKeptScanFailsAsAFullReadDoesForSeriesThatAreMadeAlike`.

## What it costs

Replicas keep no part of a panel with `label_replace` or `label_join`. The coordinator's cache still does.
