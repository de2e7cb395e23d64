# Y350: a Collector's full batch of histograms gets 413 on a small node

Area: Queries, the UI and the commands

**This bug is open,** for nodes below 2 GiB and for very long labels. The sender is told, but it drops the batch.

## Known issue

A Collector's default batch of 8,192 histograms gets 413 if each series has more labels than about 1.3 KB on a node whose `--memory` is 2 GiB, or 3 KB on one of 4 GiB. Exemplars lower those limits. The Collector drops the batch. Set the `batch` processor's `send_batch_size` and `send_batch_max_size` to 1000.

## The cause

A histogram with the SDKs' default bounds becomes 18 series, and each has its own copy of the resource's labels. With 35 resource attributes a series has 1.3 KB of labels, and a body of 2.2 MB decodes to over 185 MiB. A request may take an eighth of `--memory`.

## What is mended

The labels were in memory several times over.

- **Chunks.** The arenas of labels and of encoded batches doubled, and the slices that point into them kept every outgrown array alive. A Builder whose `Size` was 185 MiB held 673. With chunks of 4 MiB it holds 204.
- **Waves.** The labels of all new series were encoded at once, so a request was charged twice for them. Now 32 MiB are encoded, and the next 32 when those are stored. Such a request waits for one commit for each wave, and a stalled partition holds up its later waves. Smaller requests go as before.

The table has the answers of a single node with 8 partitions to 8,192 histograms. Each column is one run on a busy machine, with the rows of one size of node sent in order. In brackets is the peak resident memory so far.

| Node | Resource attributes | Before | Chunks | Chunks and waves |
|---|---|---|---|---|
| 4 GiB | 35 (1.3 KB), three times | 200 (2.6 GiB) | 200 (1.2 GiB) | 200 (0.8 GiB) |
| 4 GiB | 46 (1.7 KB), twice | 200 (3.3 GiB) | 200 (1.6 GiB) | 200 (1.2 GiB) |
| 4 GiB | 60 (2.2 KB) | 413 | 413 | 200 (1.5 GiB) |
| 4 GiB | 85 (3.1 KB), twice | not run | not run | 200 (1.8 GiB) |
| 4 GiB | 120 (4.4 KB), three times | not run | not run | 413 (1.9 GiB) |
| 2 GiB | 35 | 413 | not run | 200 (0.8 GiB) |

With waves, a batch of new series took 2.3 to 5.1 s, and one of known series 0.7 to 1.7 s. The larger room also let the exemplars' copies of the labels grow, in an arena that still doubled, and refused requests took a node to 3.2 GiB. Those copies are now in chunks too.

We had written that such a batch needs 8 GiB. That was wrong: an idle node of 4 GiB already took it with 1.7 KB of labels.

## What would mend the rest

Series could share their resource's labels until they are encoded. But the hasher, the limiter, the watermark's patterns, the naming of halves and the tallies all read a series' labels as one slice. Or the intake could decode and store a request in parts. The parts would have to number equal deltas across the whole request, hold the watermark as one, and end within the sender's 10 s. Neither is built.

## The tests

`TestASmallNodeTakesACollectorsFullBatchOfHistograms` in `internal/intake/decode` is marked. It has the room of a node of 1 GiB. `TestLabelsThatFitInMemoryOnlyOnceAreSentInWaves` and `TestManyLabelsHoldLittleMoreThanTheyAreChargedFor` cover what is mended.
