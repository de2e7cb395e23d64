# E135: in a tenant of many partitions, a pair's answer changes with the nodes that happen to serve it

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use. More nodes than replicas, a tenant of over nine partitions, and an HA pair that scrapes series with a `pod` of their own, as kube-state-metrics has.
- **Promise:** "A series that begins or ends within a range is read from the same replica as its target's `up`" (docs/sending.md, S7), and the same bits "whichever nodes answer" (Q5). The limit for a series that "has no `up`" does not apply: each has one.
- **Shown:** 3 of 3 runs. The control, with 8 partitions: 0 of 3.

No scrape is missed, and a label of each target changes once. `sum by (instance) (count_over_time(role[1m]))` is 4 on either server. The pair gives 5 where the old series comes from one half and the new from the other, as in U500.

The data does not change, but ten askings of the same graph have 43, 24, 9, 23, 11, 2, 14, 43, 5 and 9 wrong steps. So a panel flickers, and disagrees with a rule. Every answer is complete, without `overlap:`.

## The cause

`scan.(*neighbours).FetchUp` seeks `up` only within `mostDistance`, four partitions, of the series' own. A series with its own `pod` is routed by that, so its `up` may be anywhere. It is found only if the serving node happens to hold that partition (`Here`). Otherwise `TellLead` has no fallback, and the series chooses alone. Sure of the bound, which the control confirms.

## The same mistake elsewhere

E134. Instant selectors fall back to siblings, and differ too for a series that comes and goes. Work out `up`'s partitions from its labels, or ask all of them.

## The fix

`up` is [sought in all partitions](../a-healthy-pair-is-one-server.md) that the node lacks.

## The test

`TestAHealthyPairAnswersAsItsPreferredServer` in `internal/query`, on twelve nodes. Half of its targets' series have pods of their own.
