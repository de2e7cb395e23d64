# What the bug fixes cost in speed

Date: 2027-01-02. Kind: record. Status: current.

The fixes were measured on the stand-in in batches.

- [The first](#the-first-batch), of cluster version 3, took the cores from 4.16 to 4.38, dashboard p99 from 28.6 ms to 33.1, and write p99 from 73.7 ms to 74.4. Memory and the median query stayed within their old ranges.
- [The second](#the-second-batch), of cluster version 4, took the slowest write from 92 ms to 100. Every other median stayed within its old range, though the cores went from 4.28 to 4.53 and dashboard p99 from 26.6 ms to 32.2. A busy host made those ranges wide, so a cost of that size is neither shown nor ruled out.
- [The third](#the-third-batch), of cluster version 5, left the cores, dashboard p99 and write p99 within their old ranges.
- [The fourth](#the-fourth-batch), of cluster version 6, showed no cost without faults. [With a node paused](#with-a-node-paused), writes were slower as it woke, and one run of three was far slower.
- [The fifth](#the-fifth-batch), of cluster version 7, showed no cost on six nodes without faults. [A single node](#on-a-single-node) takes a quarter more processor time.
- [The sixth](#the-sixth-batch), of cluster version 8, also has costs in availability and delay, which no run without faults shows.

**Each batch's fixes were measured together, not one by one,** so these runs cannot say which fix costs what.

## The first batch

### The method

*Before* is `18c2b0d` and *after* is `49dc22a`. In a checkout of each:

    go build -o bin/ ./cmd/...
    bin/tidemark-lab bench --no-cache --warmup 35s --duration 60s

That is [the stand-in](../docs/benchmarks.md#the-load-and-the-method) on six nodes, with the results cache off and no faults. Each commit was driven by its own `tidemark-lab`.
They ran in turns, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. No run was discarded.
Its host had other tenants: the last column below is how long the machine's cores waited for the host's, summed over the whole run.

### All six runs

Latencies are in milliseconds. They, the cores and the peak memory are those of the steady 60 seconds.

| Run | Code | Dashboard p50 | Dashboard p99 | Slowest panel of 100,000 series | Write p50 | Write p99 | Slowest write | Cores | GiB | Waited for the host |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | before | 3.8 | 28.6 | 69.3 | 42.9 | 73.9 | 89.0 | 4.29 | 7.10 | 96 s |
| 2 | after | 3.9 | 33.1 | 95.8 | 43.6 | 75.1 | 144.3 | 4.46 | 7.17 | 96 s |
| 3 | before | 3.6 | 27.4 | 66.1 | 42.6 | 73.6 | 93.2 | 4.12 | 7.14 | 34 s |
| 4 | after | 3.7 | 29.2 | 72.5 | 43.1 | 74.4 | 185.9 | 4.38 | 7.18 | 19 s |
| 5 | before | 3.6 | 31.9 | 64.8 | 42.8 | 73.7 | 90.3 | 4.16 | 7.18 | 32 s |
| 6 | after | 3.7 | 33.1 | 71.7 | 43.1 | 74.1 | 92.0 | 4.33 | 7.11 | 58 s |

Every run passed. In each, none of 5,012 answers was wrong, all 29 pages came, and none was false.

### Medians and ranges

A difference counts only if the new median lies outside the old range.

| | Before | After | Difference |
|---|---|---|---|
| Dashboard p50, ms | 3.6 (3.6 to 3.8) | 3.7 (3.7 to 3.9) | not counted |
| Dashboard p99, ms | 28.6 (27.4 to 31.9) | 33.1 (29.2 to 33.1) | 16% more |
| Slowest panel of 100,000 series, ms | 66.1 (64.8 to 69.3) | 72.5 (71.7 to 95.8) | 10% more |
| Write p50, ms | 42.8 (42.6 to 42.9) | 43.1 (43.1 to 43.6) | 0.7% more |
| Write p99, ms | 73.7 (73.6 to 73.9) | 74.4 (74.1 to 75.1) | 0.9% more |
| Slowest write, ms | 90.3 (89.0 to 93.2) | 144.3 (92.0 to 185.9) | 60% more |
| Cores | 4.16 (4.12 to 4.29) | 4.38 (4.33 to 4.46) | 5% more |
| Peak memory, GiB | 7.14 (7.10 to 7.18) | 7.17 (7.11 to 7.18) | not counted |

Three runs are few. The two ranges of dashboard p99 overlap, and its rise of 4.5 ms is no larger than the old range is wide, so its size is uncertain. The slowest write is one of about 286,000 in a run.
For the cores and for write p50 and p99, every new run was above every old one.

### The hot paths that the fixes touched

This list comes from the bugs' pages, not from a profile, and other fixes lie between the two commits too.

- **Taking a write.** [X5](bugs/x5-decoding-without-a-bound.md) takes one more lock, twice. [K2](bugs/k2-good-points-rejected.md) makes two comparisons. [L6](bugs/l6-later-tenant.md) makes three small allocations, and adds four bytes or a few more to each batch in the log.
- **Forwarding it.** [Z19](bugs/z19-abandoned-write.md) makes a system call, under the forwarder's lock, each time that some of a write's batches are sent. With [L5](bugs/l5-late-copies.md), every entry of points takes a lock and reads the term.
- **New series.** With [X1](bugs/x1-labels-counted-too-low.md), a leader hashes each label once more.
- **Replication.** [P3](bugs/p3-old-disk-forks-the-log.md) adds 9 to 17 bytes to each batch of messages, and an idle node syncs its log about twice a second. [F2](bugs/f2-waits-ended-on-a-timer.md) adds fields to ticks, heartbeats, snapshots and outlooks.
- **Blocks.** With [S1](bugs/s1-long-labels-in-blocks.md), a tenant's labels or postings of over 16 MiB are written to the disk once more.

### Not measured

These runs had no faults, no overload and no starved start. So they say nothing about the longer waits for pages of F2 and [Q4](bugs/q4-pair-pages-for-one-half.md), the connections that [C4](bugs/c4-senders-that-ignore-retry-after.md) keeps busy in an overload, P3's waits at a restart, or the case of [C6](bugs/c6-starved-start.md).

## The second batch

*Before* is `16d2cac` and *after* is `8aa260f`. Later commits were not measured, and neither were those between `49dc22a` and `16d2cac`.
The build and the command were [the same](#the-method), on another virtual machine of the same kind, so compare these runs only with each other. They ran in turns, three times each. No run was made to warm the machine up, and none was discarded.

### The six runs

| Run | Code | Dashboard p50 | Dashboard p99 | Slowest panel of 100,000 series | Write p50 | Write p99 | Slowest write | Cores | GiB | Waited for the host |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | before | 3.6 | 26.2 | 61.8 | 42.8 | 73.7 | 92.4 | 4.26 | 7.17 | 10 s |
| 2 | after | 3.7 | 28.1 | 68.8 | 42.7 | 73.8 | 91.2 | 4.34 | 7.12 | 35 s |
| 3 | before | 3.6 | 26.6 | 65.5 | 42.8 | 73.7 | 90.3 | 4.28 | 7.10 | 48 s |
| 4 | after | 4.5 | 33.0 | 116.4 | 44.9 | 76.5 | 133.7 | 5.21 | 7.10 | 158 s |
| 5 | before | 4.5 | 35.5 | 79.5 | 44.4 | 75.7 | 93.6 | 5.12 | 7.32 | 313 s |
| 6 | after | 3.9 | 32.2 | 73.1 | 43.3 | 74.3 | 100.2 | 4.53 | 7.13 | 44 s |

Every run passed. In each, none of 5,012 answers was wrong, all 29 pages came, and none was false.

### Their medians and ranges

As before, a difference counts only if the new median lies outside the old range.

| | Before | After | Difference |
|---|---|---|---|
| Dashboard p50, ms | 3.6 (3.6 to 4.5) | 3.9 (3.7 to 4.5) | not counted |
| Dashboard p99, ms | 26.6 (26.2 to 35.5) | 32.2 (28.1 to 33.0) | not counted |
| Slowest panel of 100,000 series, ms | 65.5 (61.8 to 79.5) | 73.1 (68.8 to 116.4) | not counted |
| Write p50, ms | 42.8 (42.8 to 44.4) | 43.3 (42.7 to 44.9) | not counted |
| Write p99, ms | 73.7 (73.7 to 75.7) | 74.3 (73.8 to 76.5) | not counted |
| Slowest write, ms | 92.4 (90.3 to 93.6) | 100.2 (91.2 to 133.7) | 8% more |
| Cores | 4.28 (4.26 to 5.12) | 4.53 (4.34 to 5.21) | not counted |
| Peak memory, GiB | 7.17 (7.10 to 7.32) | 7.12 (7.10 to 7.13) | not counted |

Only the slowest write counts. It is one of about 286,000 in a run, and its two ranges overlap.

**That does not show that the rest cost nothing.** The host was much busier in runs 4 and 5, and run 5 is the top of every old range.
In the other four runs, both new ones were above both old ones in the cores, in write p99 and in all three figures for dashboards. So a small cost is likely, and three runs each cannot give its size.

### The hot paths that these fixes touched

This list comes from "What it cost" on the bugs' pages, not from a profile.

- **Taking a write.** [C7](bugs/c7-kept-back-after-a-long-wait.md) makes one more system call for each refusal that may be kept back. By the pages, an ordinary write that is accepted does no more work.
- **The log.** With [L19](bugs/l19-volume-saved-as-a-node-left.md), a node writes 85 bytes five times a second, with no sync.
- **Queries.** [X26](bugs/x26-a-panic-keeps-a-lock.md) and [X28](bugs/x28-an-index-listing-keeps-its-lock.md) make one deferred call for each stride of series. With [P23](bugs/p23-expired-points-in-an-election.md), a query that reaches the retention takes one more round of calls if the catalog is away.
- **Rules.** [X19](bugs/x19-a-crash-repeats-itself.md) names and labels each evaluation, which took about half a microsecond and 8 allocations. [X29](bugs/x29-another-nodes-rule-crashes-again.md) hashes and labels a rule's requests to other nodes. With [H17](bugs/h17-a-sender-that-is-always-late.md), a tenant with a sender that is always late has its other alerts evaluated early, which takes more processor time.
- **Watermarks.** With [H15](bugs/h15-a-sample-of-tenants-that-have-left.md), an observer follows up to 160 tenants, where it followed 32. [P14](bugs/p14-sender-keeps-to-a-cut-off-node.md) and [F18](bugs/f18-a-host-that-died-with-a-node-never-paged.md) add fields to snapshots, and F18 adds one to ticks and an idle connection between nodes.
- **Blocks and the catalog.** [D13](bugs/d13-a-copy-of-the-bucket.md) makes a call to each other replica for each new block, and [D27](bugs/d27-majority-with-a-copy-of-the-bucket.md) one for each copy that is dropped. With a bucket, [D21](bugs/d21-busy-copy-overwrites-the-catalog.md) changes the catalog up to once more in ten seconds.

### What these runs leave out

They had no faults, no overload, no restart and no pairs of senders. So they say nothing about the later pages of [F13](bugs/f13-short-absence-short-wait.md), [F14](bugs/f14-failure-at-every-try.md), P14 and H17, P14's counting of series while a node is lost, C7's refusals, or the second reading of a pair with [Q17](bugs/q17-flaky-half-counts-extra.md).
Nor do they cover the floods of handshakes of [X17](bugs/x17-throttled-with-a-stranger.md), a restore, a recovery or an upgrade. Each run's steady minute is too short to judge the work on blocks.

## The third batch

*Before* is `18aaf96d` and *after* is `8bdc62b0`, with [the same build and command](#the-method), in turns, three times each. Only these figures were kept.

| Run | Code | Dashboard p99 | Write p99 | Cores | Waited for the host |
|---|---|---|---|---|---|
| 1 | before | 39.2 | 81.2 | 4.89 | 457 s |
| 2 | after | 37.8 | 75.0 | 4.79 | 46 s |
| 3 | before | 26.0 | 73.4 | 4.16 | 2 s |
| 4 | after | 28.1 | 73.7 | 4.21 | 7 s |
| 5 | before | 27.4 | 73.3 | 4.09 | 34 s |
| 6 | after | 26.4 | 73.8 | 4.26 | 68 s |

The medians went from 27.4 ms to 28.1 for dashboard p99, from 73.4 ms to 73.8 for write p99, and from 4.16 cores to 4.26. Each lies within its old range, which the busy host of run 1 made wide. So a cost of a few percent is not ruled out.

## The fourth batch

*Before* is `8bdc62b0` and *after* is `adaa99ff`, with [the same build and command](#the-method), in turns, three times each. No run was discarded.

| Run | Code | Dashboard p50 | Dashboard p99 | Write p50 | Write p99 | Slowest write | Cores | GiB | Waited for the host |
|---|---|---|---|---|---|---|---|---|---|
| 1 | before | 3.9 | 28.5 | 43.3 | 74.3 | 93.8 | 4.55 | 7.19 | 149 s |
| 2 | after | 3.9 | 29.9 | 43.3 | 74.3 | 97.9 | 4.52 | 7.15 | 134 s |
| 3 | before | 3.8 | 32.1 | 43.1 | 74.1 | 94.9 | 4.51 | 7.31 | 36 s |
| 4 | after | 3.8 | 29.4 | 43.1 | 74.4 | 163.3 | 4.50 | 7.12 | 34 s |
| 5 | before | 3.9 | 26.8 | 43.1 | 74.3 | 104.5 | 4.52 | 7.20 | 32 s |
| 6 | after | 3.6 | 24.7 | 42.6 | 73.7 | 90.6 | 4.36 | 7.13 | 19 s |

No new median in this table lies above its old range. In each run, none of 5,012 answers was wrong, all 29 pages came, and none was false.
The runs had no faults, no pairs of senders, no deltas and no exemplars. So they say nothing about what the fixes of [Y9](bugs/y9-deltas-of-one-series.md), [P32](bugs/p32-a-pairs-rate-dips.md) and [D37](bugs/d37-exemplars-behind-slow-commits.md) cost.

### With a node paused

[The check at version 6](promise-check-at-version-6.md#the-promises-about-speed) saw slow dashboards around a pause, on a shared machine. So we compared `8bdc62b0` with `4cfbd8c9` on one that ran nothing else, in turns:

    bin/tidemark-lab bench --nodes 3 --no-cache --warmup 30s --duration 45s --recovery 10s --scenario pause

The latencies are p99, in milliseconds.

| Run | Code | Dashboards: steady | In the pause | After it | Writes: steady | In the pause | After it | Slowest page |
|---|---|---|---|---|---|---|---|---|
| 1 | before | 37 | 49 | 52 | 78 | 183 | 306 | 181 s |
| 2 | after | 38 | 49 | 54 | 78 | 184 | 552 | 186 s |
| 3 | before | 38 | 41 | 41 | 77 | 173 | 146 | 181 s |
| 4 | after | 37 | 209 | 50 | 78 | 824 | 910 | 305 s |
| 5 | before | 34 | 40 | 53 | 79 | 165 | 341 | 181 s |
| 6 | after | 39 | 40 | 51 | 78 | 171 | 366 | 180 s |

No answer was wrong or marked, no write failed, and no page was false or missed.

Dashboards in runs 2 and 6 were as fast as before. **We have not traced run 4.** It counted 3,491 queries in the pause and 19 after it, where the others counted about 3,000 and 500. Its host was not busy, and we kept only these figures.
A longer pause does not explain those counts, since the phase after it still lasts ten seconds, in which 500 queries fall due. By reading, a step of the machine's clock does. The benchmark dates a query by adding intervals to the time at which its reader began, but it dates the phases by the wall clock.
So a step of 9.6 s forwards during the pause would put about 480 queries into the wrong phase and keep their sum, as here. We have no record of such a step, and have not shown that one would slow the writes.
In the ten seconds after the pause, write p99 was higher in every new run than in any old one, and its median went from 306 ms to 552. We count that as a cost of these fixes, and do not know of which.

## The fifth batch

*Before* is `5b0c127d` and *after* is `e39f27b8`, with [the same build and command](#the-method), in turns, three times each. No run was discarded.

| Run | Code | Dashboard p50 | Dashboard p99 | Write p50 | Write p99 | Slowest write | Cores | GiB | Waited for the host |
|---|---|---|---|---|---|---|---|---|---|
| 1 | before | 3.5 | 28.3 | 42.7 | 73.7 | 100.4 | 4.26 | 7.16 | 8 s |
| 2 | after | 3.4 | 28.6 | 42.6 | 73.6 | 90.0 | 4.18 | 7.18 | 17 s |
| 3 | before | 3.7 | 30.7 | 43.0 | 74.0 | 92.3 | 4.43 | 7.10 | 36 s |
| 4 | after | 3.6 | 28.7 | 43.0 | 74.0 | 112.5 | 4.35 | 7.12 | 38 s |
| 5 | before | 3.6 | 27.0 | 42.8 | 73.9 | 92.2 | 4.40 | 7.10 | 18 s |
| 6 | after | 3.6 | 34.0 | 42.8 | 73.8 | 90.3 | 4.37 | 7.10 | 3 s |

No new median in this table lies above its old range. In each run, no answer was wrong, all 29 pages came, and none was false.
The median page took 29 to 36 s where it had taken 27 to 30, and the slowest 45 to 46 s where it had taken 44 to 46. The first of those is the middle one of only 29 pages, so we cannot tell whether it is a cost.

These runs cover what [Z19](bugs/z19-abandoned-write.md) and [F25](bugs/f25-strangers-kept-a-load-balancer-from-being-followed.md) add to every write, and what the fixes to gaps add to every rule.
They had no faults, no deletions, no pairs of senders and no single node. So they say nothing about the slower deletions of Z19, the rates of [Q40](bugs/q40-a-pair-stretches-a-burst.md), or the files that a single node reads before each write for [L12](bugs/l12-a-node-that-began-alone.md).
The last few fixes came after `e39f27b8`, and of those [H30](bugs/h30-a-tenant-with-many-routes-is-late.md) changes work that is done under a lock which every write takes.

### On a single node

We compared `5b0c127d` with `91bcbbf5` on one node, in turns:

    bin/tidemark-lab bench --nodes 1 --scale 0.2 --no-cache --warmup 10s --duration 30s

| Run | Code | Dashboard p99 | Write p50 | Write p99 | Cores |
|---|---|---|---|---|---|
| 1 | before | 26.4 | 41.4 | 72.2 | 0.77 |
| 2 | after | 29.1 | 42.3 | 73.0 | 0.98 |
| 3 | before | 26.3 | 41.2 | 71.8 | 0.75 |
| 4 | after | 28.9 | 42.1 | 72.9 | 0.96 |
| 5 | before | 27.6 | 41.5 | 72.1 | 0.77 |
| 6 | after | 26.3 | 41.7 | 72.5 | 0.90 |

The cores went from 0.77 to 0.96, the median write from 41.4 ms to 42.1, and dashboard p99 from 26.4 ms to 28.9. No answer was wrong.
At about 950 requests a second, that is 0.2 ms of processor time for each. Six nodes show no such rise, so the likely cause is the fix of L12, which only a node that is alone pays for. We took no profile.

## The sixth batch

These are the fixes after `755861b2`, of cluster version 8. Each bug's page has the details, and most of these costs were not timed.

**Availability.**

- Until an upgrade from 0.1.0 is finalized, editing or deleting a held rule group gets 503 ([W25](bugs/w25-an-edit-without-a-kept-revision.md)). So does a write for a tenant's name that has been used before, while its leader cannot call its intake ([P11](bugs/p11-request-outlives-tenant.md)).
- Beside a dead node, lists of rules and alerts are marked in more cases while a second replica starts ([P68](bugs/p68-a-list-waits-for-holders-without-a-replica.md), [P72](bugs/p72-an-earlier-builds-answer-confirms-a-list.md)).
- More copies of a running disk wait for the operator ([L97](bugs/l97-an-earlier-builds-copy-had-no-mark.md), [L100](bugs/l100-a-mark-that-was-left-behind.md), [L102](bugs/l102-a-mark-in-two-files.md)).
- After a doubt, a partition finishes no deletion while it lacks a block that may yet be salvaged ([D60](bugs/d60-no-salvage-after-a-new-id.md)).

**Delay.**

- Short outages of the load balancer in a row hold aggregates and absences for up to 75 minutes, where that was 60 ([F36](bugs/f36-short-outages-held-every-tenant-for-good.md)), and without end if nodes keep restarting too ([F38](bugs/f38-restarts-among-feigned-outages.md)).
- A host that dies in a run of restarts pages a horizon after the last, also if one node restarts twice ([F43](bugs/f43-a-second-restart-ended-a-run.md)). In one long upgrade, windows were up to 197 s late ([C57](bugs/c57-late-pages-in-a-long-upgrade.md)).
- Strangers at very many addresses can make a tenant with over 4,096 routes minutes late, where they could cause a false page ([F25](bugs/f25-strangers-kept-a-load-balancer-from-being-followed.md), [H30](bugs/h30-a-tenant-with-many-routes-is-late.md)).
- After a slow write was refused, its tenant's deletions take from 3 to 9 s, for up to half an hour if the sender retries seldom. One that cannot be made gets its 503 after 19 s in place of 10 ([Z34](bugs/z34-a-stream-of-deletions-shuts-out-a-slow-write.md), [Z37](bugs/z37-deletions-shut-out-a-sender-that-retries-seldom.md)).
- The readers of a recording rule that has moved in a gap wait for up to five minutes, until its successor has had a result ([W81](bugs/w81-a-failing-recorder-moves.md)).
- A late page's resolution is 3 s later where an Alertmanager's status hangs ([W23](bugs/w23-a-long-group-interval-outside.md)). A tenant's new pages can wait for up to 15 s after a change of leader that follows a question about namesakes ([W27](bugs/w27-a-renamed-group-resolves-its-successor.md)).

**Work.**

- Each request takes about two more system calls as its headers are read ([Z36](bugs/z36-reading-the-headers-lost-a-writes-date.md)). A write from an address that is not followed takes a hash and four looks into a table of 2 MiB ([F25](bugs/f25-strangers-kept-a-load-balancer-from-being-followed.md)).
- A leader makes one more pass over each message's batches, at about 12 ns for each ([P11](bugs/p11-request-outlives-tenant.md)), and a batch with new series takes a few more allocations ([P77](bugs/p77-a-paused-intake-keeps-the-room-for-new-series.md)).
- A tick that may record a loss names every tenant. With 5,000 in a partition it had 94 kB, and took 10 ms to apply beside 80 losses. The worst case that was played took 438 ms ([F14](bugs/f14-failure-at-every-try.md)).
- A partition keeps about 25 more small objects in the bucket, and writes one or a few with each list ([D61](bugs/d61-a-stale-leader-sets-the-pointer-back.md)).

**Formats and protocols.** Only the last line takes effect before a cluster is finalized at version 8.

- The bucket has milestones ([D61](bugs/d61-a-stale-leader-sets-the-pointer-back.md)).
- The watermark's ticks and snapshots have the longest horizon and presumed ends ([F14](bugs/f14-failure-at-every-try.md), [P14](bugs/p14-sender-keeps-to-a-cut-off-node.md)).
- The rule state has rules' results, groups' earlier intervals, removed groups, askers, checked turns, and hashes for long names in gaps ([W81](bugs/w81-a-failing-recorder-moves.md), [W113](bugs/w113-a-finished-revision-takes-its-interval.md), [W25](bugs/w25-an-edit-without-a-kept-revision.md), [W27](bugs/w27-a-renamed-group-resolves-its-successor.md), [W23](bugs/w23-a-long-group-interval-outside.md), [W57](bugs/w57-a-revived-catalog-forgets-a-gap.md)). The catalog's gaps have a result too.
- Nodes have the new requests `alert.recordings` and `alert.gaps` ([W81](bugs/w81-a-failing-recorder-moves.md), [W90](bugs/w90-rules-wait-for-a-revived-catalog.md)).
- They also have `forward.generation`, and new fields in `alert.progress`, which earlier builds do not serve or ignore ([P11](bugs/p11-request-outlives-tenant.md), [P68](bugs/p68-a-list-waits-for-holders-without-a-replica.md)).

### Measured

*Before* is `755861b2` and *after* is `1a63d88c`, with [the same build and command](#the-method), in turns, three times each. No run was discarded.

| Run | Code | Dashboard p50 | Dashboard p99 | Write p50 | Write p99 | Slowest write | Cores | GiB | Waited for the host |
|---|---|---|---|---|---|---|---|---|---|
| 1 | before | 4.0 | 33.6 | 43.5 | 74.6 | 119.2 | 4.66 | 7.15 | 18 s |
| 2 | after | 3.8 | 31.5 | 43.2 | 74.2 | 91.7 | 4.53 | 7.21 | 25 s |
| 3 | before | 3.8 | 30.7 | 43.1 | 74.2 | 90.8 | 4.56 | 7.16 | 8 s |
| 4 | after | 3.5 | 25.7 | 42.6 | 73.5 | 94.2 | 4.29 | 7.16 | 4 s |
| 5 | before | 4.2 | 33.8 | 43.7 | 74.9 | 105.7 | 4.87 | 7.14 | 7 s |
| 6 | after | 3.7 | 29.0 | 43.0 | 74.0 | 94.1 | 4.40 | 7.13 | 61 s |

No new median of latency, cores or memory lies above its old range. Several lie below it, but no fix aimed at speed, and the same code has differed by as much between comparisons. In each run, no answer was wrong, all 29 pages came, and none was false.

These runs cover what Z36, F25, P11 and P77 add to writes, and what W81 adds to each rule. They had no faults, no deletions, no pairs of senders and no single node, so they say nothing about the costs in availability and delay above.
