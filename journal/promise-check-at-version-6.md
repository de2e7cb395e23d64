# The promise check at version 6

Date: 2027-01-02. Kind: record. Status: replaced by [the next check](promise-check-at-version-7.md).

Someone who had written none of Tidemark checked [the list of promises](../test/promises/PROMISES.md), as [last time](promise-check-at-version-5.md), with `tidemark-lab verify` and [the second checker](../test/promises/README.md), and with new seeds.
Every node was a process of its own. All 64 stories were played on one commit, adaa99ff. Four fixes followed: first that of P60, and then those of P61, of D46 and D55, and of D26.
Only [some broad stories](#after-the-last-fixes) were played after those, the last of them at 4cfbd8c9.
No run that failed was played again in the hope that it would pass.

| Of the 132 promises | | |
|---|---|---|
| Held. Some only in part, as the list says | 80 | B2, B3, B4, B7, B8, G5, G8, G9, G12, G13, G14, G15, G19, G20, S1, S5, S6, S10, S11, Q2, Q4, Q5, Q6, Q7, Q8, Q9, Q10, R2, R3, R4, R6, R7, R9, R15, P2, P3, P4, P5, P6, P7, P8, P9, D2, D3, D5, D10, D11, D12, D13, D14, D15, D16, D17, D19, O1, O2, O4, O6, O7, O8, O9, O10, O12, O13, O14, A2, A3, A5, A6, A7, A8, A10, A11, L1, L2, L3, L4, L5, L6, L7 |
| Broke in a run | 25 | B1, B5, B6, B10, B11, B12, B13, B14, G1, G2, G4, G6, G10, G16, G18, S2, S9, R1, R14, P1, D4, D6, O5, O11, A1 |
| Held in the runs, but broken by a [known issue](../docs/known-issues.md), as we read its description | 27 | B9, G3, G7, G11, G17, S3, S4, S7, S8, Q1, Q3, R5, R8, R10, R11, R12, R13, R16, D1, D7, D8, D9, D18, O3, A4, A9, A12 |
| Not checked | 0 | Some were checked only in part, and [much else was left out](#not-checked) |

The list names the known issues for each promise. L56, W24 and W54 are open too, but we found no row whose words they break.
D7 is counted for [P63](bugs/p63-an-unreadable-pointer-stops-sealing.md), which a second reader found in the fix of D46.

## What broke

| Bug | Promises | What was seen | Now |
|---|---|---|---|
| [L12](bugs/l12-a-node-that-began-alone.md) | B5, B6, B10, G1, G2, G4, G6, G18, R1, P1, O5, O11 | A first node without a `--join` lost its disk and its peers file, and served the empty disk as complete. It did not rejoin by itself, which the checker counts against O5. Last time we did not | **Open** |
| [P16](bugs/p16-a-lone-tenant-that-reaches-nothing.md) | B1, B11, and with them B13, G10 and R14 | A false page when no sender of the only tenant reached any node | **Open** |
| [P50](bugs/p50-a-settled-resharding-refuses-a-bad-request.md) | G16, as the checker reads it | One request with a bad point got 503 as a resharding settled, and its 400 under a second later. This is new, and happened in two runs | Fixed since |
| None | B14 | Dashboards took over 200 ms [on the stand-in](#the-promises-about-speed), most of all around a pause | A [known limit](../docs/benchmarks.md), but worse than last time, and not traced |
| [L6](bugs/l6-later-tenant.md), [P11](bugs/p11-request-outlives-tenant.md), [Y9](bugs/y9-deltas-of-one-series.md) | A1, D4, D6, and B12, S2, S9 | In both stories of an upgrade from 0.1.0, writes that overlapped their tenant's deletion were left for the next tenant of the name. So was one that a cut-off node took with the deleted tenant's token. And 15 deltas that did not count were acknowledged | Fixed once it is finalized, but for a part of Y9 |

Those upgrades were finalized 199 and 128 s into their runs, and the last requests at fault were sent at 193 and 117 s. What they had left could still be read afterwards. The upgrades from 8bdc62b0, at cluster version 5, held throughout.

One run of `quick-restart` missed its target for the slowest page by 1.9 s. That is no row of the list, and no new miss: [earlier runs](measuring-page-delay.md#the-last-measurements) took 111 s, and [the guarantees](../docs/guarantees.md#how-late-a-page-may-be) say up to 112.

G7, Q1, S8 and L3 broke in runs last time, and in none now. Known issues still break all but L3.

## A new story

`recover-marks` checks what the last check left out, which is the marks of [L55](bugs/l55-a-recovery-leaves-short-answers.md) and [L75](bugs/l75-a-backup-drops-the-mark.md). One node of three is killed while senders go on, the other two are then lost, and the first is recovered.
Points, series and label names must be marked at every node, with a warning that names `loss_accepted_until`, and must fail with `partial_response=false`. So they must after two nodes have joined, after a wipe, and after all were killed.

A full backup and one of the tenant are then each restored into a new cluster, which goes through the same faults and checks. In all three clusters, answers must be complete within ten seconds of the loss being accepted, and must have all that the recovery could not lose.

It held. With the server of 8bdc62b0, which has L75, it fails at every check of a mark after a restore, and at no other.

## The promises about speed

`tidemark-lab bench --nodes 3 --warmup 30s --duration 45s --recovery 10s --scenario burst,pause --seed 630400` ran once at adaa99ff, with the whole stand-in.
The nodes and the load shared eight cores, and the rest of the machine was in use. Times are in milliseconds, and leave out the tenant that bursts.

| Phase | Queries, median | p99 | Over 200 ms | Writes, median | p99 |
|---|---|---|---|---|---|
| Steady | 6.3 | 71 | 3 of 2,190 | 58 | 110 |
| A tenant mints 3 million series in a minute, and its limits let 904,000 in | 6.2 | 94 | 9 of 2,929 | 59 | 146 |
| One node of the three is paused | 6.5 | 218 | 37 of 2,967 | 104 | 446 |
| The ten seconds after it wakes | 35 | 987 | 115 of 518 | 320 | 2,060 |

None of 11,150 answers was wrong, and none of 92 pages false or missed. We count B2 as held, since with no burst the p99 of a quarter of a minute ranged from 45 to 141 ms. We count B14 as broken.

Queries took about twice as long as last time, and far longer as the node woke. One run cannot say whether that is the machine or the fixes. We began a second beside one of 8bdc62b0, and stopped both as they filled, to free their cores for the runs after the fix of P60.
[The cost of the fixes](cost-of-the-fixes.md) has a proper comparison without faults, in which the same commit had a p99 of 25 to 30 ms, as before the fixes. That points to the machine. In [a later comparison with a pause](cost-of-the-fixes.md#with-a-node-paused), dashboards were as fast as before in two runs of three, and had a p99 of 209 ms in the other.

## How it was run

The runs shared 14 to 30 cores, up to 47 at a time, with their disks in memory, so they say nothing about power cuts. A run was started only while over 30% of the cores' time was idle.
The load of a story grows as it goes, so the idle time still fell below 10% for under a minute in all, and to 4% at the least.
The earlier runs had six cores, which had no idle time for about a minute. We traced no failure of a story or of `verify` to that.

## The 89 runs of the second checker at adaa99ff

| Story | Seed | Result |
|---|---|---|
| `purge` | 630101 | held |
| `late-long-outage` | 630102 | held |
| `late-full` | 630103 | held |
| `shared-bucket` | 630104 | held |
| `late-split` | 630105 | held |
| `late-small-sender` | 630106 | held |
| `late-always` | 630107 | held |
| `downsampled` | 630108 | held |
| `downsampled-apart` | 630109 | held |
| `pairs` | 630110 | held |
| `edits` | 630111 | held |
| `upgrade`, from 0.1.0 | 630112 | **Failed before the finalization:** P11 and Y9, bugs of 0.1.0 |
| `upgrade`, from 8bdc62b0 | 630113 | held |
| `grow` | 630114 | held |
| `storm` | 630115 | **One needless 503:** P50 |
| `five` | 630116 | held |
| `roles` | 630117 | held |
| `recover` | 630118 | held |
| `recover-five` | 630119 | held |
| `reroles` | 630120 | held |
| `from-bucket` | 630121 | held |
| `reject-room` | 630130 | held |
| `quotas` | 630131 | held |
| `expiry` | 630132 | held |
| `deltas` | 630133 | held |
| `transfer` | 630134 | held |
| `commands` | 630135 | held |
| `edits-in-a-hold` | 630136 | held |
| `recover-marks` | 630137 | held |
| `recover-stale` | 630138 | held |
| `removed-return` | 630139 | held |
| `grow-wipe` | 630140 | held |
| `grow-pause` | 630141 | held |
| `bad-entry` | 630142 | held |
| `external-labels` | 630143 | held |
| `crowded` | 630148 | held |
| `late-unreached` | 630149 | **A false page** after 36 s: P16 |
| `failing-rule` | 630150 | held |
| `pager-trouble` | 630151 | held |
| `alone` | 630152 | held |
| `alone-joined` | 630153 | held |
| `old-copy` | 630154 | held |
| `recover-behind` | 630155 | held |
| `recover-choice` | 630156 | held |
| `recover-reset` | 630157 | held |
| `wipe-two` | 630158 | held |
| `zone-wiped` | 630159 | held |
| `remove-race` | 630160 | held |
| `restore-defaults` | 630161 | held |
| `backup-cut` | 630162 | held |
| `full-reshard` | 630163 | held |
| `overlap` | 630164 | held |
| `overlap-slow` | 630165 | held |
| `revoked-lag` | 630166 | held |
| `revoked-paused` | 630167 | held |
| `revoked-restart` | 630168 | held |
| `revoked-replay` | 630169 | held |
| `stale-request` | 630170 | held |
| `stale-settings` | 630171 | held |
| `stale-pager` | 630172 | held |
| `stale-layout` | 630173 | held |
| `half-deleted` | 630174 | held |
| `rebirth` | 630175 | held |
| `guards` | 630176 | held |
| `greedy` | 630180 | held |
| `storm --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate` | 630181 | held |
| `grow --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate` | 630182 | held |
| `recover --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate` | 630183 | held |
| `five --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate` | 630184 | held |
| `upgrade --new-machines --seconds 90 --faults wipe,old-disk,kill,isolate`, from 8bdc62b0 | 630185 | held |
| `alone --new-machines` | 630186 | **Complete answers from an empty disk:** L12 |
| `alone-joined --new-machines` | 630187 | held |
| `old-copy --new-machines` | 630188 | held |
| `recover-reset --new-machines` | 630189 | held |
| `recover-marks --new-machines` | 630190 | held |
| `wipe-two --new-machines` | 630191 | held |
| `zone-wiped --new-machines` | 630192 | held |
| `grow-wipe --new-machines` | 630193 | held |
| `downsampled-apart --new-machines` | 630194 | held |
| `deltas --new-machines` | 630195 | held |
| `expiry --new-machines` | 630196 | held |
| `quotas --new-machines` | 630197 | held |
| `roles --new-machines --seconds 60 --faults wipe,kill,isolate` | 630205 | held |
| `recover-five --new-machines --seconds 60 --faults wipe,kill,isolate` | 630206 | held |
| `from-bucket --new-machines --seconds 60 --faults wipe,kill,isolate` | 630207 | held |
| `upgrade --new-machines --seconds 60 --faults wipe,kill,isolate`, from 0.1.0 | 630311 | **Failed before the finalization:** L6, P11 and Y9, bugs of 0.1.0 |
| `reject-room --new-machines --seconds 100 --faults wipe,kill,isolate` | 630312 | held |
| `downsampled --new-machines` | 630313 | held |
| `crowded --new-machines` | 630314 | held |

## The 30 runs of `tidemark-lab verify` at adaa99ff

Between them they drew every kind of fault that `verify list` names.

| Flags | Seed | Result |
|---|---|---|
| `--items --delete --varied --speed 2 --duration 3m` | 630122 | held |
| `--items --delete --faults late-calls,old-catalog,kill,pause,isolate,reshard --speed 2 --duration 3m` | 630123 | held |
| `--faults wipe,amnesia,old-disk,relapse,bit-rot,kill-all,full-disk --speed 2 --duration 3m --block-duration 5s --delete` | 630124 | held |
| `--scenario upgrade --old-binary tidemark-0.1.0 --speed 3 --block-duration 5s --bucket --delete --items` | 630125 | **No verdict:** it started no node, since we named the old program without its folder |
| `--scenario balancer-down-no-url` | 630126 | held |
| `--bucket --block-duration 5s --items --delete --faults bucket-down,bucket-slow,bucket-damaged,bit-rot,kill,wipe,backup,old-disk --speed 2 --duration 3m` | 630127 | held |
| `--pairs --panels --faults kill,pause,isolate,reshard,cut-link,restart-all --speed 2 --duration 3m` | 630128 | held |
| `--scenario rolling-restart --speed 1` | 630129 | held |
| `--scenario lagging-partition --speed 2` | 630144 | held |
| `--nodes 4 --faults join,drain,outstay,kill,wipe,cut-link --speed 2 --duration 3m` | 630145 | held |
| `--faults hidden-relapse,late-mount,wipe,kill --speed 2 --duration 3m` | 630146 | held |
| `--items --faults wrong-date,wrong-date-and-kill,clock-ahead,clock-behind --speed 2 --duration 3m` | 630147 | held |
| `--faults isolate,deaf,mute,cut-link,shatter,refuse,lossy,stutter --speed 2 --duration 3m` | 630177 | held |
| `--faults slow-disk,slow-reads,stalled-disk,full-disk,stalled-disks,full-disks,stall-partition,failover --speed 2 --duration 3m` | 630178 | held |
| `--faults kill,kill-majority,kill-all,restart,restart-all,starve,edit-rules,receiver-down --varied --speed 2 --duration 3m` | 630179 | held |
| `--scenario pinned-down-again --speed 3` | 630198 | held |
| `--scenario catalog-down --speed 3` | 630199 | held |
| `--scenario burst --speed 2` | 630200 | held |
| `--scenario overload --speed 3` | 630201 | held |
| `--scenario zone-down --speed 3` | 630202 | held |
| `--scenario single-node --speed 3` | 630203 | held |
| `--scenario pinned-cut-off --speed 3` | 630204 | held |
| `--scenario upgrade --old-binary ./tidemark-0.1.0 --speed 3 --block-duration 5s --bucket --delete --items` | 630301 | held |
| `--scenario quick-restart --prometheus bin/prometheus` | 630302 | **Failed, `late-page`:** the slowest page took 111.9 s, where the target is 110 |
| `--scenario balancer-down` | 630303 | held |
| `--scenario recording-chain --speed 3` | 630304 | held |
| `--scenario backup --speed 3` | 630305 | held |
| `--scenario skewed-agents --speed 3` | 630306 | held |
| `--scenario tenant-refused --speed 3` | 630307 | held |
| `--items --faults lossy,late-calls --speed 2 --duration 2m` | 630310 | held |

## After the last fixes

These ran at 63067711, the fix of P60, which changes only the lists of rules and alerts.

| Story, or flags of `verify` | Seed | Result |
|---|---|---|
| `grow --seconds 80` | 630501 | held |
| `five --seconds 120` | 630502 | held |
| `storm --seconds 120` | 630503 | held |
| `recover --seconds 160` | 630504 | held |
| `verify --items --delete --speed 3 --duration 90s` | 630505 | held |
| `recover-marks` | 630506 | held |

Another reader, who had written none of Tidemark either, ran these at 4cfbd8c9, after the three other fixes. No code of the server has changed since.
They shared six cores at a low priority, which had no more than 10% of idle time for at least two and a half minutes.

| Story, or flags of `verify` | Seed | Result |
|---|---|---|
| `storm --seconds 180` | 640001 | held |
| `five --seconds 180` | 640002 | **One needless 503:** P50. The log has the resharding settle during that request, whose retry got its 400 0.9 s later |
| `grow --seconds 240` | 640003 | held |
| `recover --seconds 300` | 640004 | **No verdict:** we stopped it after two minutes, before it had judged its record, to free the cores |
| `from-bucket --seconds 360` | 640005 | **No verdict:** the same |
| `recover-marks` | 640006 | held |
| `verify --bucket --block-duration 5s --delete --faults bucket-down,bucket-slow,bucket-damaged,kill,wipe,old-disk --speed 2 --duration 3m` | 640007 | held |
| `verify --items --delete --duration 3m` | 640008 | held |
| `recover --seconds 300` | 640009 | held |
| `from-bucket --seconds 360` | 640010 | held |

None of these aims at the cases of those three fixes, so they show only that the fixes broke nothing common. The fixes' own pages say how each was attacked.

## The 40 earlier runs

These looked for regressions while the last fixes were still being made.

| Commit | Story, or flags of `verify` | Seed | Result |
|---|---|---|---|
| 57cfde20 | `purge` | 630001 | held |
| 57cfde20 | `recover-marks` | 630002 | held |
| 57cfde20 | `storm` | 630003 | held |
| 57cfde20 | `five` | 630004 | held |
| 57cfde20 | `recover` | 630005 | held |
| 57cfde20 | `pairs` | 630006 | held |
| 57cfde20 | `upgrade`, from 8bdc62b0 | 630007 | held |
| 57cfde20 | `verify --items --delete --varied --speed 2 --duration 3m` | 630008 | held |
| 57cfde20 | `verify --bucket --block-duration 5s --delete --pairs --faults wipe,amnesia,old-disk,hidden-relapse,full-disk,bucket-down,backup,kill --speed 2 --duration 2m` | 630009 | held |
| 57cfde20 | `edits-in-a-hold` | 630010 | held |
| 57cfde20 | `failing-rule` | 630011 | held |
| 57cfde20 | `late-split` | 630012 | held |
| 57cfde20 | `recover-reset` | 630013 | held |
| 57cfde20 | `deltas` | 630014 | held |
| 57cfde20 | `pager-trouble` | 630015 | held |
| 57cfde20 | `alone --new-machines` | 630016 | **Complete answers from an empty disk:** L12 |
| 57cfde20 | `from-bucket` | 630017 | held |
| 57cfde20 | `old-copy` | 630018 | held |
| 57cfde20 | `wipe-two` | 630019 | held |
| 118e07bd | `verify --items --delete --speed 3 --duration 90s` | 630021 | held |
| 118e07bd | `roles --seconds 100` | 630022 | held |
| 118e07bd | `edits` | 630023 | held |
| 118e07bd | `late-small-sender` | 630024 | held |
| 118e07bd | `recover-choice` | 630025 | held |
| 118e07bd | `recover-stale` | 630026 | held |
| 118e07bd | `recover-behind` | 630027 | held |
| 118e07bd | `half-deleted` | 630028 | held |
| 118e07bd | `zone-wiped` | 630029 | held |
| 118e07bd | `grow-wipe` | 630030 | held |
| 118e07bd | `removed-return` | 630031 | held |
| 118e07bd | `guards` | 630032 | held |
| 118e07bd | `commands` | 630033 | held |
| 118e07bd | `backup-cut` | 630034 | held |
| 118e07bd | `quotas` | 630035 | held |
| 118e07bd | `stale-pager` | 630036 | held |
| 118e07bd | `stale-layout` | 630037 | held |
| 118e07bd | `bad-entry` | 630038 | held |
| 118e07bd | `restore-defaults` | 630039 | held |
| 118e07bd | `transfer` | 630040 | held |
| 8bdc62b0 | `recover-marks` | 630020 | **Failed after each restore, as it should:** that server has L75 |

## Not checked

- Harborlight's own size, power cuts, real S3, real senders other than one Prometheus, and hours of load.
- Work that crashes, a bucket that loses a block or is a copy, floods of handshakes, gaps in recorded series, a load balancer that loses one node, and a step of all clocks. No story has those faults, so their fixes have only their own tests. That includes most of the fixes to rules that came with version 6.
- The marks of a recovery after a restore from the bucket, and in remote reads.
- Whether a list of rules is marked without need during a recovery, as it was by [P60](bugs/p60-lists-count-replicas-without-a-vote.md). The judge excuses any mark while a majority is away or being rebuilt.
- `recover-five` and `crowded` with a wipe on a new machine. Their runs drew no wipe.
- Most scenarios of page delay, and most of the exceptions X1 to X30. The list says which.
