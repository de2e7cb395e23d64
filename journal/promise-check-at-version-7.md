# The promise check at version 7

Someone who had written none of Tidemark checked [the list of promises](../docs/promises.md), as [last time](promise-check-at-version-6.md), with `tidemark-lab verify` and [the second checker](../test/promises/README.md), and with new seeds.
Every node was a process of its own. No run that failed was played again in the hope that it would pass.

## The early runs

These ran on the server of 5b0c127d, before any fix of cluster version 7, to find bugs while there was time to fix them. They began with what the last check had left out, and with the stories about recovery and buckets.
The runs shared four cores, and had their disks in memory. A run was started only while over 40% of the cores' time was idle. Builds and tests shared those cores, so the idle time still fell below 10% for about 7 minutes of 46. We traced no failure to that.

### What broke

| Bug | Promises | What was seen |
|---|---|---|
| [L12](bug-l12-a-node-that-began-alone.md) | B5, B6, B10, G1, G2, G4, G6, G18, R1, P1, O5, O11 | As last time, a first node without a `--join` lost its disk and its peers file, and served the empty disk as complete |
| [P16](bug-p16-a-lone-tenant-that-reaches-nothing.md) | B1, B11 | As last time, a false page when no sender of the only tenant reached any node |
| [P67](bug-p67-a-list-from-newcomers-was-marked-late.md), new, and fixed since | Q2 | Every list of rules that only new replicas answered took 4 s to be marked. No checker judges that, and we saw it in [a case that we played again](#cases-that-were-played-again) |
| [P66](bug-p66-requests-that-were-called-off-counted-as-failures.md), new, and fixed since | None | A healthy S3 bucket had one read in eight counted as a failure |

No run met [P50](bug-p50-a-settled-resharding-refuses-a-bad-request.md), or any other known issue of that commit. The stories do not aim at most of them.

### What had not been checked

- **`recover-five` with wipes on new machines** held, with no other kind of fault to draw.
- **`crowded`** draws no faults at all, so no seed could have given it a wipe. We wrote a variant in which the stranger goes on opening connections through three wipes on new machines. It held.
- **The marks of a recovery after a restore from the bucket, and in remote reads.** We gave a variant of `recover-marks` a bucket, and restored from that. Queries were marked, and sampled and streamed remote reads got a 503 that names `loss_accepted_until`. So it was at the survivor, after two nodes had joined, and in the restored cluster through a wipe and a kill of all. Once the loss was accepted, all were answered.
  The run failed on one claim, that the nodes are ready three minutes after the recovery. Our variant had itself stopped them for good before it asked.

Neither variant is in the repository.

### Cases that were played again

| Bug | Case | Result |
|---|---|---|
| [P34](bug-p34-an-election-marks-a-list-of-rules.md) | `storm` with seed 530302 | held |
| [P61](bug-p61-newcomers-confirm-a-list.md) | The only voter is killed as two newcomers catch up. Three runs, after two in which our script never got the newcomers to join | Every list was marked, but late: P67. Without the fix, none was marked |
| [D56](bug-d56-a-healthy-bucket-counted-failures.md) | Three nodes seal into a healthy bucket, which is later taken away. One run with a folder, and one with S3 | The judge found nothing in either record. With S3 the metric was wrong: P66 |
| [D57](bug-d57-a-snapshot-hid-a-deletion-from-origins.md) | A leader misses a deletion, catches up from a snapshot and leads again | Every answer was right. Without the fix, two deltas that counted got 400 |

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
