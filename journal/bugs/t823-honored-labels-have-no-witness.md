# T823: with `honor_labels`, a pair showed both series when a label changed

Area: Queries, the UI and the commands

## How it showed

In an outside test of the fix of [T201](t201-a-pair-shows-both-labels.md), `up` had the `namespace` and `pod` of kube-state-metrics, and the other series those of the pods that they described. When a pod's label changed, `count(kube_pod_labels)` was 2, and a join failed with 422.

## The cause

A witness that differed in a label was taken for another target's, as in two clusters that share a `job` and an `instance`.

The broken rule: a pair answers as one of its servers would, for all of a target's series together.

## The fix

If no witness fits by its labels, `Pair.OwnWitnesses` takes an `up` that has a point from the very half and millisecond in which the series begins or ends. The `up` that differs in the fewest labels was not taken, since a node may hold only the other cluster's. No format has changed.

## The test

`TestAPairShowsOneSeriesWhileAnHonoredLabelChanges` has the change at each second of an interval.
