# T924: `changes` counted a native histogram's empty buckets

Area: Queries, the UI and the commands

## How it showed

An outside test of clients and connectors found it, in 2 of 2 runs. Ten equal histograms, every other with an empty last bucket, gave 9 changes. Prometheus gave 0. 0.3.0 has it too.

## The cause

Prometheus's engine compares histograms by their spans, empty buckets included. Its storage hides that, since it gives a chunk's points one layout. Ours returns each point as it was sent.

The broken rule: values are Prometheus's.

## The fix

`promengine/equality.go` drops empty buckets in `changes`. Dropping them at the intake would have left the stored points. Dropping them in every read would have changed what a remote read returns. Only `changes` pays for it.

Commit 92b80138 also dropped them in every query with `==` or `!=`. That changed other answers ([T1122](t1122-an-equality-changed-other-histograms.md)), and is undone. To match Prometheus, a comparison would have to know that its operands are points of one stored series.

Commit 18dbba65 told it so, by wrapping both sides of each comparison. That broke `info` on plain numbers ([T1483](t1483-info-over-a-comparison-read-the-wrong-time.md)), and missed two series ([T1484](t1484-two-equal-histogram-series-differ.md)). It is undone too.

The third fix gives up matching Prometheus where its own answer depends on how its chunks were cut: two histograms that count the same are equal, in one series or in two. `l == r` runs as
`restore_sides(compact(l) == compact(r))`, which adds no selector and keeps no state. A quantile in the zero bucket depends on whether each side lists any bucket, so `compact` notes that in two spare bits of the
counter reset hint, and `restore_sides` puts one empty bucket back. So `count(x != y)` of [T1122](t1122-an-equality-changed-other-histograms.md) is now empty, where Prometheus gives 1 for two separate series.

## The tests

`TestEmptyBucketsAreNoChange` and `TestEmptyBucketsMakeNoHistogramsUnequal`, for one sender and for a pair, and `TestAnEqualityChangesNoHistogram`.
