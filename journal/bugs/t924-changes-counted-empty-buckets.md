# T924: `changes` counted a native histogram's empty buckets

Area: Queries, the UI and the commands

## How it showed

An outside test of clients and connectors found it, in 2 of 2 runs. Ten equal histograms, every other with an empty last bucket, gave 9 changes. Prometheus gave 0. 0.3.0 has it too.

## The cause

Prometheus's engine compares histograms by their spans, empty buckets included. Its storage hides that, since it gives a chunk's points one layout. Ours returns each point as it was sent.

The broken rule: values are Prometheus's.

## The fix

`promengine/equality.go` drops empty buckets wherever the engine compares histograms, which is in `changes`, `==` and `!=`. Dropping them at the intake would have left the stored points. Dropping them in every read would have changed what a remote read returns. Only queries with one of those three pay for it.

## The test

`TestEmptyBucketsMakeNoHistogramsUnequal`, for one sender and for a pair.
