# Senders that take turns

Date: 2027-01-09. Status: undone in ef9a4934. [One writer for each series](one-writer.md) took its place.

This design lost. [A series has one writer](one-writer.md) took its place.

Five bugs had one shape: [T627](bugs/t627-workers-of-one-instance-share-a-series.md), [Y640](bugs/y640-two-versions-of-one-library.md), [A7](bugs/a7-with-name-translation-two-spellings-in-separate.md), [A10](bugs/a10-tenants-from-before-030-mix-scopes-and.md) and [T732](bugs/t732-older-tenants-keep-their-otlp-labels.md). Naming a series leaves out something in which two senders differ, so their counters interleave. A true rate of 2 was 144.

**The rule:** two senders' series never become one by our naming, and a series that collides with none is never renamed.

Commit 0807bb1d tried to keep both halves. It broke the second, and [was undone](#why-it-was-undone) before any release had it.

## Two histories

A series has a point of sender A, and then one of B. In one history A has ended, and B is its restart, upgrade or new spelling. The series must go on, or sums double for five minutes. In the other both are running, and B needs a series of its own. Nothing differs until A's next point, and by then B's is acknowledged.

So no design gets the first points right in both. We thought that the later ones could be.

## The second reader's verdict

An outside test of the fixes to the intake agreed for B's first points, until A has returned twice. The argument does not cover senders that keep to different nodes.
That the later points can be right is not shown, since turns also come from two reporters of one counter (equal start times and one rising sequence tell), a mirrored bucket (the leader sees equal times and values) and a slow drain.

## Options

| Option | Verdict |
|---|---|
| Always keep the difference as a label | Each restart or upgrade renames series, and the names are no longer Prometheus's. Doing that at finalizing caused [T825](bugs/t825-finalizing-paged-for-renamed-series.md). |
| Refuse the second sender | At its first point, that loses every successor's data. Later, it leaves a sum that is short. |
| Let each series' leader compare senders | It sees all of them. It needs a hash beside each series in batches, and state that survives a failover. Not built. |
| Let each intake compare, and keep the verdict in the catalog | Built, and undone. It needs no change in batches or shards. |

## How it worked

The decoder hashed what it left out, and called that the sender's *variant*. A node remembered the last three variants of each series. One that returned twice in a row, with the same start time and with another's point strictly in between, was noted in the catalog. From then on every node gave that sender's series the label `tidemark_sender`. That cost a node 8 MiB, and a hash and a lock for each point.

## Wrong guesses

- We first acted at the first return. But a process that ends flushes once more after its successor has begun, and that one point would have doubled a sum.
- A sender that writes the same data to two buckets looked like two as soon as one bucket missed a point. A test showed that. Variants that have shared a time were then left together.
- We meant to count every attribute that is not promoted. But one sender can have an attribute come and go, so only `process.pid` counted.
- Two Collectors report the same gauges during an upgrade. So a library's version counted only for counters, histograms and summaries.

## Why it was undone

Turns show two senders. They do not show two things measured, and only those need two series. An outside test found six faults:

| Bug | What happened |
|---|---|
| [T1180](bugs/t1180-two-collector-versions-doubled-a-rate.md) | Two Collectors reported one counter: a rate of 20 for 10 |
| [T1181](bugs/t1181-a-mirrored-bucket-was-stored-twice.md) | A mirrored bucket behind a balancer: a sum of 100 for 50 |
| [T1182](bugs/t1182-a-draining-process-doubled-a-sum.md) | An overlap of under 5 s at a restart paged |
| [T1186](bugs/t1186-the-senders-label-broke-a-limit.md) | The label took a series over its limit |
| [T1187](bugs/t1187-a-missing-scope-inherited-a-version.md) | One sender was split by its neighbours' versions |
| [T1162](bugs/t1162-a-renaming-left-a-parted-series.md) | A change of settings did not end the labelled series |

The last three were slips. The first three would each have needed one more guess, after the four above. A next attempt belongs at the series' leader, which sees every node's times and values, and it must end the series that it leaves.

## The tests

`test/cluster/senders_in_turns_test.go` has the series that must stay one.
