# G140: once a pair's series is continued at a longer interval, ranges stop at the handover, and alerts on them never page

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer, lost page
- **Takes:** plain use: the steps of docs/moving-from-prometheus.md, with an HA pair at 15 s and Tidemark's default interval of 30 s
- **Promise:** Every later query that covers an acknowledged sample returns it (B6, G6). "Recorded series go on where Prometheus left them" (moving, step 3). "Series that were written without the label, as by an import, join up with the pair's" (docs/sending.md; S7). "Limits of a pair" has no such case.
- **Shown:** 3 of 3 runs with two real Prometheus servers (6 minutes). Control (the servers drop the rule first): 0 of 1. A shorter script shows the import's case in two seconds: 4 of 4 tenants, and 0 of 4 in its control.

A pair records `job:queue:sum` every 15 s. The rule is applied to Tidemark, and 70 s later taken out of Prometheus. Then the queue rises from 1 to 9. The bare series and `max_over_time(...[1m])` give 9. But `max_over_time(...[1h])` and `last_over_time(...[1h])` give 1, complete and with no warning. An alert on that range never pages, while the same alert on the raw series does.

A range that reaches back to the handover has none of the later samples: with a writer of our own, none of 30 minutes. So an SLO's 30 days should stay frozen for 30 days.

In a shorter script, history at 15 s is imported, and a pair has taken over at 30 s. `increase(errors_total[1h])` is 0 for 1,000. The same came with replicas a and b, and without any overlap for `max_over_time` and `count_over_time`. 15 s followed by 20 s, or a shorter interval, is right.

## The cause

Fairly sure. `Pair.choose` in `internal/shard/pair/window.go` sees that the old half is not whole, and asks `findUnbroken` (`gaps.go`). That takes the old half all the same, because `isHole` calls its open gap a hole only if another half `keepsPace`, within 1.5 times the old interval. A successor that is slower never does, however long the gap and however many samples lie in it.

Fix: a gap in which another half has two or more samples, beyond `reloadsApart`, is a hole at any pace.

## The fix

A gap is a hole, at any pace, once another half has two samples in it that are over 45 s after its start.

## The test

`TestARangeGoesOnWithAHalfThatHasTakenOverAtASlowerPace` in `internal/query`.
