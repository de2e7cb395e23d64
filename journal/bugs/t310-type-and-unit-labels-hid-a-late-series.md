# T310: series with `__type__` or `__unit__` paged on late data

Area: Late data

An outside test of rules found it, on real processes.

## How it showed

Two named sources sent counters that rose by 1 a second, with the labels that Prometheus adds under `--enable-feature=type-and-unit-labels`. One source was cut off for 22 s. The tenant was rightly held,
yet `rate(requests_total[10s]) < 0.7` paged at once for each of its hosts. A recording rule wrote rates down to 0.2 ahead, and those stayed.

## The cause

An early pass finds the outputs that a late series could change by comparing the labels that the expression carries through. It knew that PromQL drops a metric's name, but not that the type and the unit go with it.
So the late series had labels that no output had, and seemed to change none.

The rule that was broken: **an early pass decides only what late points cannot change.**

## The fix

`Rule.replacedLabels` is now the one list of labels on which an output may differ from its inputs whatever the expression, and has all three. The notices of withheld pages and the search for an SDK's holes go by it too.
`mayOverwriteRecorded` had a list of its own, with the same lack: two recorded series that differ only in their unit can take each other's place.

We did not follow which operators keep the two labels. That would be a second copy of the engine's rules, and wrong again at its next change.

## The tests

`TestAnOutputWaitsForEverySeriesThatChangesIt` in `internal/ruler/rules` has Prometheus's engine evaluate 1,500 random expressions on data with reserved labels, and leaves out each series in turn. Every output that differs must wait for that series.
It fails at the fourth seed without the fix, and found no other label. `TestRecordedSeriesThatDifferOnlyInTheirUnitMayReplaceEachOther` covers the second list.

## What it cost

During a hold, an alert also waits for a late series that differs from its own only in type or unit.
