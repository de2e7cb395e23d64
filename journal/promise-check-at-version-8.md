# The promise check at version 8

Date: 2027-01-03. Kind: record. Status: replaced by [the next check](promise-check-at-version-9.md).

There was an early check, before the fixes of cluster version 8, and [a final one](#the-final-check) after them.

## The early check

Someone who had written none of Tidemark checked what [the last check](promise-check-at-version-7.md#not-checked) had left out, early enough for fixes. Unless a row says otherwise, the server was that of 755861b2, before any fix of cluster version 8.
Every node was a process of its own. The runs shared four cores, which were at times full, and had their disks in memory, so they say nothing about power cuts.

### What broke

| Bug | Promises | What was seen | Now |
|---|---|---|---|
| [C53](bugs/c53-dashboards-as-a-node-catches-up.md), which had no page | B14 | Dashboards took over 200 ms for some seconds after a paused node woke, because the cores that it shares with the others were full | **Open**, with a marked test and a known issue |
| [P11](bugs/p11-request-outlives-tenant.md) | A1, D4, D6 | Before an upgrade from 0.1.0 was finalized, a write was left for a later tenant of the name | Narrowed. The rest is **open**, and had neither a marked test nor a known issue until now |
| [Y9](bugs/y9-deltas-of-one-series.md) | B12, S2, S9 | Before that finalization, a delta that did not count was acknowledged | **Open**. Its marked test and known issue covered only equal deltas, and now cover this too |

The last check's other broken promises lead to [L12](bugs/l12-a-node-that-began-alone.md) and [P16](bugs/p16-a-lone-tenant-that-reaches-nothing.md), which each had a marked test and a known issue.

### Promise L4

The new story `whole-requests` offers a tenant several times its `max_points_per_second`, in three protocols and over 16 partitions, beside the usual clients and through nine faults. Some requests are larger than a whole burst.
With seed 800005 it held. Of 459 requests, 41 were taken and 336 refused at the limit, and the rest met a fault. Each node had every point of the first, and none of the second.

### Fixes that had not run on real nodes

Each got a story that aims at its case, under load. To see that a story can fail, we also played most on 5b0c127d, which lacks the last fix of each. These stories are not in the repository, and each bug's page describes its own.

| Bug | Story | Seed | Result | At 5b0c127d |
|---|---|---|---|---|
| [D46](bugs/d46-a-lagging-listing-hides-a-later-list.md), [D55](bugs/d55-a-saved-list-hid-the-later-one.md) | A recovery from an old replica while the listing lags | 800014 | held | not played |
| | The same, while `latest` gets 403 for 30 s | 800015 | held | The later block was deleted |
| | The same, for 200 s | 800016 | held | not played |
| [P63](bugs/p63-an-unreadable-pointer-stops-sealing.md) | `latest` gets 500 until it is written again | 800004 | held | Nothing was sealed in 12 minutes |
| [Z27](bugs/z27-a-leader-with-an-old-exemplar-limit.md) | A replica that missed a larger limit is elected | 800006, 800011 | held, but for [a mistake of ours](#runs-that-failed-by-our-own-mistakes) in the first | Acknowledged exemplars were lost |
| [Q41](bugs/q41-a-delta-after-a-deletion-got-400.md) | Deltas race with deletions | 800008 | held | not played |
| [Z15](bugs/z15-far-caller-shut-out.md) | A far node changes silences beside a stream of near changes | 800007, 800012 | held | held too, but one change took 14 s |
| [P50](bugs/p50-a-settled-resharding-refuses-a-bad-request.md) | Bad points come as 18 reshardings settle | 800009 | held | Some got 503 |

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
| Three runs of `tidemark-lab bench --scale 0.5 --scenario pause` | 800100, 800101 twice | No wrong answer, and no false or missed page. The first did not measure the wake, since it waited for the paused node's profile. [C53](bugs/c53-dashboards-as-a-node-catches-up.md) has the others |

### Eight runs part of the way through the fixes

These ran at e86b1468, which has the first fixes of cluster version 8, among them the [milestones](bugs/d61-a-stale-leader-sets-the-pointer-back.md) by which a leader finds the latest list.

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

## The final check

People who had written none of Tidemark checked [the list of promises](../test/promises/PROMISES.md) at 1a63d88c, with `tidemark-lab verify` and [the second checker](../test/promises/README.md), and with new seeds.
Every node was a process of its own. Of 109 runs, 104 held and 5 failed, and none was played again. There were also one run of the benchmark, and four [to trace a failure](#four-runs-to-trace-n23).

The program has changed three times since, by the small fixes of [D78](bugs/d78-going-back-to-blocks-that-a-stale-leader-deletes.md), [D79](bugs/d79-a-missing-milestone-is-taken-to-be-there.md) and [W122](bugs/w122-a-faster-interval-shortens-an-earlier-gap.md). No run of this check had those. What is left of W122, and [W121](bugs/w121-a-slow-successor-that-takes-nothing-over.md), were found after it, and are a false and a lost page of an alert that reads a recorded series.

| Of the 132 promises, at 1a63d88c | | |
|---|---|---|
| Held. Some only in part, as the list says | 79 | B2, B3, B4, B7, B8, G5, G8, G9, G12, G13, G14, G15, G19, G20, S1, S5, S6, S10, S11, Q2, Q4, Q5, Q6, Q7, Q8, Q9, Q10, R2, R3, R4, R6, R7, R9, R13, P2, P3, P4, P5, P6, P7, P8, P9, D2, D3, D5, D10, D11, D12, D13, D14, D15, D16, D17, D19, O1, O2, O4, O6, O7, O8, O9, O10, O12, O14, A2, A3, A5, A6, A7, A8, A10, A11, L1, L2, L3, L4, L5, L6, L7 |
| Broke in a run | 27 | B1, B5, B6, B9, B10, B11, B12, B13, B14, G1, G2, G4, G6, G7, G10, G18, S2, S9, Q1, R1, R14, P1, D4, D6, O5, O11, A1 |
| Held in the runs, but broken by a [known issue](../docs/known-issues.md), as we read its description | 26 | G3, G11, G16, G17, S3, S4, S7, S8, Q3, R5, R8, R10, R11, R12, R15, R16, D1, D7, D8, D9, D18, O3, O13, A4, A9, A12 |
| Not checked | 0 | None |

The list names the known issues for each promise. D70, F39, L56, Q51, W24 and W54 are open too, but we found no row whose words they break.

Since [version 7](promise-check-at-version-7.md), Q2 and O9 have lost their last known issue, and B2, G15 and L4 have been checked. B9, G7 and Q1 now broke in a run. G3 and D9 have gained a known issue, [D65](bugs/d65-a-rescue-of-old-blocks-keeps-the-later-value.md).
We also count R15 as broken by [K19](bugs/k19-wrong-date-that-nobody-contradicts.md), and O13 by [L97](bugs/l97-an-earlier-builds-copy-had-no-mark.md). Those bugs are not new, but the last check did not read them so.

### What broke in the final check

| Bug | Promises | What was seen | Now |
|---|---|---|---|
| [L12](bugs/l12-a-node-that-began-alone.md) | B5, B6, B10, G1, G2, G4, G6, G18, R1, P1, O5, O11 | A first node without a `--join` lost its disk and its peers file, served the empty disk as complete, and did not rejoin by itself | **Open** |
| [P16](bugs/p16-a-lone-tenant-that-reaches-nothing.md) | B1, B11, and with them B13, G10 and R14 | A false page when no sender of the only tenant reached any node | **Open** |
| [P11](bugs/p11-request-outlives-tenant.md), [L6](bugs/l6-later-tenant.md) | A1, D4, D6 | In the upgrade from 0.1.0, seven writes were left for a later tenant of the name, or acknowledged with a deleted tenant's token. A node of 0.1.0 had taken each | **Open** while such a node runs |
| [Y9](bugs/y9-deltas-of-one-series.md) | B12, S2, S9 | Deltas that did not count were acknowledged: seven before that upgrade was finalized, and five by 18c2b0d itself | **Open** until the finalization, and in part after it |
| [N23](bugs/n23-a-mended-cut-is-not-waited-for.md), newly found | B9, G7, Q1 | One node was killed as another's cut ended, and two reads at the third had no complete answer for about a second. Neither was silently short. 755861b2 does the same | **Open** |
| [C53](bugs/c53-dashboards-as-a-node-catches-up.md) | B14 | Dashboards took over 200 ms [on the stand-in](#the-promises-about-speed), most of all as a paused node woke | **Open** |

### The promises about speed

`tidemark-lab bench --nodes 3 --warmup 30s --duration 45s --recovery 10s --scenario burst,pause` ran once, with the whole stand-in.
The nodes and the load shared eight cores, at a raised priority, and the rest of the machine was in use. Times are in milliseconds, and leave out the tenant that bursts.

| Phase | Queries, median | p99 | Over 200 ms | Writes, median | p99 | Busy cores of the machine's 32 |
|---|---|---|---|---|---|---|
| Steady | 8.8 | 107 | 9 of 2,266 | 62 | 125 | 24 |
| A tenant mints 3 million series in a minute, and its limits let 948,000 in | 7.8 | 93 | 5 of 3,008 | 60 | 119 | 20 |
| The ten seconds after that | 8.5 | 88 | 1 of 501 | 61 | 132 | 18 |
| One node of the three is paused | 6.8 | 91 | 0 of 3,080 | 98 | 245 | 15 |
| The ten seconds after it wakes | 25 | 352 | 22 of 526 | 153 | 2,597 | 16 |

None of 11,469 answers was wrong, and none of 87 pages false or missed. As the pause began, 496 tries to write failed. The report counts no write as failed in the end.

We count B2 and G15 as held, since neither the burst nor the pause slowed the queries, and the burst slowed no neighbour's writes. That is weak evidence. The machine was busiest in the steady phase, whose p99 was four times that of the last check, so a small slowing would not have shown.
We count B14 as broken. We did not trace the slow queries of the other phases. [The cost of the fixes](cost-of-the-fixes.md) has a proper comparison under steady load.

### How the final check was run

The runs shared one machine, up to 50 at a time, with their disks in memory, so they say nothing about power cuts. At first a run was started only while 34% of the cores' time was idle.
To end in time, we twice put the waiting runs in another order and started their queue again, and lowered that share to 17%. No run was cut short, and no seed, limit or judge was changed.
The idle time fell to 3% at the least, and the machine's host took up to 22% of the cores' time for itself. We traced no failure to that.

Both checkers had changed since version 7, before this check: the judge of [a page with a later start](changed-fault-tests.md#a-page-with-a-later-start), and that of [a wait in a run of restarts](bugs/c57-late-pages-in-a-long-upgrade.md).

### The 86 runs of the second checker

They are all 65 stories, some also on new machines, and nine of the early check that are not in the repository.

| Story | Seed | Result |
|---|---|---|
| `late-long-outage` | 810000 | held |
| `grow` | 810001 | held |
| `storm` | 810002 | held |
| `upgrade`, from 755861b2 | 810003 | held |
| `upgrade`, from 0.1.0 | 810004 | **Failed before the finalization:** P11, L6 and Y9 |
| `late-always` | 810005 | held |
| `late-full` | 810006 | held |
| `purge` | 810007 | held |
| `shared-bucket` | 810008 | held |
| `recover` | 810009 | held |
| `from-bucket` | 810010 | held |
| That of D46 and D55, with 403 for 200 s | 810011 | held |
| That of D46 and D55, with 403 for 30 s | 810012 | held |
| That of D46 and D55 | 810013 | held |
| That of P63 | 810014 | held |
| The data of 18c2b0d | 810015 | The same answers. **The judge failed it** for five deltas that 18c2b0d itself had acknowledged: Y9 |
| That of P50 | 810016 | held |
| That of Q41 | 810017 | held |
| That of Z27 | 810018 | held |
| `whole-requests` | 810019 | held |
| That of Z15 | 810020 | held |
| `five` | 810021 | held |
| `roles` | 810022 | held |
| `reroles` | 810023 | held |
| `recover-five` | 810024 | held |
| `late-small-sender` | 810030 | held |
| `late-split` | 810031 | held |
| `pairs` | 810032 | held |
| `reject-room` | 810033 | held |
| `wipe-two` | 810034 | held |
| `grow-wipe` | 810035 | held |
| `edits` | 810036 | held |
| `downsampled-apart` | 810037 | held |
| `rebirth` | 810038 | held |
| `crowded` | 810039 | held |
| `late-unreached` | 810040 | **A false page** after 37 s: P16 |
| `recover-marks` | 810041 | held |
| `old-copy` | 810047 | held |
| `deltas` | 810048 | held |
| `edits-in-a-hold` | 810049 | held |
| `recover-stale` | 810050 | held |
| `recover-reset` | 810051 | held |
| `recover-choice` | 810052 | held |
| `stale-layout` | 810053 | held |
| `failing-rule` | 810054 | held |
| `downsampled` | 810055 | held |
| `expiry` | 810056 | held |
| `removed-return` | 810057 | held |
| `greedy` | 810058 | held |
| `bad-entry` | 810059 | held |
| `commands` | 810060 | held |
| `quotas` | 810061 | held |
| `external-labels` | 810062 | held |
| `stale-request` | 810063 | held |
| `revoked-restart` | 810064 | held |
| `alone-joined` | 810065 | held |
| `alone` | 810066 | held |
| `full-reshard` | 810067 | held |
| `recover-behind` | 810068 | held |
| `overlap` | 810069 | held |
| `stale-pager` | 810070 | held |
| `zone-wiped` | 810071 | held |
| `grow-pause` | 810072 | held |
| `half-deleted` | 810073 | held |
| `pager-trouble` | 810074 | held |
| `guards` | 810075 | held |
| `transfer` | 810076 | held |
| `backup-cut` | 810077 | held |
| `revoked-replay` | 810078 | held |
| `stale-settings` | 810079 | held |
| `revoked-paused` | 810080 | held |
| `remove-race` | 810081 | held |
| `revoked-lag` | 810082 | held |
| `overlap-slow` | 810083 | held |
| `restore-defaults` | 810084 | held |
| `alone --new-machines` | 810085 | **Complete answers from an empty disk:** L12 |
| `storm --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate` | 810094 | held |
| `recover --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate` | 810095 | held |
| `upgrade --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate`, from 755861b2 | 810096 | **Two reads without a complete answer,** though there was a majority: N23 |
| `wipe-two --new-machines` | 810097 | held |
| `grow-wipe --new-machines` | 810098 | held |
| `old-copy --new-machines` | 810099 | held |
| `recover-marks --new-machines` | 810100 | held |
| `recover-reset --new-machines` | 810101 | held |
| `alone-joined --new-machines` | 810102 | held |
| `zone-wiped --new-machines` | 810103 | held |

### The 23 runs of `tidemark-lab verify`

Between them they drew every kind of fault that `verify list` names but `hidden-relapse`.

| Flags | Seed | Result |
|---|---|---|
| `--items --delete --varied --speed 2 --duration 3m` | 810025 | held |
| `--bucket --block-duration 5s --items --delete --faults bucket-down,bucket-slow,bucket-damaged,bit-rot,kill,wipe,backup,old-disk --speed 2 --duration 3m` | 810026 | held |
| `--pairs --panels --faults kill,pause,isolate,reshard,cut-link,restart-all --speed 2 --duration 3m` | 810027 | held |
| `--faults wipe,amnesia,old-disk,relapse,hidden-relapse,late-mount,kill-all,full-disk --speed 2 --duration 3m --block-duration 5s --delete` | 810028 | held |
| `--items --delete --faults late-calls,old-catalog,kill,pause,isolate,reshard --speed 2 --duration 3m` | 810029 | held |
| `--nodes 4 --faults join,drain,outstay,kill,wipe,cut-link --speed 2 --duration 3m` | 810042 | held |
| `--items --faults wrong-date,wrong-date-and-kill,clock-ahead,clock-behind --speed 2 --duration 3m` | 810043 | held |
| `--faults isolate,deaf,mute,cut-link,shatter,refuse,lossy,stutter --speed 2 --duration 3m` | 810044 | held |
| `--faults slow-disk,slow-reads,stalled-disk,full-disk,stalled-disks,full-disks,stall-partition,failover --speed 2 --duration 3m` | 810045 | held |
| `--faults kill,kill-majority,kill-all,restart,restart-all,starve,edit-rules,receiver-down --varied --speed 2 --duration 3m` | 810046 | held |
| `--scenario lagging-partition --speed 2` | 810086 | held |
| `--scenario rolling-restart --speed 1` | 810087 | held |
| `--scenario upgrade --speed 3 --block-duration 5s --bucket --delete --items`, from 0.1.0 | 810088 | held |
| `--scenario burst --speed 2` | 810089 | held |
| `--scenario overload --speed 3` | 810090 | held |
| `--scenario zone-down --speed 3` | 810091 | held |
| `--scenario catalog-down --speed 3` | 810092 | held |
| `--scenario recording-chain --speed 3` | 810093 | held |
| `--scenario backup --speed 3` | 810104 | held |
| `--scenario pinned-down-again --speed 3` | 810105 | held |
| `--scenario single-node --speed 3` | 810106 | held |
| `--scenario tenant-refused --speed 3` | 810107 | held |
| `--scenario upgrade --speed 3 --block-duration 5s --bucket --delete --items`, from 755861b2 | 810108 | held |

### Four runs to trace N23

A new story kills a node just as another's cut ends, five times in each run. All four runs failed as 810096 did, and in no other way. [N23](bugs/n23-a-mended-cut-is-not-waited-for.md) compares them.

| Server | Seed | Reads without a complete answer |
|---|---|---|
| 755861b2 | 810200 | 1 |
| 1a63d88c | 810201 | 7 |
| 755861b2 | 810202 | 1 |
| 1a63d88c | 810203 | 3 |

The story's own count of further reads was wrong in the first pair, where it took all for marked. We corrected that for the second. The judge does not use that count.

### Left out of the final check

- Harborlight's own size, power cuts, real S3, real senders, and hours of load.
- The fix of D78, and the fault `hidden-relapse`, which one run named but did not draw.
- The cases of most fixes that came with version 8. Only the stories of the early check aim at any, so for the others these runs show only that they broke nothing common.
- The scenarios of page delay, the other scenarios of `verify` that the table lacks, and most of the exceptions X1 to X30. The list says which. So R14 was judged only by `late-unreached`.
- `make run` and the README's steps, which were last followed by hand [at de519d15](#by-hand-at-de519d15).
