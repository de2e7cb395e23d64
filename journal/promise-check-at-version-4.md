# The promise check at version 4

Date: 2027-01-02. Kind: record. Status: replaced by [the next check](promise-check-at-version-5.md).

After [the last check](promise-check-after-the-fixes.md) came the fixes of cluster version 4. Someone who had written none of Tidemark then checked [the list of promises](../test/promises/PROMISES.md) again, with `tidemark-lab verify` and
[the second checker](../test/promises/README.md), and with new seeds. Every node was a process of its own. The same person fixed the two bugs that this found.

| Of the 132 promises | | |
|---|---|---|
| Held | 87 | B3, B7, B8, B12, G3, G5, G8, G9, G12, G13, G14, G15, G19, G20, S1, S5, S6, S10, S11, Q2, Q4, Q5, Q6, Q7, Q8, Q9, Q10, R2, R3, R4, R6, R7, R9, R10, R11, R13, R15, P2, P3, P4, P5, P6, P7, P8, P9, D2, D3, D5, D7, D9, D10, D11, D12, D13, D14, D15, D16, D17, D18, D19, O2, O4, O5, O6, O7, O8, O9, O10, O12, O13, O14, A2, A3, A5, A6, A7, A8, A10, A11, A12, L1, L2, L3, L4, L5, L6, L7. Some only in part, as the list says |
| Broke in a run | 23 | B1, B4, B5, B6, B9, B10, B11, B13, G1, G2, G4, G6, G7, G10, G16, G17, G18, Q1, R1, R14, P1, O1, O11 |
| Held in the runs, but broken by a [known issue](../docs/known-issues.md), as we read its description | 20 | G11, S2, S3, S4, S7, S8, S9, Q3, R5, R8, R12, R16, D1, D4, D6, D8, O3, A1, A4, A9 |
| Not checked | 2 | B2, B14 |

Of those that broke in a run, O1 broke by a bug that is now fixed, and B4, B9, G7, G16, G17 and Q1 only [while the nodes were starved](#the-starved-minutes). The other 16 broke by L12 or P16.
S3, S8, R8 and R16 are newly counted under the known issues, since F15, Q7 and X6 break them too, and so do the newer Q26, H19 and H20.

## What broke

| Bug | What was seen | Now |
|---|---|---|
| [P30](bugs/p30-a-replaced-newcomer-was-promoted.md) | A newcomer lost its disk while one node grew to three, and a partition never had a leader again. It came with the fix of L25 | Fixed |
| [P31](bugs/p31-verify-restored-points-that-expire.md) | `verify --items` took a restore that rightly left out expired points for a failure | Fixed |
| [L12](bugs/l12-a-node-that-began-alone.md) | A first node without a `--join` lost its disk and its peers file, and served the empty disk as complete. With the file, the story that broke last time holds | **Open** |
| [P16](bugs/p16-a-lone-tenant-that-reaches-nothing.md) | A false page, as before, when no sender of the only tenant reached any node | **Open** |

The other three open bugs that showed last time did not: `late-split` paged nobody (P14), `expiry` showed no expired point (P23), and `balancer-down-no-url` had no early watermark (F15).
A part of [P14](bugs/p14-sender-keeps-to-a-cut-off-node.md) was opened again during the check, by the fix of F18. No story plays that part.

### The starved minutes

Eight runs failed together. We had started too many heavy ones at once, and then compiled beside them, so that their six cores had under 5% of idle time for nearly five minutes.
In one of them the median query went from 4 ms to 1.3 s, for all tenants alike and with no fault under way, and came back when the load fell. Every failure of the eight began within those minutes, and each is a matter of time:
a write or a query that got no answer before its client gave up, a late window, or a list of rules that was marked because the catalog had not answered in the one second that it is given.
No point was lost in them, no unmarked answer was short, and no page was false.

That is what [C6](bugs/c6-starved-start.md) and the exceptions X24 and X28 describe, though not at a start, and the promises count as broken. To test this account, each of the eight seeds was played once more with cores to spare, on a later commit, and each held. The tables have both runs.

One of the eleven failures of `rolling-restart` needs a word more. Its three restarts took 33 s, and a window from just before them waited 137 s, until 92 s after the last. Since [F13](bugs/f13-short-absence-short-wait.md) a window waits from the first restart until a horizon after the last,
as [the documents say](../docs/operating.md#rolling-restarts). `disturbed` allows a horizon and one evaluation, so it passes only if all the restarts together take under about 30 s. No promise on the list bounds that delay.

### An upgrade from the wrong program

One upgrade failed with `unknown field "keep_all"`. Its old program was meant to be that of 16d2cac, but had been built one commit later, at bc3499d4, which claims cluster version 4 and has none of its formats.
So the cluster was at version 4 from the start. `tidemark upgrade --json` showed that, and the same seed held with a true build of 16d2cac.

## How it was run

All runs shared six cores of a crowded machine, up to 24 at a time, with their disks in memory. So they say nothing about power cuts. The second checker's clients make some 200 requests a second, and
`verify` had 2,000 series, or 40,000 behind the load balancer. We watched for steps of the machine's clock, and no run spanned one. Every story was played at least once. Fixes kept landing meanwhile, so **most have not been played on the last commit.**
A `+` after a commit means that `verify` also had the fix of P31.

[The second checker was changed in two ways](changed-fault-tests.md#the-second-checker-at-version-4), and has four new stories:

- `bad-entry`, for G20, garbles a committed entry in one node's log, under a good checksum. That replica halted and said so. With a second node down, answers were marked, and never short.
- `deltas`, for [Y9](bugs/y9-deltas-of-one-series.md), races two OTLP deltas for each millisecond while nodes fail. The one that counts must be acknowledged, and the other refused.
- `late-always`, for [H17](bugs/h17-a-sender-that-is-always-late.md), has a host whose points always take 40 s.
- `edits-in-a-hold`, for [W25](bugs/w25-an-edit-without-a-kept-revision.md), edits, renames and deletes rules while a breach is held. It does not fill the catalog.

## The 102 runs of the second checker

| Commit | Story | Seed | Result |
|---|---|---|---|
| 2f497b9f | `purge` | 320001 | held |
| 2f497b9f | `late-long-outage` | 320002 | held |
| 2f497b9f | `storm` | 320003 | held, once [the judge](changed-fault-tests.md#the-second-checker-at-version-4) knew of `conflicting_deltas`. The same record had failed for those alone |
| 2f497b9f | `late-split` | 320005 | held |
| 2f497b9f | `late-unreached` | 320006 | **A false page** after 35 s: P16 |
| 2f497b9f | `alone` | 320007 | held |
| 2f497b9f | `alone --new-machines` | 320008 | **Complete answers from an empty disk:** L12 |
| 2f497b9f | `expiry` | 320009 | held |
| 2f497b9f | `late-small-sender` | 320011 | held |
| 2f497b9f | `late-full` | 320012 | held |
| 2f497b9f | `downsampled` | 320013 | held. The story was adapted to estimates on request, which were undone minutes later, and so was the story |
| 2f497b9f | `from-bucket` | 320014 | held, once [the judge](changed-fault-tests.md#the-second-checker-at-version-4) knew of `conflicting_deltas`. The same record had failed for those alone |
| 2f497b9f | `edits` | 320015 | held |
| 2f497b9f | `old-copy` | 320016 | held |
| 2f497b9f | `zone-wiped` | 320017 | held |
| 2f497b9f | `recover` | 320019 | held, once [the judge](changed-fault-tests.md#the-second-checker-at-version-4) knew of `conflicting_deltas`. The same record had failed for those alone |
| 2f497b9f | `bad-entry` | 320020 | held, once [the judge](changed-fault-tests.md#the-second-checker-at-version-4) knew of `conflicting_deltas`. The same record had failed for those alone |
| 2f497b9f | `deltas` | 320021 | held |
| 2f497b9f | `edits-in-a-hold` | 320022 | held |
| 2f497b9f | `late-always` | 320023 | held |
| 2f497b9f | `recover-behind` | 320024 | held |
| 2f497b9f | `recover-stale` | 320025 | held |
| 2f497b9f | `recover-choice` | 320026 | held |
| 2f497b9f | `recover-reset` | 320027 | held |
| 2f497b9f | `wipe-two` | 320028 | held |
| 2f497b9f | `grow` | 320030 | held, once [the judge](changed-fault-tests.md#the-second-checker-at-version-4) knew of `conflicting_deltas`. The same record had failed for those alone |
| 2f497b9f | `alone-joined` | 320031 | held |
| 2f497b9f | `remove-race` | 320032 | held |
| 2f497b9f | `removed-return` | 320033 | held |
| 2f497b9f | `grow-wipe` | 320034 | **A partition never had a leader again:** P30 |
| 2f497b9f | `grow-pause` | 320035 | held |
| 2f497b9f | `restore-defaults` | 320038 | held |
| 2f497b9f | `backup-cut` | 320039 | held |
| 2f497b9f | `transfer` | 320040 | held |
| 2f497b9f | `shared-bucket` | 320041 | held |
| a559eb74 | `quotas` | 320043 | held |
| a559eb74 | `full-reshard` | 320044 | held |
| a559eb74 | `failing-rule` | 320045 | held |
| a559eb74 | `pager-trouble` | 320046 | held |
| a559eb74 | `five` | 320048 | **Too slow while [starved](#the-starved-minutes):** two queries took 4.0 and 4.7 s |
| a559eb74 | `overlap` | 320049 | held |
| a559eb74 | `overlap-slow` | 320050 | held |
| a559eb74 | `revoked-lag` | 320051 | held |
| a559eb74 | `revoked-paused` | 320052 | held |
| a559eb74 | `revoked-restart` | 320053 | held |
| a559eb74 | `revoked-replay` | 320054 | held |
| a559eb74 | `stale-request` | 320055 | held |
| a559eb74 | `stale-settings` | 320056 | held |
| a559eb74 | `stale-pager` | 320057 | held |
| a559eb74 | `stale-layout` | 320058 | held |
| a559eb74 | `half-deleted` | 320059 | held |
| a559eb74 | `rebirth` | 320060 | held |
| a559eb74 | `guards` | 320061 | held |
| a559eb74 | `commands` | 320062 | held |
| a559eb74 | `roles` | 320066 | **Too slow while [starved](#the-starved-minutes):** four lists of rules were marked |
| a559eb74 | `reject-room` | 320067 | held |
| a559eb74 | `recover-five` | 320068 | **Too slow while [starved](#the-starved-minutes):** two lists of rules were marked |
| a559eb74 | `reroles` | 320069 | held |
| 95496772 | `crowded` | 320073 | held |
| 95496772 | `greedy` | 320074 | held |
| 95496772 | `external-labels` | 320075 | held |
| 95496772 | `zone-wiped --new-machines` | 320076 | held |
| 95496772 | `old-copy --new-machines` | 320077 | held |
| 95496772 | `wipe-two --new-machines` | 320078 | held |
| 6c481bae | `downsampled` | 320090 | held |
| e7ab1634 | `roles` | 320066 | held |
| e7ab1634 | `five` | 320048 | held |
| e7ab1634 | `grow-wipe` | 320034 | held |
| e7ab1634 | `recover-five` | 320068 | held |
| 2c0a3b42 | `late-always` | 320098 | held |
| 2c0a3b42 | `late-split` | 320099 | held |
| 2c0a3b42 | `late-small-sender` | 320100 | held |
| ace88f85 | `storm --new-machines --seconds 150` | 320102 | held |
| ace88f85 | `alone` | 320104 | held |
| ace88f85 | `zone-wiped` | 320105 | held |
| ace88f85 | `expiry` | 320106 | held |
| ace88f85 | `edits-in-a-hold` | 320107 | held |
| ace88f85 | `from-bucket` | 320108 | held |
| ace88f85 | `shared-bucket` | 320109 | held |
| 849bcb8d | `late-split` | 320111 | held |
| 849bcb8d | `late-small-sender` | 320112 | held |
| 849bcb8d | `grow-pause` | 320114 | held |
| 849bcb8d | `deltas` | 320115 | held |
| 849bcb8d | `bad-entry` | 320116 | held |
| 849bcb8d | `old-copy` | 320117 | held |
| 849bcb8d | `recover-choice` | 320118 | held |
| 849bcb8d | `recover-behind` | 320119 | held |
| 849bcb8d | `removed-return` | 320120 | held |
| 849bcb8d | `stale-settings` | 320121 | held |
| 849bcb8d | `failing-rule` | 320122 | held |
| 849bcb8d | `pager-trouble` | 320123 | held |
| 849bcb8d | `half-deleted` | 320124 | held |
| 849bcb8d | `commands` | 320125 | held |
| 849bcb8d | `guards` | 320126 | held |
| 8aa260fa+ | `late-unreached` | 320130 | **A false page** after 36 s: P16 |
| 8aa260fa+ | `alone --new-machines` | 320131 | **Complete answers from an empty disk:** L12 |
| 8aa260fa+ | `edits` | 320132 | held |
| 8aa260fa+ | `expiry` | 320133 | held |
| 8aa260fa+ | `restore-defaults` | 320134 | held |
| 8aa260fa+ | `backup-cut` | 320135 | held |
| 8aa260fa+ | `recover-reset` | 320136 | held |
| 8aa260fa+ | `stale-request` | 320137 | held |

## The 35 runs of `tidemark-lab verify`

| Commit | Flags | Seed | Result |
|---|---|---|---|
| 2f497b9f | `--items --delete --faults late-calls,old-catalog,kill,pause,isolate,reshard --speed 2 --duration 4m` | 320004 | held |
| 2f497b9f | `--faults wipe,amnesia,old-disk,relapse,bit-rot,kill-all,full-disk --speed 2 --duration 4m --block-duration 5s --delete` | 320010 | held |
| 2f497b9f | `--items --faults wrong-date,wrong-date-and-kill,clock-ahead,clock-behind --speed 2 --duration 4m` | 320018 | held |
| 2f497b9f | `--scenario upgrade --old-binary tidemark-bc3499d4 --speed 2 --block-duration 5s --bucket --delete --items` | 320029 | **Failed, since the old program was the wrong one:** see [above](#an-upgrade-from-the-wrong-program) |
| 2f497b9f | `--scenario balancer-down-no-url` | 320036 | held |
| 2f497b9f | `--bucket --block-duration 5s --faults bucket-down,bucket-slow,bucket-damaged,bit-rot,kill,wipe,backup --speed 2 --duration 4m` | 320037 | held |
| a559eb74 | `--scenario upgrade --old-binary tidemark-16d2cac --speed 2 --block-duration 5s --bucket --delete --items` | 320029 | held |
| a559eb74 | `--pairs --panels --faults kill,pause,isolate,reshard,cut-link,restart-all --speed 2 --duration 4m` | 320047 | **Too slow while [starved](#the-starved-minutes):** 43 `not-visible`, 1 `writes-stalled` |
| a559eb74 | `--scenario rolling-restart --speed 1` | 320063 | **Too slow while [starved](#the-starved-minutes):** 11 `disturbed` |
| a559eb74 | `--nodes 4 --faults join,drain,outstay,kill,wipe,cut-link --speed 2 --duration 4m` | 320064 | **Too slow while [starved](#the-starved-minutes):** 2 `writes-stalled` |
| a559eb74 | `--faults hidden-relapse,late-mount,wipe,kill --speed 2 --duration 3m` | 320065 | **Too slow while [starved](#the-starved-minutes):** 101 `not-visible`, 88 `writes-stalled` |
| a559eb74 | `--scenario lagging-partition --speed 2` | 320070 | **Too slow while [starved](#the-starved-minutes):** 28 `not-visible`, 478 `writes-stalled` |
| 95496772 | `--scenario rolling-restart --speed 1` | 320063 | held |
| 95496772 | `--pairs --panels --faults kill,pause,isolate,reshard,cut-link,restart-all --speed 2 --duration 4m` | 320047 | held |
| 95496772 | `--faults pause,stutter,lossy,clock-ahead,clock-behind,reshard,receiver-down,edit-rules --speed 2 --duration 3m` | 320079 | held |
| 95496772 | `--faults isolate,deaf,mute,cut-link,shatter,refuse --speed 2 --duration 3m` | 320080 | held |
| 95496772 | `--faults slow-disk,stalled-disk,full-disk,stalled-disks,full-disks,stall-partition,failover --speed 2 --duration 3m` | 320081 | held |
| 95496772 | `--faults kill,kill-majority,kill-all,restart,restart-all,starve --varied --speed 2 --duration 3m` | 320082 | held |
| 95496772 | `--scenario pinned-down-again --speed 3` | 320083 | held |
| 6c481bae | `--scenario pinned-clean-stop --speed 3` | 320084 | held |
| 6c481bae | `--scenario skewed-agents --speed 3` | 320085 | held |
| 6c481bae | `--scenario single-node --speed 3` | 320086 | held |
| 6c481bae | `--scenario catalog-down --speed 3` | 320087 | held |
| 6c481bae | `--scenario burst --speed 2` | 320088 | held |
| 6c481bae | `--scenario upgrade --old-binary tidemark-0.1.0 --speed 2 --block-duration 5s --bucket --delete --items` | 320089 | held |
| 6c481bae | `--scenario lagging-partition --speed 2` | 320070 | held |
| e7ab1634 | `--faults hidden-relapse,late-mount,wipe,kill --speed 2 --duration 3m` | 320065 | held |
| e7ab1634 | `--nodes 4 --faults join,drain,outstay,kill,wipe,cut-link --speed 2 --duration 4m` | 320064 | held |
| 2c0a3b42 | `--bucket --block-duration 5s --items --delete --faults bucket-down,bucket-slow,bucket-damaged,bit-rot,kill,wipe,backup,old-disk --speed 2 --duration 3m` | 320101 | **The restore exited with 3,** rightly: P31, a bug of the checker |
| ace88f85 | `--items --delete --varied --speed 2 --duration 3m` | 320103 | held |
| ace88f85 | `--scenario balancer-down-no-url` | 320110 | held |
| 849bcb8d | `--pairs --faults kill,pause,isolate,late-mount,wipe,reshard --speed 2 --duration 2m` | 320113 | held |
| 8aa260fa+ | `--bucket --block-duration 5s --items --delete --faults bucket-down,bucket-slow,bucket-damaged,bit-rot,kill,wipe,backup,old-disk --speed 2 --duration 3m` | 320101 | held |
| 8aa260fa+ | `--scenario upgrade --old-binary tidemark-16d2cac --speed 3 --block-duration 5s --bucket --delete --items` | 320128 | held |
| 8aa260fa+ | `--items --faults wrong-date,wrong-date-and-kill,clock-ahead,clock-behind,old-catalog --speed 3 --duration 2m` | 320129 | held |

## The promises about speed

`tidemark-lab bench --scale 0.02 --nodes 3 --partitions 64 --qps 20 --duration 60s --scenario burst,pause` ran once, at 95496772 with seed 320200, beside other runs. That is a fiftieth of the stand-in: 100,000 series and 6,000 points a second.

| Phase | Queries, p99 | Writes, p99 |
|---|---|---|
| Steady | 31 ms | 51 ms |
| A tenant mints 60,000 series in a minute | 28 ms | 51 ms |
| One node is paused, as seen at the others | 22 ms | 52 ms, and 1.2 s at most |

None of 6,410 answers was wrong, and none of 70 pages false or missed. Some pages waited for the paused node, for up to 174 s.

## Not checked

- B2 and B14 at the sizes that they name, which need a machine to themselves.
- Power cuts, real S3, real senders, hours of load, and pairs whose halves have different timestamps.
- Work that crashes (X19 among the bugs), a bucket that loses a block or is a copy (D13, D15, D22), floods of handshakes, and a step of all clocks. No story has those faults, so their fixes have only their own tests.
- Most scenarios of page delay, and most of the exceptions X1 to X30. The list says which.
