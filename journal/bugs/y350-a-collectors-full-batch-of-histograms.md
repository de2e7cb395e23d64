# Y350: a Collector's full batch of histograms gets 413 on a small node

Area: Queries, the UI and the commands

**This bug is open.** The sender is told, but it drops the batch.

## Known issue

A Collector's default batch of 8,192 points gets 413 if they are histograms with many resource attributes, and the node's `--memory` is below about 8 GiB. The Collector drops the batch. Set the `batch` processor's `send_batch_size` and `send_batch_max_size` to 1000.

## The cause

A histogram with the SDKs' default bounds becomes 18 series, and each has its own copy of the resource's labels. With 1 KiB of those, the batch decodes to over 128 MiB. [The limit rises with the node's memory](../second-values.md#limits-and-odd-input), but not far enough on a small node.

## What would mend it

Series could share their resource's labels until they are encoded. Or the intake could decode and store a request in parts. The parts would have to number equal deltas across the whole request, hold the watermark as one, and end within the sender's 10 s. Neither is built.

## The test

`TestASmallNodeTakesACollectorsFullBatchOfHistograms` in `internal/intake/decode` is marked.
