# The promise check at version 7

Date: 2027-01-03. Kind: record. Status: replaced by [the next check](promise-check-at-version-8.md).

Someone who had written none of Tidemark checked [the list of promises](../test/promises/PROMISES.md), as [last time](promise-check-at-version-6.md), with `tidemark-lab verify` and [the second checker](../test/promises/README.md), and with new seeds.
Every node was a process of its own. No run that failed was played again in the hope that it would pass.

| Of the 132 promises, at 91bcbbf5 | | |
|---|---|---|
| Held. Some only in part, as the list says | 78 | B3, B4, B7, B8, G3, G5, G8, G9, G12, G13, G14, G19, G20, S1, S5, S6, S10, S11, Q4, Q5, Q6, Q7, Q8, Q9, Q10, R2, R3, R4, R6, R7, R9, R13, R15, P2, P3, P4, P5, P6, P7, P8, P9, D2, D3, D5, D9, D10, D11, D12, D13, D14, D15, D16, D17, D19, O1, O2, O4, O6, O7, O8, O10, O12, O13, O14, A2, A3, A5, A6, A7, A8, A10, A11, L1, L2, L3, L5, L6, L7 |
| Broke in a run | 24 | B1, B5, B6, B10, B11, B12, B13, B14, G1, G2, G4, G6, G10, G18, S2, S9, R1, R14, P1, D4, D6, O5, O11, A1 |
| Held in the runs, but broken by a [known issue](../docs/known-issues.md), as we read its description | 27 | B9, G7, G11, G16, G17, S3, S4, S7, S8, Q1, Q2, Q3, R5, R8, R10, R11, R12, R16, D1, D7, D8, D18, O3, O9, A4, A9, A12 |
| Not checked | 3 | B2, G15, L4 |

All 64 stories were played at 91bcbbf5, after the last fix of the server, by another reader than the one who made [the early runs](#the-early-runs).
The list names the known issues for each promise. L56, Q51, W24 and W54 are open too, but we found no row whose words they break.

Since last time, G3, D9 and R13 have lost their last known issue, and G16 no longer broke in a run. Q2 and O9 have gained one: [P68](bugs/p68-a-list-waits-for-holders-without-a-replica.md), and [W90](bugs/w90-rules-wait-for-a-revived-catalog.md), which a fix caused.

## What broke

| Bug | Promises | What was seen | Now |
|---|---|---|---|
| [L12](bugs/l12-a-node-that-began-alone.md) | B5, B6, B10, G1, G2, G4, G6, G18, R1, P1, O5, O11 | A first node without a `--join` lost its disk and its peers file, served the empty disk as complete, and did not rejoin by itself | **Open** |
| [P16](bugs/p16-a-lone-tenant-that-reaches-nothing.md) | B1, B11, and with them B13, G10 and R14 | A false page when no sender of the only tenant reached any node | **Open** |
| [P11](bugs/p11-request-outlives-tenant.md), [Y9](bugs/y9-deltas-of-one-series.md) | A1, D4, D6, and B12, S2, S9 | In the story of an upgrade from 0.1.0, writes that overlapped their tenant's deletion were left for the next tenant of the name, and 11 deltas that did not count were acknowledged | Fixed once it is finalized, but for a part of Y9 |
| None | B14 | Dashboards took over 200 ms [on the stand-in](#the-promises-about-speed) as a paused node woke | A [known limit](../docs/benchmarks.md), and not traced then. It is now [C53](bugs/c53-dashboards-as-a-node-catches-up.md) |

That upgrade's finalization was asked for 191.0 s into the run. The story then kills a node at once, so it was first seen to have ended at 197.8 s. The last request at fault was sent at 191.5 s.
In the same story at ac976856, those times were 147.8, 155.9 and 149.3 s, and 5 deltas were acknowledged. Every upgrade from 5b0c127d, at cluster version 6, held throughout.

## The promises about speed

`tidemark-lab bench --nodes 3 --warmup 30s --duration 45s --recovery 10s --scenario burst,pause --seed 710200` ran once at 91bcbbf5, on eight cores that the last stories could use too.
**It gave no verdict,** since our own time limit stopped it as its last checks ended. So we have only its lines of progress.

By those, the p99 of queries was 27 ms when steady, 55 in the burst, 79 with a node paused, and 484 in the ten seconds after it woke, when that of writes was 3.9 s. At the end of no phase had an answer been wrong, and all 105 pages came.
We count B14 as broken. The burst doubled the p99, but without the report we cannot set that against the noise, so we count B2 and G15 as not checked.

## How it was run

The runs at 91bcbbf5 shared 22 cores, up to 41 at a time, with their disks in memory, so they say nothing about power cuts. A run was started only while over 30% of the cores' time was idle.
The load of a story grows as it goes, so the idle time still fell to 15% at the least, taken over 5 s. The runs before it had four cores, with 0% at the least. We traced no failure to that.

## The 79 runs of the second checker at 91bcbbf5

| Story | Seed | Result |
|---|---|---|
| `late-long-outage` | 710026 | held |
| `grow` | 710027 | held |
| `storm` | 710028 | held |
| `upgrade`, from 5b0c127d | 710029 | held |
| `upgrade`, from 0.1.0 | 710030 | **Failed before the finalization had ended:** P11 and Y9, bugs of 0.1.0 |
| `late-always` | 710031 | held |
| `late-full` | 710032 | held |
| `purge` | 710033 | held |
| `shared-bucket` | 710034 | held |
| `recover` | 710035 | held |
| `from-bucket` | 710036 | held |
| `five` | 710037 | held |
| `roles` | 710038 | held |
| `reroles` | 710039 | held |
| `recover-five` | 710040 | held |
| `late-small-sender` | 710046 | held |
| `late-split` | 710047 | held |
| `pairs` | 710048 | held |
| `reject-room` | 710049 | held |
| `wipe-two` | 710050 | held |
| `grow-wipe` | 710051 | held |
| `edits` | 710052 | held |
| `downsampled-apart` | 710053 | held |
| `rebirth` | 710054 | held |
| `crowded` | 710055 | held |
| `late-unreached` | 710056 | **A false page** after 35 s: P16 |
| `recover-marks` | 710057 | held |
| `old-copy` | 710063 | held |
| `deltas` | 710064 | held |
| `edits-in-a-hold` | 710065 | held |
| `recover-stale` | 710066 | held |
| `recover-reset` | 710067 | held |
| `recover-choice` | 710068 | held |
| `stale-layout` | 710069 | held |
| `failing-rule` | 710070 | held |
| `downsampled` | 710071 | held |
| `expiry` | 710072 | held |
| `removed-return` | 710073 | held |
| `greedy` | 710074 | held |
| `bad-entry` | 710075 | held |
| `commands` | 710076 | held |
| `quotas` | 710077 | held |
| `external-labels` | 710078 | held |
| `stale-request` | 710079 | held |
| `revoked-restart` | 710080 | held |
| `alone-joined` | 710081 | held |
| `alone` | 710082 | held |
| `full-reshard` | 710083 | held |
| `recover-behind` | 710084 | held |
| `overlap` | 710085 | held |
| `stale-pager` | 710086 | held |
| `zone-wiped` | 710087 | held |
| `grow-pause` | 710088 | held |
| `half-deleted` | 710089 | held |
| `pager-trouble` | 710090 | held |
| `guards` | 710091 | held |
| `transfer` | 710092 | held |
| `backup-cut` | 710093 | held |
| `revoked-replay` | 710094 | held |
| `stale-settings` | 710095 | held |
| `revoked-paused` | 710096 | held |
| `remove-race` | 710097 | held |
| `revoked-lag` | 710098 | held |
| `overlap-slow` | 710099 | held |
| `restore-defaults` | 710100 | held |
| `alone --new-machines` | 710101 | **Complete answers from an empty disk:** L12 |
| `storm --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate` | 710110 | held |
| `recover --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate` | 710111 | held |
| `upgrade --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate`, from 5b0c127d | 710112 | held |
| `wipe-two --new-machines` | 710113 | held |
| `grow-wipe --new-machines` | 710114 | held |
| `old-copy --new-machines` | 710115 | held |
| `recover-marks --new-machines` | 710116 | held |
| `recover-reset --new-machines` | 710117 | held |
| `alone-joined --new-machines` | 710118 | held |
| `zone-wiped --new-machines` | 710119 | held |
| `recover-marks --new-machines`, with a bucket and remote reads of our own | 710124 | held |
| `recover --seconds 120` | 710125 | held |
| `five --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate` | 710127 | held |

## The 25 runs of `tidemark-lab verify` at 91bcbbf5

Between them they drew every kind of fault that `verify list` names.

| Flags | Seed | Result |
|---|---|---|
| `--items --delete --varied --speed 2 --duration 3m` | 710041 | held |
| `--bucket --block-duration 5s --items --delete --faults bucket-down,bucket-slow,bucket-damaged,bit-rot,kill,wipe,backup,old-disk --speed 2 --duration 3m` | 710042 | held |
| `--pairs --panels --faults kill,pause,isolate,reshard,cut-link,restart-all --speed 2 --duration 3m` | 710043 | held |
| `--faults wipe,amnesia,old-disk,relapse,hidden-relapse,late-mount,kill-all,full-disk --speed 2 --duration 3m --block-duration 5s --delete` | 710044 | held |
| `--items --delete --faults late-calls,old-catalog,kill,pause,isolate,reshard --speed 2 --duration 3m` | 710045 | held |
| `--nodes 4 --faults join,drain,outstay,kill,wipe,cut-link --speed 2 --duration 3m` | 710058 | held |
| `--items --faults wrong-date,wrong-date-and-kill,clock-ahead,clock-behind --speed 2 --duration 3m` | 710059 | held |
| `--faults isolate,deaf,mute,cut-link,shatter,refuse,lossy,stutter --speed 2 --duration 3m` | 710060 | held |
| `--faults slow-disk,slow-reads,stalled-disk,full-disk,stalled-disks,full-disks,stall-partition,failover --speed 2 --duration 3m` | 710061 | held |
| `--faults kill,kill-majority,kill-all,restart,restart-all,starve,edit-rules,receiver-down --varied --speed 2 --duration 3m` | 710062 | held |
| `--scenario lagging-partition --speed 2` | 710102 | held |
| `--scenario rolling-restart --speed 1` | 710103 | held |
| `--scenario upgrade --speed 3 --block-duration 5s --bucket --delete --items`, from 0.1.0 | 710104 | held |
| `--scenario burst --speed 2` | 710105 | held |
| `--scenario overload --speed 3` | 710106 | held |
| `--scenario zone-down --speed 3` | 710107 | held |
| `--scenario catalog-down --speed 3` | 710108 | held |
| `--scenario recording-chain --speed 3` | 710109 | held |
| `--scenario backup --speed 3` | 710120 | held |
| `--scenario pinned-down-again --speed 3` | 710121 | held |
| `--scenario single-node --speed 3` | 710122 | held |
| `--scenario tenant-refused --speed 3` | 710123 | held |
| `--scenario upgrade --speed 3 --block-duration 5s --bucket --delete --items`, from 5b0c127d | 710126 | held |
| `--faults amnesia --speed 2 --duration 1m` | 710128 | held |
| `--faults slow-reads,backup --items --speed 2 --duration 90s` | 710129 | held |

## The 25 runs just before the last fixes

These looked for regressions while the last fixes were still being made.

| Commit | Story, or flags of `verify` | Seed | Result |
|---|---|---|---|
| ac976856 | `upgrade --seconds 150`, from 5b0c127d | 710001 | held |
| ac976856 | `upgrade --seconds 150`, from 0.1.0 | 710002 | **Failed before the finalization had ended:** P11 and Y9, bugs of 0.1.0 |
| ac976856 | `pairs` | 710003 | held |
| ac976856 | `recover --seconds 150` | 710004 | held |
| ac976856 | `failing-rule` | 710005 | held |
| ac976856 | `edits-in-a-hold` | 710006 | held |
| ac976856 | `alone --new-machines` | 710007 | **Complete answers from an empty disk:** L12 |
| ac976856 | `alone` | 710008 | held |
| ac976856 | `overlap` | 710009 | held |
| ac976856 | `deltas` | 710010 | held |
| ac976856 | `recover-marks --new-machines`, with a bucket and remote reads of our own | 710011 | held |
| ac976856 | `verify --pairs --items --delete --faults kill,pause,isolate,reshard,edit-rules,late-calls --speed 2 --duration 2m` | 710012 | held |
| ac976856 | `recover-behind` | 710013 | held |
| ac976856 | `edits` | 710014 | held |
| ac976856 | `grow-pause` | 710015 | held |
| ac976856 | `recover-reset` | 710016 | held |
| ac976856 | `five --seconds 100` | 710017 | held |
| 6989d875 | `stale-request` | 710018 | held |
| 6989d875 | `half-deleted` | 710019 | held |
| 6989d875 | `recover-choice` | 710020 | held |
| 6989d875 | `verify --delete --faults slow-disk,lossy,late-calls,kill --speed 2 --duration 2m` | 710021 | held |
| 6989d875 | `external-labels` | 710022 | held |
| 6989d875 | `upgrade --seconds 60`, from 5b0c127d | 710023 | held |
| 6989d875 | `storm --seconds 90` | 710024 | held |
| 6989d875 | `recover-stale` | 710025 | held |

## Not checked

- Harborlight's own size, power cuts, real S3, real senders, and hours of load.
- B2 and G15, whose run gave no report. And L4, which earlier checks counted as held: `quotas` sends at that limit, but no check asks whether a refused request was stored in part.
- The cases of most fixes that came with version 7. No story has an unreadable `latest`, a copy of the bucket, a lost block, gaps in recorded series, a load balancer that loses one node, a pair's rate at a change of half, or a step of all clocks. Those fixes have only their own tests and attacks, and these runs show only that they broke nothing common.
- The scenarios of page delay, the other scenarios of `verify` that the table lacks, and most of the exceptions X1 to X30. The list says which. So R14 was judged only by `late-unreached`, and by one early run with a load balancer.
- Whether a list of rules is marked without need, or late, while a majority is away or being rebuilt. The judge excuses any mark then.
- `recover --seconds 120` with seed 1, in which another reader saw [a page with a later start](failures-without-a-cause.md) than the judge allows (G11, P2, P5). That was traced, and is not counted as a bug. No run of ours met it.

## The early runs

These ran on the server of 5b0c127d, before any fix of cluster version 7, to find bugs while there was time to fix them. They began with what the last check had left out, and with the stories about recovery and buckets.
The runs shared four cores, and had their disks in memory. A run was started only while over 40% of the cores' time was idle. Builds and tests shared those cores, so the idle time still fell below 10% for about 7 minutes of 46. We traced no failure to that.

### What broke

| Bug | Promises | What was seen |
|---|---|---|
| [L12](bugs/l12-a-node-that-began-alone.md) | B5, B6, B10, G1, G2, G4, G6, G18, R1, P1, O5, O11 | As last time, a first node without a `--join` lost its disk and its peers file, and served the empty disk as complete |
| [P16](bugs/p16-a-lone-tenant-that-reaches-nothing.md) | B1, B11 | As last time, a false page when no sender of the only tenant reached any node |
| [P67](bugs/p67-a-list-from-newcomers-was-marked-late.md), new, and fixed since | Q2 | Every list of rules that only new replicas answered took 4 s to be marked. No checker judges that, and we saw it in [a case that we played again](#cases-that-were-played-again) |
| [P66](bugs/p66-requests-that-were-called-off-counted-as-failures.md), new, and fixed since | None | A healthy S3 bucket had one read in eight counted as a failure |

No run met [P50](bugs/p50-a-settled-resharding-refuses-a-bad-request.md), or any other known issue of that commit. The stories do not aim at most of them.

### What had not been checked

- **`recover-five` with wipes on new machines** held, with no other kind of fault to draw.
- **`crowded`** draws no faults at all, so no seed could have given it a wipe. We wrote a variant in which the stranger goes on opening connections through three wipes on new machines. It held.
- **The marks of a recovery after a restore from the bucket, and in remote reads.** We gave a variant of `recover-marks` a bucket, and restored from that. Queries were marked, and sampled and streamed remote reads got a 503 that names `loss_accepted_until`. So it was at the survivor, after two nodes had joined, and in the restored cluster through a wipe and a kill of all. Once the loss was accepted, all were answered.
  The run failed on one claim, that the nodes are ready three minutes after the recovery. Our variant had itself stopped them for good before it asked.

Neither variant is in the repository.

### Cases that were played again

| Bug | Case | Result |
|---|---|---|
| [P34](bugs/p34-an-election-marks-a-list-of-rules.md) | `storm` with seed 530302 | held |
| [P61](bugs/p61-newcomers-confirm-a-list.md) | The only voter is killed as two newcomers catch up. Three runs, after two in which our script never got the newcomers to join | Every list was marked, but late: P67. Without the fix, none was marked |
| [D56](bugs/d56-a-healthy-bucket-counted-failures.md) | Three nodes seal into a healthy bucket, which is later taken away. One run with a folder, and one with S3 | The judge found nothing in either record. With S3 the metric was wrong: P66 |
| [D57](bugs/d57-a-snapshot-hid-a-deletion-from-origins.md) | A leader misses a deletion, catches up from a snapshot and leads again | Every answer was right. Without the fix, two deltas that counted got 400 |

### The 64 runs of the second checker

| Story | Seed | Result |
|---|---|---|
| `recover-five --new-machines --seconds 120 --faults wipe` | 700001 | held |
| `purge` | 700002 | held |
| `shared-bucket` | 700003 | held |
| `recover-stale` | 700004 | held |
| `recover-choice` | 700005 | held |
| `recover-behind` | 700006 | held |
| `recover-reset` | 700007 | held |
| `downsampled` | 700008 | held |
| `downsampled-apart` | 700009 | held |
| `crowded --new-machines`, with wipes of our own | 700010 | held |
| `recover-marks --new-machines`, with a bucket and remote reads of our own | 700011 | **Failed, by a mistake of ours:** [see below](#what-had-not-been-checked). All else held |
| `roles --seconds 150` | 700012 | held |
| `restore-defaults` | 700013 | held |
| `backup-cut` | 700014 | held |
| `old-copy` | 700015 | held |
| `wipe-two` | 700017 | held |
| `zone-wiped` | 700018 | held |
| `removed-return` | 700019 | held |
| `from-bucket --new-machines --seconds 120 --faults wipe,old-disk,kill-all,reshard` | 700020 | held |
| `deltas` | 700021 | held |
| `late-long-outage` | 700022 | held |
| `storm` | 700024 | held |
| `bad-entry` | 700025 | held |
| `grow-wipe` | 700026 | held |
| `grow-pause` | 700027 | held |
| `recover-marks --new-machines` | 700028 | held |
| `recover-five` | 700029 | held |
| `alone --new-machines` | 700030 | **Complete answers from an empty disk:** L12 |
| `late-unreached` | 700032 | **A false page** after 37 s: P16 |
| `expiry` | 700033 | held |
| `transfer` | 700034 | held |
| `half-deleted` | 700035 | held |
| `remove-race` | 700036 | held |
| `failing-rule` | 700037 | held |
| `edits-in-a-hold` | 700038 | held |
| `late-split` | 700039 | held |
| `pager-trouble` | 700040 | held |
| `stale-layout` | 700041 | held |
| `rebirth` | 700042 | held |
| `overlap` | 700043 | held |
| `overlap-slow` | 700044 | held |
| `revoked-paused` | 700045 | held |
| `stale-request` | 700046 | held |
| `guards` | 700047 | held |
| `commands` | 700048 | held |
| `pairs` | 700049 | held |
| `reroles` | 700050 | held |
| `quotas` | 700051 | held |
| `five --seconds 150` | 700052 | held |
| `grow --seconds 150` | 700053 | held |
| `late-full` | 700054 | held |
| `late-small-sender` | 700055 | held |
| `late-always` | 700056 | held |
| `edits` | 700057 | held |
| `recover --new-machines --seconds 120 --faults wipe,old-disk,kill-all,reshard` | 700058 | held |
| `alone-joined --new-machines` | 700060 | held |
| `revoked-lag` | 700061 | held |
| `revoked-restart` | 700062 | held |
| `revoked-replay` | 700063 | held |
| `stale-settings` | 700064 | held |
| `stale-pager` | 700065 | held |
| `full-reshard` | 700066 | held |
| `external-labels` | 700067 | held |
| `reject-room --seconds 100` | 700068 | held |

### The 5 runs of `tidemark-lab verify`

| Flags | Seed | Result |
|---|---|---|
| `--bucket --block-duration 5s --items --delete --faults bucket-down,bucket-slow,bucket-damaged,bit-rot,kill,wipe,backup,old-disk --speed 2 --duration 3m` | 700016 | held |
| `--faults wipe,amnesia,old-disk,relapse,hidden-relapse,late-mount,kill-all,full-disk --speed 2 --duration 3m --block-duration 5s --delete` | 700023 | held |
| `--items --delete --varied --speed 2 --duration 3m` | 700031 | held |
| `--scenario backup --speed 3` | 700059 | held |
| `--scenario balancer-down-no-url` | 700069 | held |

### Two runs part of the way through the fixes

These ran at 188ab5b6, which has the first fixes of cluster version 7.

| Story | Seed | Result |
|---|---|---|
| `upgrade`, from 5b0c127d | 700087 | held |
| `five --seconds 120` | 700089 | held |

### Left out of the early runs

The story `greedy`, an upgrade to 5b0c127d, most scenarios of `verify`, and the promises about speed. So was the rest of what [the last check left out](promise-check-at-version-6.md#not-checked).
