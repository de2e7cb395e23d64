# T924: `changes` counted a native histogram's empty buckets

Area: Queries, the UI and the commands

## How it showed

An outside test of clients and connectors found it, in 2 of 2 runs. Ten equal histograms, every other with an empty last bucket, gave 9 changes. Prometheus gave 0. 0.3.0 has it too.

## The cause

Prometheus's engine compares histograms by their spans, empty buckets included. Its storage hides that, since it gives a chunk's points one layout. Ours returns each point as it was sent.

The broken rule: values are Prometheus's.

## The fix

`promengine/equality.go` drops empty buckets in `changes`. Dropping them at the intake would have left the stored points. Dropping them in every read would have changed what a remote read returns. Only `changes` pays for it.

Commit 92b80138 also dropped them in every query with `==` or `!=`. That changed other answers ([T1122](t1122-an-equality-changed-other-histograms.md)), and is undone.

Now the right side of `==` or `!=` takes the left one's layout where both have the same name and labels, and differ only in empty buckets. The result is made of left points, so no answer has a changed histogram. Each side that reads stored points costs one more pass in the engine.

Prometheus takes two such points for unequal if a chunk happens to end between them. We never do.

## The tests

`TestEmptyBucketsAreNoChange` and `TestEmptyBucketsMakeNoHistogramsUnequal`, for one sender and for a pair.
