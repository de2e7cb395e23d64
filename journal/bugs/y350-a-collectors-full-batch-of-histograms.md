# Y350: a Collector's full batch of histograms gets 413 on a small node

Area: Queries, the UI and the commands

The sender was told, but it dropped the batch.

## The cause

A histogram with the SDKs' default bounds becomes 18 series, and each has its own copy of the resource's labels. With 35 resource attributes a series has 1.3 KB of labels, and a body of 2.2 MB decodes to over 185 MiB. A request may take an eighth of `--memory`.

## The first attempt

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

That left the 413 for nodes below 2 GiB, and for labels of over 3 KB.

## The fix: parts

A request whose labels pass 32 MiB, or a quarter of what a request may take, is read twice. The first reading keeps no series. It finds whether the request is well formed, its oldest and newest time, its bad series and its cost, so the limits and the watermark still see one request. The second reading gives the series part by part, and each part is stored before the next is decoded. Waves are deleted.

**The invariant:** the parts together hold what one Builder with room for all would, wherever they are cut. So a retry may reach a node of another size. Three things had to reach across parts:

- Equal deltas are numbered through the whole request.
- A part that meets `max_series` does not stop the later ones. The watermark is told that only the refused series are missing, which is true only once all parts have been tried.
- Cluster version 8 stores one sum for a request's deltas, so there such a request is not cut, and keeps the limit of 8159ec6b.

We weighed two other designs, and built neither. Series could share their resource's labels until they are encoded. But a dozen places read a series' labels as one slice, and one that was missed would hash or await the wrong series in silence. Or each pass could keep the series of one class of hashes. That needs no numbering across parts, but decodes everything once for each part.

These are 8,192 histograms from 64 pods, sent twice to a single node with 8 partitions on two cores. Each row is one run on a busy machine.

| Node | Labels of a series | Waves: new, known, peak memory | Parts |
|---|---|---|---|
| 4 GiB | 1.3 KB | 2.3 s, 0.5 s, 784 MiB | 2.2 s, 0.8 s, 475 MiB |
| 1 GiB | 1.3 KB | 413 | 2.8 s, 1.3 s, 478 MiB |
| 2 GiB | 3.1 KB | not run | 6.5 s, 1.3 s, 541 MiB |
| 4 GiB | 4.4 KB | 413 above | 6.9 s, 2.4 s, 565 MiB |
| 2 GiB | 1.3 KB, deltas | not run | 3.9 s, 1.0 s, 454 MiB |
| 2 GiB | 1.3 KB, five exemplars for each histogram | not run | 3.9 s, 1.9 s, 526 MiB |

The price is the second reading, and a commit for each part even if its series are known. A request that runs out of its nine seconds gets 503, and its retry finds the earlier parts' series known. A request's labels are still bounded, at 1 GiB, since a body of 32 MiB could otherwise keep a core busy for hours. That is 7 KB for each series of such a batch. The check that one request does not mix up a pair's halves sees one part at a time.

## How it was attacked

A second reader sent 16 full batches of delta histograms with exemplars through a real Collector and HAProxy, to three nodes of 1 or 1.5 GiB. While a request was between its parts they killed its node, killed another, paused another for 11 s, cut the connection, and resharded the tenant, once with a cut too. Other batches met `max_series` and `max_points_per_second`.
After each fault the counts, buckets and sums were exact, and every exemplar was there until `exemplar_bytes` was full. No second reading was left running, and no node passed 531 MiB. The runs took 90 s each, so a slow leak would not have shown.

## The tests

`TestPartsHoldWhatTheWholeRequestWould` cuts random requests of three formats at random places, and compares them with the uncut ones. `internal/intake/parts_test.go` has a failure between parts, and a limit on series.

`TestASmallNodeTakesACollectorsFullBatchOfHistograms` lost its mark. Its last assertion had never been reached, and was wrong: it expected 18 series of histograms that had no sum. They now have one.
