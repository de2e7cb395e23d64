# Y640: two versions of one OpenTelemetry library were acknowledged, and made one wrong counter

Area: Queries, the UI and the commands

**Fixed.**

## What was wrong

Two versions of a library share a series if a batch is split between them (rate 10,071 for 10), and a series' labels depend on its request.

## How it showed

We had written that such versions get 400. That needs two values in one millisecond. On a real node, two counters that were stamped a millisecond apart got 200, and their rate was 10,071 for a true 10.1. Two equal ones got 200 too, and counted half.

## The first fix

Where one resource has a scope's name in several versions, each gets `otel_scope_version`. Both rates are now exact. `testdata/formats/otlp` in `internal/intake/decode` has the test.

## What that left

A series' name now depends on its request, which [we had avoided](../second-values.md#labels-that-keep-series-apart). But only series that were being mixed up, and the others of their scope, are renamed. A request that has one version alone, as when a Collector splits a batch, is stored without the label.

Such a request is the same bytes as one after an upgrade of the library, and there the series must go on. Labelling every version would serve the first history. In the second it would rename all of a Collector's series at each of its upgrades, which doubles their sums for five minutes and pages their absence. So we propose the rest as a limit.

Second reading: agreed. The request must be named and acknowledged before anything can tell the two histories apart, and by then it is two senders that write one series, which no store can undo. It takes two versions with one metric and equal attributes, and a split between them, which the Collector does not make by default. The second resource in that test asserts the limit.

## What has been tried

Commit 0807bb1d gave one of two senders a label once a node had seen them take turns. That also split series that were right, doubled their sums and paged, so [it was undone](../senders-that-take-turns.md) before any release had it.

## What fixed it

[A series has one writer](../one-writer.md). The leader sees each point's version, refuses one of the two with `conflicting_senders`, and has answers warn. Nothing is renamed.

`TestWritersThatRunAtOnceAreRefusedAndAnswersWarn` in `internal/intake` and `TestOneOfTwoSendersInTurnsIsRefusedUntilASettingKeepsThemApart` in `test/cluster` show it.

The label is now the setting `otlp_scope_version_label`, so that no name of a new tenant depends on its request. A tenant that existed before cluster version 11 has `if_several`, the behaviour described above, because either other value would rename what it has stored. If its batches have both versions at times and one at others, it has the labelled series and the unlabelled one until it chooses `always`.
