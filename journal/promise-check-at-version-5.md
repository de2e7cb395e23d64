# The promise check at version 5

Date: 2027-01-02. Kind: record. Status: replaced by [the next check](promise-check-at-version-6.md).

Someone who had written none of Tidemark checked [the list of promises](../test/promises/PROMISES.md) again, as [last time](promise-check-at-version-4.md), with `tidemark-lab verify` and [the second checker](../test/promises/README.md), and with new seeds.
Every node was a process of its own. Every story was played at least once, and the broad ones again at 4a34eaa6, which has most of the fixes of cluster version 5. A few short runs followed at 8631deed, and [15 more](#fifteen-later-runs) after that. One of those failed G9 by a fault of its story, and another broke L3 ([P36](bugs/p36-a-returning-quota-owner-trusts-an-old-count.md)), which the table below does not count.

| Of the 132 promises | | |
|---|---|---|
| Held | 90 | B2, B3, B4, B7, B8, B14, G3, G5, G8, G9, G12, G13, G14, G15, G17, G19, G20, S1, S5, S6, S10, S11, Q2, Q4, Q5, Q6, Q7, Q8, Q9, Q10, R2, R3, R4, R6, R7, R9, R10, R11, R13, R15, P2, P3, P4, P5, P6, P7, P8, P9, D2, D3, D5, D7, D9, D10, D11, D12, D13, D14, D15, D16, D17, D18, D19, O1, O2, O4, O5, O6, O7, O8, O9, O10, O12, O13, O14, A2, A3, A5, A6, A7, A8, A10, A11, A12, L1, L2, L4, L5, L6, L7. Some only in part, as the list says |
| Broke in a run | 26 | B1, B5, B6, B10, B11, B12, B13, G1, G2, G4, G6, G7, G10, G18, S2, S8, S9, Q1, R1, R14, P1, D4, D6, O11, A1, L3 |
| Held in the runs, but broken by a [known issue](../docs/known-issues.md), as we read its description | 16 | B9, G11, G16, S3, S4, S7, Q3, R5, R8, R12, R16, D1, D8, O3, A4, A9 |

## What broke

| Bug | Promises | What was seen | Now |
|---|---|---|---|
| [P32](bugs/p32-a-pairs-rate-dips.md) | S8 | A pair's `rate` dipped when one half took over from the other, and paged. This is new | **Open** |
| [P34](bugs/p34-an-election-marks-a-list-of-rules.md) | G7, Q1 | One list of rules was marked at a sound node, a second after another had returned from a split. This is new | **Open** |
| [L12](bugs/l12-a-node-that-began-alone.md) | B5, B6, B10, G1, G2, G4, G6, G18, R1, P1, O11 | A first node without a `--join` lost its disk and its peers file, and served the empty disk as complete. It then stopped serving and kept the write that it had taken, as O5 says, so it did not rejoin by itself | **Open** |
| [P16](bugs/p16-a-lone-tenant-that-reaches-nothing.md) | B1, B11, and with them B13, G10 and R14 | A false page when no sender of the only tenant reached any node | **Open** |
| [P10](bugs/p10-deleted-pager.md), [P11](bugs/p11-request-outlives-tenant.md), [Y9](bugs/y9-deltas-of-one-series.md) | A1, B12, D4, D6, G4, P1, S2, S9 | Bugs of 0.1.0, [before an upgrade from it was finalized](#an-upgrade-under-faults) | Fixed once it is |
| [P33](bugs/p33-a-delta-just-before-a-loss.md) | None | The judge took a right refusal for a wrong one | Fixed |

B4, B9, G16 and G17, which broke last time only on starved nodes, held in every run, and so did O1.

## Three new stories

- `pairs` has halves that scrape at different moments. Each is stuck or dead in turn, and then both are stuck, while nodes fail. No rule about absence, resets or counts paged, a target that both had lost did, and the merged series had no gap. The rule about its rate found P32.
- `downsampled-apart` sends nine days of history in three parts, with a resharding between each two, so that one hour of a series lies in several partitions. Its answers must have the bits of a tenant that was never resharded, from raw and from hourly points. They did.
- `upgrade` moves the nodes to the new program, one of them back and forth, between random faults and under the whole load of `storm`. It finalizes as a node fails.

### An upgrade under faults

From 0.1.0, the story met three bugs whose fixes need a later cluster version:

- Writes that overlapped their tenant's deletion were left for the next tenant of the name (P11).
- A node that was cut off acknowledged a silence for a pager that had been deleted and made again, and the silence was never listed (P10).
- Six deltas that did not count were acknowledged (Y9).

The upgrade was finalized 178 s into the run, and the last request at fault was sent at 168 s. All else held, before and after. [Known limits](../docs/known-limits.md) had the first of these, and now has all three.
From a2a27662, at cluster version 4, the same story held throughout.

## The promises about speed

B2 and B14 had never been checked at the size that the brief names. `tidemark-lab bench --nodes 3 --warmup 30s --duration 45s --recovery 10s` ran twice at e4d4b686, with the whole stand-in: 5 million series, 300,000 points a second, 15,000 rules and an hour of history.
The nodes and the load shared eight cores, of which over 40% were idle once the history was in. Their disks were in memory, and the rest of the machine was busy. Times are in milliseconds, and leave out the tenant that bursts.

| Seed and flags | Phase | Queries, median | p99 | Slowest | Writes, median | p99 |
|---|---|---|---|---|---|---|
| 530200, `--scenario burst` | Steady | 2.9 | 37 | 96 | 46 | 78 |
| | A tenant mints 3 million series in a minute, and its limits let 754,000 in | 3.0 | 38 | 116 | 48 | 84 |
| 530201, `--no-cache --scenario burst-unlimited,pause` | Steady | 2.5 | 26 | 124 | 44 | 76 |
| | The same burst with no limits, so that all are stored | 2.8 | 39 | 214 | 45 | 79 |
| | One node of the three is paused, as seen at the others | 3.5 | 98 | 190 | 86 | 242 |
| | The ten seconds after it wakes | 4.9 | 131 | 449 | 64 | 326 |

None of 18,717 answers was wrong, and none of 183 pages false or missed. Some pages waited for the paused node, for up to 187 s. Three queries took over 200 ms: two in the burst with no limits, and one as the node woke.

We count B2 as held, though not to the letter: each median rose a little, by up to 12%. The p99 of the tenants that share partitions with the burst went from 17 to 21 ms, and from 6.5 to 13. These are single runs, and with no burst at all the p99 of a quarter of a minute ranged from 21 to 80 ms.

## How it was run

All runs shared eight cores, up to 22 at a time, with their disks in memory, so they say nothing about power cuts. A run was started only while over a quarter of those cores' time was idle, and a heavy one only above 42%.
The idle time still fell to 6% twice, for 20 s at most, while we compiled beside the runs, and to 12% at moments in the runs at 4a34eaa6. No run failed for being slow, unless that had a part in P34. The machine's clock was not stepped.

One [change to the judge](changed-fault-tests.md#a-delta-just-before-a-loss) was made. The list's rows X19, X20 and X22 had been reworded along with some fixes. The list is frozen, so they have their words back, and what has changed is under *Seen now*.

## The 110 runs of the second checker

| Commit | Story | Seed | Result |
|---|---|---|---|
| a2a27662 | `purge` | 530001 | held |
| a2a27662 | `late-long-outage` | 530002 | held |
| a2a27662 | `pairs` | 530003 | **Two false pages** of the rule `Rate`, for each host: P32 |
| a2a27662 | `downsampled-apart` | 530004 | held |
| a2a27662 | `upgrade`, from 0.1.0 | 530005 | **Failed before the finalization,** by [bugs of 0.1.0](#an-upgrade-under-faults) |
| a2a27662 | `late-full` | 530006 | held |
| a2a27662 | `shared-bucket` | 530007 | held |
| a2a27662 | `late-split` | 530008 | held |
| a2a27662 | `late-small-sender` | 530009 | held |
| a2a27662 | `late-always` | 530010 | held |
| a2a27662 | `downsampled` | 530011 | held |
| a2a27662 | `edits` | 530012 | held |
| a2a27662 | `storm` | 530013 | held |
| a2a27662 | `external-labels` | 530014 | held |
| a2a27662 | `late-unreached` | 530015 | **A false page** after 36 s: P16 |
| a2a27662 | `edits-in-a-hold` | 530017 | held |
| a2a27662 | `failing-rule` | 530018 | held |
| a2a27662 | `pager-trouble` | 530020 | held |
| a2a27662 | `alone` | 530021 | held |
| a2a27662 | `grow` | 530022 | held |
| a2a27662 | `alone-joined` | 530023 | held |
| 1ddfcd69 | `old-copy` | 530024 | held |
| 1ddfcd69 | `recover-behind` | 530026 | held |
| 1ddfcd69 | `recover-stale` | 530027 | held |
| 1ddfcd69 | `recover-choice` | 530029 | held |
| 1ddfcd69 | `recover-reset` | 530030 | held |
| 1ddfcd69 | `recover` | 530031 | **Failed for one delta,** which was rightly refused: P33, a bug of the checker. The same record holds since |
| 1ddfcd69 | `wipe-two` | 530032 | held |
| 1ddfcd69 | `zone-wiped` | 530033 | held |
| 1ddfcd69 | `remove-race` | 530035 | held |
| 1ddfcd69 | `removed-return` | 530036 | held |
| 1ddfcd69 | `grow-wipe` | 530038 | held |
| 1ddfcd69 | `grow-pause` | 530039 | held |
| 1ddfcd69 | `five` | 530040 | held |
| 1ddfcd69 | `bad-entry` | 530041 | held |
| 1ddfcd69 | `restore-defaults` | 530042 | held |
| 1ddfcd69 | `backup-cut` | 530044 | held |
| 1ddfcd69 | `expiry` | 530045 | held |
| 1ddfcd69 | `deltas` | 530047 | held |
| 1ddfcd69 | `transfer` | 530048 | held |
| 1ddfcd69 | `roles` | 530049 | held |
| 1ddfcd69 | `quotas` | 530050 | held |
| 1ddfcd69 | `full-reshard` | 530051 | held |
| 1ddfcd69 | `reject-room` | 530053 | held |
| 1ddfcd69 | `overlap` | 530054 | held |
| 1ddfcd69 | `overlap-slow` | 530056 | held |
| 1ddfcd69 | `revoked-lag` | 530057 | held |
| 1ddfcd69 | `recover-five` | 530058 | held |
| 1ddfcd69 | `revoked-paused` | 530059 | held |
| 1ddfcd69 | `revoked-restart` | 530060 | held |
| 1ddfcd69 | `revoked-replay` | 530062 | held |
| 1ddfcd69 | `stale-request` | 530063 | held |
| 1ddfcd69 | `stale-settings` | 530065 | held |
| 1ddfcd69 | `stale-pager` | 530066 | held |
| 1ddfcd69 | `from-bucket` | 530067 | held |
| 1ddfcd69 | `stale-layout` | 530068 | held |
| 1ddfcd69 | `half-deleted` | 530069 | held |
| 1ddfcd69 | `rebirth` | 530071 | held |
| 1ddfcd69 | `guards` | 530072 | held |
| 1ddfcd69 | `commands` | 530074 | held |
| 1ddfcd69 | `alone --new-machines` | 530075 | **Complete answers from an empty disk:** L12 |
| 1ddfcd69 | `reroles` | 530076 | held |
| 1ddfcd69 | `alone-joined --new-machines` | 530077 | held |
| 1ddfcd69 | `old-copy --new-machines` | 530078 | held |
| 1ddfcd69 | `recover-reset --new-machines` | 530080 | held |
| 1ddfcd69 | `wipe-two --new-machines` | 530081 | held |
| 1ddfcd69 | `zone-wiped --new-machines` | 530083 | held |
| 1ddfcd69 | `grow-wipe --new-machines` | 530084 | held |
| 1ddfcd69 | `crowded` | 530085 | held |
| 1ddfcd69 | `quotas --new-machines` | 530086 | held |
| 1ddfcd69 | `expiry --new-machines` | 530087 | held |
| 1ddfcd69 | `deltas --new-machines` | 530089 | held |
| 1ddfcd69 | `downsampled --new-machines` | 530090 | held |
| 1ddfcd69 | `greedy` | 530092 | held |
| 1ddfcd69 | `storm --new-machines --seconds 150` | 530095 | held |
| 4a34eaa6 | `recover` | 530301 | held |
| 4a34eaa6 | `storm` | 530302 | **One list of rules was marked:** P34 |
| 4a34eaa6 | `five` | 530303 | held |
| 4a34eaa6 | `upgrade`, from a2a27662 | 530304 | held |
| 4a34eaa6 | `storm --new-machines --seconds 100 --faults wipe,old-disk,kill-majority,isolate` | 530308 | held |
| 4a34eaa6 | `pairs` | 530321 | held |
| 4a34eaa6 | `recover-behind` | 530322 | held |
| 4a34eaa6 | `recover-stale` | 530323 | held |
| 4a34eaa6 | `recover-choice` | 530324 | held |
| 4a34eaa6 | `recover-reset` | 530325 | held |
| 4a34eaa6 | `wipe-two` | 530326 | held |
| 4a34eaa6 | `wipe-two --new-machines` | 530327 | held |
| 4a34eaa6 | `zone-wiped` | 530328 | held |
| 4a34eaa6 | `zone-wiped --new-machines` | 530329 | held |
| 4a34eaa6 | `grow-wipe` | 530330 | held |
| 4a34eaa6 | `old-copy` | 530331 | held |
| 4a34eaa6 | `old-copy --new-machines` | 530332 | held |
| 4a34eaa6 | `alone` | 530333 | held |
| 4a34eaa6 | `alone --new-machines` | 530334 | **Complete answers from an empty disk:** L12 |
| 4a34eaa6 | `late-split` | 530335 | held |
| 4a34eaa6 | `late-small-sender` | 530336 | held |
| 4a34eaa6 | `failing-rule` | 530337 | held |
| 4a34eaa6 | `edits-in-a-hold` | 530338 | held |
| 4a34eaa6 | `half-deleted` | 530339 | held |
| 4a34eaa6 | `removed-return` | 530340 | held |
| 4a34eaa6 | `remove-race` | 530341 | held |
| 4a34eaa6 | `backup-cut` | 530342 | held |
| 4a34eaa6 | `guards` | 530343 | held |
| 4a34eaa6 | `commands` | 530344 | held |
| 8631deed | `recover --new-machines --seconds 60 --faults wipe,kill,isolate` | 530401 | held |
| 8631deed | `five --new-machines --seconds 50 --faults wipe,kill,isolate` | 530402 | held |
| 8631deed | `roles --new-machines --seconds 40 --faults wipe,kill,isolate` | 530404 | held |
| 8631deed | `downsampled-apart --new-machines` | 530421 | held |
| 8631deed | `from-bucket --new-machines --seconds 80 --faults wipe,kill,isolate` | 530422 | held |
| 8631deed | `reject-room --new-machines --seconds 100` | 530423 | held |

## The 24 runs of `tidemark-lab verify`

| Commit | Flags | Seed | Result |
|---|---|---|---|
| a2a27662 | `--items --delete --faults late-calls,old-catalog,kill,pause,isolate,reshard --speed 2 --duration 3m` | 530016 | held |
| a2a27662 | `--faults wipe,amnesia,old-disk,relapse,bit-rot,kill-all,full-disk --speed 2 --duration 3m --block-duration 5s --delete` | 530019 | held |
| 1ddfcd69 | `--scenario upgrade --old-binary tidemark-0.1.0 --speed 3 --block-duration 5s --bucket --delete --items` | 530025 | held |
| 1ddfcd69 | `--scenario balancer-down-no-url` | 530028 | held |
| 1ddfcd69 | `--bucket --block-duration 5s --items --delete --faults bucket-down,bucket-slow,bucket-damaged,bit-rot,kill,wipe,backup,old-disk --speed 2 --duration 3m` | 530034 | held |
| 1ddfcd69 | `--pairs --panels --faults kill,pause,isolate,reshard,cut-link,restart-all --speed 2 --duration 3m` | 530037 | held |
| 1ddfcd69 | `--scenario rolling-restart --speed 1` | 530043 | held |
| 1ddfcd69 | `--scenario lagging-partition --speed 2` | 530046 | held |
| 1ddfcd69 | `--nodes 4 --faults join,drain,outstay,kill,wipe,cut-link --speed 2 --duration 3m` | 530052 | held |
| 1ddfcd69 | `--faults hidden-relapse,late-mount,wipe,kill --speed 2 --duration 3m` | 530055 | held |
| 1ddfcd69 | `--items --faults wrong-date,wrong-date-and-kill,clock-ahead,clock-behind --speed 2 --duration 3m` | 530061 | held |
| 1ddfcd69 | `--faults isolate,deaf,mute,cut-link,shatter,refuse,lossy,stutter --speed 2 --duration 3m` | 530064 | held |
| 1ddfcd69 | `--faults slow-disk,stalled-disk,full-disk,stalled-disks,full-disks,stall-partition,failover --speed 2 --duration 3m` | 530070 | held |
| 1ddfcd69 | `--faults kill,kill-majority,kill-all,restart,restart-all,starve,edit-rules,receiver-down --varied --speed 2 --duration 3m` | 530073 | held |
| 1ddfcd69 | `--scenario pinned-down-again --speed 3` | 530079 | held |
| 1ddfcd69 | `--scenario catalog-down --speed 3` | 530082 | held |
| 1ddfcd69 | `--scenario burst --speed 2` | 530088 | held |
| 1ddfcd69 | `--scenario single-node --speed 3` | 530091 | held |
| 1ddfcd69 | `--scenario zone-down --speed 3` | 530093 | held |
| 1ddfcd69 | `--scenario pinned-cut-off --speed 3` | 530094 | held |
| 4a34eaa6 | `--items --delete --varied --speed 2 --duration 3m` | 530305 | held |
| 4a34eaa6 | `--scenario upgrade --old-binary tidemark-0.1.0 --speed 3 --block-duration 5s --bucket --delete --items` | 530306 | held |
| 4a34eaa6 | `--bucket --block-duration 5s --delete --pairs --faults wipe,amnesia,old-disk,hidden-relapse,full-disk,bucket-down,backup,kill --speed 2 --duration 2m` | 530307 | held |
| 8631deed | `--items --delete --speed 3 --duration 90s` | 530403 | held |

## Fifteen later runs

Another reader who had written none of Tidemark played these on twelve cores, up to twelve at a time, with their disks in memory. The cores' idle time, over 10 s, fell to 10% at the least.

| Commit | Story, or flags of `verify` | Seed | Result |
|---|---|---|---|
| 7feed97c | `grow --new-machines --seconds 120` | 540001 | held, but drew no wipe |
| 7feed97c | `recover --seconds 180` | 540002 | held |
| 7feed97c | `recover-five --seconds 180` | 540003 | held |
| 7feed97c | `recover --new-machines --seconds 180` | 540004 | held, but drew no wipe |
| 7feed97c | `recover-five --new-machines --seconds 180` | 540005 | held |
| 7feed97c | `storm --seconds 180` | 540006 | held |
| 7feed97c | `five --seconds 180` | 540007 | held |
| 7feed97c | `verify --items --delete --varied --speed 2 --duration 3m` | 540011 | **No verdict:** we cut it short while one tenant's rules still waited |
| 7feed97c | `verify --items --bucket --block-duration 5s --delete --speed 2 --duration 3m` | 540012 | held |
| 7feed97c | `verify --items --pairs --panels --speed 2 --duration 3m` | 540013 | held |
| 7feed97c | `verify --scenario balancer-down --speed 2` | 540014 | held |
| e22ad67d | `storm --new-machines --seconds 120 --faults wipe,kill,isolate,pause` | 540021 | held |
| e22ad67d | `verify --items --delete --speed 3 --duration 90s` | 540022 | held |
| e22ad67d | `grow --new-machines --seconds 60 --faults wipe` | 540023 | **Failed, G9:** "a node is not ready 15 s after isolate" |
| e22ad67d | `recover --new-machines --seconds 60 --faults wipe` | 540024 | held |

**Seed 540023** broke one claim, once, 93.5 s into the run. One node had been isolated for 15 s, from 2 s after the removal of another began. The claim is that a node which is cut off fails `/-/ready`. The cores were about 80% idle.
The story was at fault, since it left the node a relay. That is [P35](bugs/p35-an-isolated-node-had-a-relay.md).

**Seed 540011** had broken nothing when we stopped it for lack of time, 6 min 43 s after its last fault and before its final read-back. The rules of the tenant that bursts had by then been held for nearly ten minutes, and it had been told of the wait.
They waited for a roll call, with 12 of 743 series missing and 2 min 6 s left at most. The tenant was also still over `max_series`, with 4,270 series of 3,000, and a sender's refusals kept renewing a second hold. That run did not show whether these end.

### The two runs that were left

A third reader played both again with the server of 71df85e2, two runs at a time beside other tests, with their disks in memory.

| Story, or flags of `verify` | Seed | Result |
|---|---|---|
| `grow --new-machines --seconds 60 --faults wipe`, with P35 mended | 540023 | held, with the same faults |
| `verify --items --delete --varied --speed 2 --duration 3m`, unchanged | 540011 | **Failed, `alerts-stalled`:** P37. A sender got stuck again, and one still was when the checker's 15 minutes of waiting ran out. We then stopped the run for lack of time, before its read-back |
| The same, with [P37](bugs/p37-verify-deleted-a-series-of-a-full-tenant.md) mended | 540011 | held |

Both holds of seed 540011 have one cause. The checker had deleted a whole series of a tenant that was full, so its host's next request had a new series and got 503 at every try. The roll call waited for series of the stuck hosts, and ended by itself after its ten minutes.
The hold for the refusal lasts for as long as the sender is stuck, as it must. In the last run the limit was lifted, and the refusal's hold had gone 18 s later. The checker then released the roll call, as it does after any surge, and every page came.
With no operator, the hold should end when the burst's series have been idle for 20 to 25 minutes. No run lasted so long, so for that we have only the code and the tests of `internal/intake`.

The first run's 4,270 series of 3,000 are another matter, and a bug of the server: [P36](bugs/p36-a-returning-quota-owner-trusts-an-old-count.md). They were not needed for the holds, since both later runs got stuck at just 3,000.

## Not checked

- Harborlight's own size, power cuts, real S3, real senders and hours of load.
- The marks that answers bear after `recover` since the fix of L55. The stories accept the loss as soon as the nodes are back.
- Work that crashes, a bucket that loses a block or is a copy, floods of handshakes, gaps in recorded series, a load balancer that loses one node, and a step of all clocks. No story has those faults, so their fixes have only their own tests.
- `--new-machines` with `upgrade`, which wipes a node among other faults.
- Most scenarios of page delay, and most of the exceptions X1 to X30. The list says which.
- Whatever was changed after e22ad67d, but for the three runs just above. The stories that are listed only with an earlier commit were not played on that one either. No story sends exemplars: only `verify --items` does.
