# E134: after a resharding, a healthy pair counts a changed label twice, and its graph is not its instant query

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use. More nodes than replicas, and an HA pair whose tenant is resharded from several partitions, which the cluster does by itself.
- **Promise:** "When a label changes, the new series replaces the old one at a single moment" and "A series that begins or ends within a range is read from the same replica as its target's `up`" (docs/sending.md, S7). "A range query gives at each step the same bits as an instant query, whichever nodes answer" (Q5).
- **Shown:** 3 of 3 runs. The control, without the resharding: 0 of 3.

No scrape is missed, and each target has one `role` series at a time. In the ten minutes before the resharding, `count by (instance) (role)` is 2 at some changes of label. In a graph that reaches over the resharding, `sum by (instance) (count_over_time(role[1m]))` is 5 for 4 at any earlier step, where the instant query has 4. All are complete, without `overlap:`.

## The cause

`shard.(*Witnesses).hear` searches this node first, and stops if `hasUp()`. A resharded target's `up` lies in two partitions, one for each span. If the node has only the one of the other span, it finds an `up` that has no sample near the change, and never fetches the rest. The series then chooses its half alone. `TellLead` searches the whole graph's span, so any step is affected. Fairly sure, by reading.

## The same mistake elsewhere

`TellScrapes` and `TellLead` both use `hear`. E135 is related. Trust a local `up` only if the node has its partition for every span that the search covers.

## The fix

Near a resharding, a node [fetches `up`](../a-healthy-pair-is-one-server.md) even if it has found one itself.

## The test

`TestAHealthyPairAnswersAsItsPreferredServer` in `internal/query`, on twelve nodes and through a resharding.
