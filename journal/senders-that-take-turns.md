# Senders that take turns

Five bugs had one shape: [T627](bugs/t627-workers-of-one-instance-share-a-series.md), [Y640](bugs/y640-two-versions-of-one-library.md), [A7](bugs/a7-with-name-translation-two-spellings-in-separate.md), [A10](bugs/a10-tenants-from-before-030-mix-scopes-and.md) and [T732](bugs/t732-older-tenants-keep-their-otlp-labels.md). Naming a series leaves out something in which two senders differ, so their counters interleave. A true rate of 2 was 144.

**The rule:** two senders' series never become one by our naming, and a series that collides with none is never renamed.

## Two histories

A series has a point of sender A, and then one of B. In one history A has ended, and B is its restart, upgrade or new spelling. The series must go on, or sums double for five minutes. In the other both are running, and B needs a series of its own. Nothing differs until A's next point, and by then B's is acknowledged.

So no design gets the first points right in both. The later ones can be.

## Options

| Option | Verdict |
|---|---|
| Always keep the difference as a label | Each restart or upgrade renames series, and the names are no longer Prometheus's. Doing that at finalizing caused [T825](bugs/t825-finalizing-paged-for-renamed-series.md). |
| Refuse the second sender | At its first point, that loses every successor's data. Later, it leaves a sum that is short. |
| Let each series' leader compare senders | It sees all of them. It needs a hash beside each series in batches, and state that survives a failover. Not built. |
| Let each intake compare, and keep the verdict in the catalog | Chosen. It needs no change in batches or shards. |

## How it works

The decoder hashes what it leaves out, and calls that the sender's *variant*. A node remembers the last three variants of each series. One that returns twice in a row, with the same start time and with another's point strictly in between, is noted in the catalog. The request is then decoded again. From then on every node gives that sender's series the label `tidemark_sender`.

## Wrong guesses

- We first acted at the first return. But a process that ends flushes once more after its successor has begun, and that one point would have doubled a sum.
- A sender that writes the same data to two buckets looked like two as soon as one bucket missed a point. A test showed that. Variants that have shared a time are now left together.
- We meant to count every attribute that is not promoted. But one sender can have an attribute come and go, so only `process.pid` counts.
- Two Collectors report the same gauges during an upgrade. So a library's version counts only for counters, histograms and summaries.

## What it costs

A node that takes such points spends 8 MiB on 131,072 slots, and a hash and a lock for each point. With more series than slots they take turns at those, and a collision can go unseen for an hour or more.
A request that finds one waits for the catalog, two seconds at most. If that fails, or before cluster version 10, it is stored as before, and OTLP's answer has a warning. A tenant has room for about 30,000 verdicts. A restore does not bring them back, so they are found again.

## The tests

`TestSendersThatTakeTurnsStayApartAcrossARestart` and `TestASenderThatFollowsAnotherGoesOnWithItsSeries` in `test/cluster` have both histories. `TestOnlyTurnsShowTwoSenders` and `TestAnyNumberOfSendersEndUpApartAndOneKeepsTheSeries` are in `intake/decode`.
