# The promise check at version 8

## The early check

Someone who had written none of Tidemark checked what [the last check](promise-check-at-version-7.md#not-checked) had left out, early enough for fixes. Unless a row says otherwise, the server was that of 755861b2, before any fix of cluster version 8.
Every node was a process of its own. The runs shared four cores, which were at times full, and had their disks in memory, so they say nothing about power cuts.

### What broke

| Bug | Promises | What was seen | Now |
|---|---|---|---|
| [C53](bug-c53-dashboards-as-a-node-catches-up.md), which had no page | B14 | Dashboards took over 200 ms for some seconds after a paused node woke, because the cores that it shares with the others were full | **Open**, with a marked test and a known issue |
| [P11](bug-p11-request-outlives-tenant.md) | A1, D4, D6 | Before an upgrade from 0.1.0 was finalized, a write was left for a later tenant of the name | Narrowed. The rest is **open**, and had neither a marked test nor a known issue until now |
| [Y9](bug-y9-deltas-of-one-series.md) | B12, S2, S9 | Before that finalization, a delta that did not count was acknowledged | **Open**. Its marked test and known issue covered only equal deltas, and now cover this too |

The last check's other broken promises lead to [L12](bug-l12-a-node-that-began-alone.md) and [P16](bug-p16-a-lone-tenant-that-reaches-nothing.md), which each had a marked test and a known issue.

### Promise L4

The new story `whole-requests` offers a tenant several times its `max_points_per_second`, in three protocols and over 16 partitions, beside the usual clients and through nine faults. Some requests are larger than a whole burst.
With seed 800005 it held. Of 459 requests, 41 were taken and 336 refused at the limit, and the rest met a fault. Each node had every point of the first, and none of the second.

### Fixes that had not run on real nodes

Each got a story that aims at its case, under load. To see that a story can fail, we also played most on 5b0c127d, which lacks the last fix of each. These stories are not in the repository, and each bug's page describes its own.

| Bug | Story | Seed | Result | At 5b0c127d |
|---|---|---|---|---|
| [D46](bug-d46-a-lagging-listing-hides-a-later-list.md), [D55](bug-d55-a-saved-list-hid-the-later-one.md) | A recovery from an old replica while the listing lags | 800014 | held | not played |
| | The same, while `latest` gets 403 for 30 s | 800015 | held | The later block was deleted |
| | The same, for 200 s | 800016 | held | not played |
| [P63](bug-p63-an-unreadable-pointer-stops-sealing.md) | `latest` gets 500 until it is written again | 800004 | held | Nothing was sealed in 12 minutes |
| [Z27](bug-z27-a-leader-with-an-old-exemplar-limit.md) | A replica that missed a larger limit is elected | 800006, 800011 | held, but for [a mistake of ours](#runs-that-failed-by-our-own-mistakes) in the first | Acknowledged exemplars were lost |
| [Q41](bug-q41-a-delta-after-a-deletion-got-400.md) | Deltas race with deletions | 800008 | held | not played |
| [Z15](bug-z15-far-caller-shut-out.md) | A far node changes silences beside a stream of near changes | 800007, 800012 | held | held too, but one change took 14 s |
| [P50](bug-p50-a-settled-resharding-refuses-a-bad-request.md) | Bad points come as 18 reshardings settle | 800009 | held | Some got 503 |

### By hand, at de519d15

- **`make run`** went through the README's three steps as they are written. `db-2` paged 64 s before `db-1`, which was never paged as dead. With two nodes killed, writes got 503 and answers were marked. The rules had caught up within two minutes of their return, and only hosts that had really died paged as silent. We read the API, and did not look at the UI. The quick start's steps for a single node worked too.
- **The data of 18c2b0d.** Three of its nodes took points in three protocols, deletions, three days of history, exemplars, rules, dashboards, a pager and silences, and sealed into a bucket. It made a full and an incremental backup.
  The new program gave the same answers at every node once it had opened the folders, once it was finalized from cluster version 2 to 8, after a kill of all, and after a wipe. So did new clusters that were restored from the old backups and from the old bucket, where we did not ask for exemplars or metadata.
  The judge found one fault in that record (seed 800010): 18c2b0d itself had acknowledged a delta that did not count, which is Y9.

### The judge of `recover`

We hold that the judge was wrong to ask for a second notification in [the run with seed 1](failures-without-a-cause.md#a-page-with-the-start-of-a-later-spell), and [replaced that demand](changed-fault-tests.md#a-page-with-a-later-start).

### Other runs

| Run | Seed | Result |
|---|---|---|
| `upgrade --seconds 150` from 0.1.0, to de519d15 with the new part of P11's fix | 800013 | **Failed before the finalization.** One write was left for a later tenant, and a node of 0.1.0 had taken it (P11). Six deltas that did not count were acknowledged (Y9) |
| Three runs of `tidemark-lab bench --scale 0.5 --scenario pause` | 800100, 800101 twice | No wrong answer, and no false or missed page. The first did not measure the wake, since it waited for the paused node's profile. [C53](bug-c53-dashboards-as-a-node-catches-up.md) has the others |

### Eight runs part of the way through the fixes

These ran at e86b1468, which has the first fixes of cluster version 8, among them the [milestones](bug-d61-a-stale-leader-sets-the-pointer-back.md) by which a leader finds the latest list.

| Story, or flags of `verify` | Seed | Result |
|---|---|---|
| The three stories of D46 and D55, and that of P63 | 800020 to 800023 | held |
| `recover --seconds 120` | 800024 | held |
| `upgrade --seconds 120`, from 755861b2 | 800025 | held |
| The data of 18c2b0d, as above | 800026 | The same answers. **The judge failed it** for four deltas that 18c2b0d itself had acknowledged (Y9) |
| `verify --faults kill,pause --items --speed 2 --duration 1m` | 800027 | held |

### Runs that failed by our own mistakes

Several new stories failed at first, and were corrected and played again. We traced each failure to the story.

- `whole-requests` knew a refusal at the limit only by the text of remote write, so the judge took those of the two other protocols for failures (G16).
- The stories of the bucket first looked for `latest` by a wrong name. Then they gave the restore no `--cluster-id`, which it needs after a recovery, and read the points whose loss they had accepted, which the judge took for late ones.
- Those of Z27 and Z15 first asked for faults in a form that the nodes refuse. That of Z27 then left its writes out of the record, so usage seemed too high. That of Z15 then ran into two documented limits: ten requests a second about dashboards, and 64 deletions that wait to be purged.

### Left out of the early check

Most of the stories and scenarios, B2 and G15, and the rest of what the last check left out.
