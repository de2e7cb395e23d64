# E257: groups that record one metric load ever more slowly, even with the labels that should cure that

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (the remedy for T377 does not work)
- **Takes:** plain use: a rule group for each service or SLO
- **Promise:** "Over a thousand groups that may read each other also load very slowly. Give each recording rule its own `labels`, and select those with `=`" (docs/known-issues.md, T377). `max_rules` is 100,000 (docs/reference.md).
- **Shown:** 3 of 3 runs. In the control each group has its own metric, and 1,000 load in 6 s.

Each group records `service:errors:sum` with the label `service: sN`, and alerts on `service:errors:sum{service="sN"}`. So no group may read another's output.

A post takes 9 ms of processor time at 100 groups, 87 ms at 400, and 355 ms at 800. On three nodes, 1,252 groups took five and a half minutes, the last at 0.6 s each. By extrapolation 3,000 would take over an hour. Neighbours' delays were not measured.

## The cause

Fairly sure, from a profile: 62% of the node's time was in `rules.(*cycles).of`, nearly all in `Graph.findDependencies`. A third of that was under `rulesapi.checkBesideOthers` and `Group.CheckReadsAhead`, for the post itself. The cost of a post grows with the square of the groups, so it seems that each post works out every group's dependencies anew, among all recorders of the metric's name.

## The fix

A post works out its circle of groups only if some rule of the tenant reads ahead, which the texts of most groups rule out without being parsed. The ruler's graph files the recorders of a shared metric by each label that most of them fix.

A post still reads the summary of each other group, so its cost grows in proportion to them: 5 ms at 100 groups and 16 ms at 600, in one run of the outside test. With the first version, which parsed every text with a backslash, that was 108 ms. If a rule does read ahead, it is as slow as before.

## The tests

`TestSavingAGroupTakesWorkInProportionToThoseThatShareItsMetric` and `TestAReaderOfASharedMetricTriesOnlyTheRecordersOfItsLabel`.
