# The promise check of 0.5

Date: 2027-01-10. Kind: record. Status: current.

Area: Checking the fixes

Someone who had written none of Tidemark brought [the list of promises](../test/promises/PROMISES.md) up to date with the brief and the manual, and ran both checkers with seeds that had not been used.
It favoured what earlier checks had left out: tenants that start narrow, real senders, gRPC, a standby, a restore with its senders, and a lost zone. Fixes were landing meanwhile, so each run has its own commit.

No acknowledged point was lost or doubled, and no complete answer was short or wrong. **Two runs had false and lost pages,** both by the known issue [U701](bugs/u701-a-cut-site-with-one-instance-pages.md).
One bug is new: [W2500](bugs/w2500-a-panel-of-a-resharded-pair-is-slow.md), a slow panel. One release was refused, also for the site of U701. Every other failure was the checker's, and [the changes to it](changed-tests/stories-that-had-fallen-behind.md) have a page.
The check was [repeated after the last fixes](#after-the-last-fixes).

| Of the 178 promises | | |
|---|---|---|
| Held | 148 | All others. The list names the known issues that break some of them in other cases |
| Held in part | 10 | B2, S10, S13, S15, S16, S17, R25, D11, D20, D23 |
| Broke | 7 | B1, B11, B14, G10, G11, G13, R17 |
| Not checked | 13 | G15, S12, S14, Q11, Q15, R20, D24, O15, O16, A13, T5, T6, T8 |

The list had columns for the checks at 18c2b0d and 2cd29d4a, which 62e58808 still has. Many of its exceptions had since been withdrawn or narrowed, and it now says which.

## How it was run

About ten runs at a time shared five cores, and most began only while those were under 68% busy. They were 65% busy on average, and 99% in the worst ten seconds. The disk was shared with other work.
So the loads were small: some 200 requests a second in the second checker, and mostly 2,000 series in the first. They say nothing about speed, or about power cuts.
The real senders were Prometheus, vmagent 1.151 and Collector 0.165, behind HAProxy. Their stories have tokens, and the others TLS as well. Upgrades are from 9bd76629.

## The false pages

`real-upgrade` cuts one of three sites off for 150 s, soon after the upgrade is finalized. The site's six pods paged as gone, and a breach during the cut never paged.
We first suspected the finalizing, as in [P650](bugs/p650-a-site-cut-in-the-first-seconds-after-finalizing.md). Two controls tell the causes apart:

| The site that is cut off | After an upgrade | With no upgrade |
|---|---|---|
| A Prometheus, whose pods all have one `instance` | False pages (412009) | False pages (412052) |
| A Collector, whose pods have none | Held (412051) | Not run |

So it is U701, which now has a marked test. The same site was awaited when its zone's node was cut off with it (`real-zone-split`). The site names itself in `X-Tidemark-Source`, so its team has done all that the manual asks.

In `real-two-of-five`, `tidemark release` got 409 when it named that site, which is not awaited as a source (412083). With a Collector as the site it succeeded (412054). The story also releases just as the nodes return, which the error names as another cause, and one run of each does not rule that out.

## Why seed 93008 failed

[That run](promise-check-of-narrow-tenants.md#the-first-checker) had 64 queries without an answer in 10 s, all of one tenant, on starved cores. We played its seed and flags four times, each on six cores of its own.
The table has the time of the largest tenant's panel, a `sum by (rack)` over about 7,000 series and 21 steps. That tenant is scraped by a pair, and the seed reshards it at 41 s and at 81 s.

| Commit | Setting | Median in the first 40 s | Median from 110 s on | Result |
|---|---|---|---|---|
| 9ae10d44, as then | Quiet | 0.11 s | 1.6 s | Kept |
| 9ae10d44 | 40 busy loops on the same cores | 0.89 s | 10.8 s | **75 `not-visible`.** The other five promises were kept |
| 62e58808 | Quiet | 0.09 s | 1.58 s | Kept |
| 62e58808 | Quiet, without `--pairs` | 0.04 s | 0.08 s | Kept |

It takes two causes. Starvation made that panel, and two other tenants' panels, seven to nine times as slow, which left the others under 2 s. And the resharding made this one 14 to 17 times as slow, which is W2500.
In the starved run, 49 of the 50 queries that took over 10 s after second 110 were sums of that tenant over many steps. The earlier guess, that it was only starvation, was half right. The earlier replay passed because 1.6 s is under 10.
Each row is one run. We did not starve 62e58808.

## What is new in the checker

| Story | What it judges |
|---|---|
| `standby` | Two clusters of different shapes, with faults in both and widenings. The link is cut for 20 s while the first takes writes, and that then dies or lives on. The standby is promoted, the old cluster returns and yields, follows, and takes over again |
| `restore-live` | `init --from` and `restore` while the senders write with their old tokens and a node is down. Nobody may be paged for the time since the backup |
| `long-windows` | Seven functions of windows of 75 to 200 s, recorded for 240 series and compared with the judge's own arithmetic, through late points and deletions |
| `starter` | `HostDown` for a dead host, and not for one that is stuck for 140 s |
| `--grpc` | The Collectors of a story with real senders use gRPC, through HAProxy in TCP mode |

The first `standby` judged only 30 complete answers of the standby. Its senders know no load balancer, so the faults held the watermark for four minutes, and nearly every read was rightly marked. It now reads at the watermark that it was last given.

**One thing is as documented, and may surprise.** A cluster that is restored from a backup calls its answers complete for the time since that backup, whose points it lacks. It knows that time, since it holds alerts for it, and a restore from a bucket does mark. That is the exception X39.

## The 99 runs of the second checker

Each is `test/promises/check.py STORY --seed SEED`. The stories that have no `--narrow` here are narrow by themselves.

| Commit | Seed | Story | Result |
|---|---|---|---|
| 62e58808 | 412001 | `storm --narrow` | Held |
| 62e58808 | 412002 | `upgrade --narrow --seconds 120` | Held |
| 62e58808 | 412003 | `widening --narrow` | Held |
| 62e58808 | 412004 | `roles --narrow --seconds 150` | Held |
| 62e58808 | 412006 | `recover --narrow --seconds 120` | Held |
| 62e58808 | 412007 | `real-zone-dark --narrow` | Held |
| 62e58808 | 412008 | `real-zone-split --narrow --seconds 200` | Held |
| 62e58808 | 412009 | `real-upgrade --narrow` | **Seven false pages, two lost ones and no notice: U701.** Its site was a Prometheus |
| 62e58808 | 412010 | `real-storm --narrow --seconds 150` | Held |
| 62e58808 | 412011 | `real-lagging --narrow` | Held |
| 62e58808 | 412013 | `panels --narrow` | Held |
| 62e58808 | 412014 | `budgets --narrow` | Held |
| 62e58808 | 412015 | `recover-marks --narrow` | Held |
| 62e58808 | 412016 | `from-bucket --narrow --seconds 120` | Held |
| 62e58808 | 412017 | `unseen-gaps --narrow --seconds 200` | Held |
| 62e58808 | 412018 | `pairs --narrow` | Held |
| 62e58808 | 412020 | `standby` | Failed L7 and L8 by our mistake: the record does not count Datadog's points. It held when judged again |
| 62e58808 | 412021 | `long-windows` | Held |
| 62e58808 | 412022 | `real-rolling --narrow --grpc` | Held |
| 62e58808 | 412023 | `restore-live` | Failed B13 by the judge's mistake. It held when judged again |
| 62e58808 | 412024 | `starter` | Held. The page came 112 s after the death |
| 62e58808 | 412025 | `storm --narrow --crowd --seconds 120` | Held. Of 200,575 small writes, at least 152,470 took the lane |
| 62e58808 | 412026 | `team --narrow` | Failed S2: the story took turns in three protocols. All else held |
| 62e58808 | 412027 | `guards --narrow` | The story stopped at a scope that it did not know |
| 62e58808 | 412028 | `deltas --narrow` | Held |
| 62e58808 | 412029 | `leap --narrow` | Held |
| 62e58808 | 412030 | `zone-wiped --narrow` | Held |
| 62e58808 | 412031 | `partition-lost` | Failed B13 by the judge's mistake. It held when judged again |
| 62e58808 | 412032 | `owing-recorder --narrow` | Held |
| 62e58808 | 412033 | `pager-trouble --narrow` | Held |
| 62e58808 | 412034 | `quotas --narrow` | Held |
| 62e58808 | 412035 | `grow --narrow --seconds 120` | Held |
| 62e58808 | 412036 | `commands --narrow` | Held |
| 62e58808 | 412037 | `downsampled --narrow` | Held |
| 62e58808 | 412038 | `old-copy --narrow` | Held |
| 62e58808 | 412039 | `late-split --narrow` | Held |
| 62e58808 | 412040 | `expiry --narrow` | Held |
| 62e58808 | 412041 | `transfer --narrow` | Held |
| 62e58808 | 412042 | `bad-entry --narrow` | The story stopped: it did not know the new kind of entry |
| 62e58808 | 412043 | `shared-bucket --narrow` | Held |
| 62e58808 | 412044 | `restore-live` | Held, with no reads in the first 30 s after the loss |
| 62e58808 | 412045 | `standby` | Held, now with reads at the standby's watermark |
| 62e58808 | 412046 | `guards --narrow` | Failed Q2: the story expected eight partitions. The answer took 0.7 s, and named one |
| 62e58808 | 412047 | `guards --narrow` | Held |
| e64b141f | 412048 | `many-tenants --narrow` | Held |
| 62e58808 | 412051 | `real-upgrade --narrow` | Held. Its site was a Collector |
| 62e58808 | 412052 | `real-uplink --narrow --seconds 150` | **Seven false pages and three lost ones, with no upgrade: U701.** Its site was a Prometheus |
| eaeba3d9 | 412054 | `real-two-of-five --narrow` | Held. Its site was a Collector |
| e64b141f | 412071 | `five --narrow --new-machines --seconds 120` | Held |
| e64b141f | 412072 | `edits-in-a-hold --narrow` | Held |
| e64b141f | 412073 | `late-full --narrow` | Held |
| e64b141f | 412074 | `alone --narrow --new-machines` | Held |
| e64b141f | 412075 | `remove-race removed-return --narrow` | Held |
| e64b141f | 412076 | `half-deleted rebirth overlap --narrow` | Held |
| e64b141f | 412077 | `revoked-paused revoked-restart stale-request --narrow` | Held |
| e64b141f | 412078 | `whole-requests reject-room --narrow` | Held |
| e64b141f | 412079 | `failing-rule edits --narrow` | Held |
| e64b141f | 412080 | `greedy crowded --narrow` | Held |
| e64b141f | 412082 | `real-balancer-down --narrow --grpc` | Held |
| e64b141f | 412083 | `real-two-of-five --narrow` | Failed R18: the release of a site with one `instance` got 409. Its pages were right |
| e64b141f | 412084 | `real-node-dark --narrow --grpc` | Held |
| e64b141f | 412085 | `real-token --narrow` | Held |
| e64b141f | 412090 | `bad-entry --narrow` | Held |
| e64b141f | 412091 | `team --narrow` | Held |
| e64b141f | 412092 | `purge --narrow` | Held |
| e64b141f | 412093 | `late-long-outage --narrow` | Held |
| e64b141f | 412100 | `upgrade-five --seconds 60 --narrow` | Held |
| e64b141f | 412101 | `recover-five --seconds 80 --narrow` | Held |
| e64b141f | 412102 | `late-small-sender --narrow` | Held |
| e64b141f | 412103 | `late-unreached --narrow` | Held |
| e64b141f | 412104 | `late-always --narrow` | Held |
| e64b141f | 412105 | `slow-machine --narrow` | Held |
| eaeba3d9 | 412106 | `alone-joined --narrow` | Held |
| eaeba3d9 | 412107 | `recover-behind --narrow` | Held |
| eaeba3d9 | 412108 | `recover-stale --narrow` | Held |
| eaeba3d9 | 412109 | `recover-choice --narrow` | Held |
| eaeba3d9 | 412110 | `recover-reset --narrow` | Held |
| eaeba3d9 | 412111 | `wipe-two --narrow` | Held |
| eaeba3d9 | 412112 | `grow-wipe --narrow` | Held |
| eaeba3d9 | 412113 | `grow-pause --narrow` | Held |
| eaeba3d9 | 412115 | `restore-defaults --narrow` | Held |
| eaeba3d9 | 412116 | `backup-cut --narrow` | Held |
| eaeba3d9 | 412117 | `downsampled-apart --narrow` | The story stopped: it waited for an estimate that it had not asked for. It was changed, and not run again |
| eaeba3d9 | 412118 | `fast-sender --narrow` | Held |
| eaeba3d9 | 412119 | `full-reshard --narrow` | Held |
| eaeba3d9 | 412126 | `overlap-slow --narrow` | Held |
| eaeba3d9 | 412127 | `revoked-lag --narrow` | Held |
| eaeba3d9 | 412128 | `revoked-replay --narrow` | Held |
| eaeba3d9 | 412129 | `stale-settings --narrow` | Held |
| eaeba3d9 | 412130 | `stale-pager --narrow` | Held |
| eaeba3d9 | 412131 | `stale-layout --narrow` | Held |
| eaeba3d9 | 412200 | `long-windows` | Held |
| eaeba3d9 | 412201 | `storm --narrow --crowd --seconds 120` | Held |
| eaeba3d9 | 412202 | `widening` | Held |
| eaeba3d9 | 412203 | `panels` | Held |
| eaeba3d9 | 412204 | `real-zone-dark --narrow --grpc` | Held |
| 9901e906 | 412206 | `standby` | Held |
| 9901e906 | 412207 | `restore-live` | Held |
| 9901e906 | 412208 | `outgrown` | Held. The cluster widened the tenant by itself |

## The 8 runs of the first checker

Each is `tidemark-lab verify --seed SEED`.

| Commit | Seed | Flags | Points | Real pages | Result |
|---|---|---|---|---|---|
| 62e58808 | 412005 | `--scenario upgrade --bucket --delete --block-duration 2s --pairs --items --speed 3` | 93,560 | 58 | Kept |
| 62e58808 | 412012 | `--scenario zone-down --speed 3 --bucket --block-duration 10s --pairs --items` | 69,080 | 49 | Kept |
| 62e58808 | 412019 | `--scenario widening --speed 2 --pairs --delete` | 75,060 | 42 | Kept |
| e64b141f | 412070 | `--faults wipe,amnesia,old-disk,relapse,bit-rot,kill-all,full-disk,stalled-disks --bucket --block-duration 5s --delete --items --duration 2m --speed 3` | 98,540 | 58 | Kept |
| e64b141f | 412081 | `--scenario three-failures --speed 3` | 145,040 | 60 | Kept |
| e64b141f | 412086 | `--scenario rolling-restart --speed 1` | 32,310 | 15 | Kept |
| e64b141f | 412087 | `--faults wrong-date,clock-ahead,clock-behind,bucket-down,bucket-slow,bucket-damaged,outstay,kill --nodes 4 --bucket --block-duration 5s --items --duration 2m --speed 3` | 91,870 | 58 | Kept |
| 9901e906 | 412209 | `--duration 90s --items --varied --pairs --delete --bucket --block-duration 5s` | 239,190 | 123 | Kept |

Two more short runs on eaeba3d9 held: `transfer --narrow` with seed 412300, and `verify --duration 20s --faults kill,lossy,deaf` with seed 412301.

## What was not checked

- Speed, power cuts, S3, more than seven nodes in a cluster, and hours of load.
- A widening after 48 minutes or for lack of memory, a real SDK, and a real Datadog Agent.
- A standby of single tenants, with real senders, or behind a load balancer.
- Most stories on the last commit. Decoding, reads and holds were all changed during the check.
- The stories that the table does not name, and the scenarios of page delay.

## After the last fixes

Someone else, who had written none of Tidemark either, read 73 more runs on 14cf260d, with seeds that had not been used. **All 73 held. None failed, none was unfinished, and none was run twice.**
No result in the list of promises changes. **The seven that broke are still broken,** since these runs could not show their two bugs:

- U701 needs a long cut of a site with one `instance`. `real-uplink` and `real-two-of-five` were left out for their length, and the seed of `real-upgrade` was chosen so that its site is a Collector. That of `real-zone-split` was one too.
- W2500 breaks a bound of 200 ms, and the checkers allow 10 s. Seed 514503 has the flags of 93008, and its slowest query with a majority took 1.84 s.

### The load

Up to 42 runs at a time shared 32 cores for ten minutes. The machine was 46% busy on average, the idle end included, and 67% in the worst ten seconds. In one sampled minute, the 20 cores with most of the runs were 63 to 80% busy.
Each cluster's load was small, as before: 20,000 series in the first checker's two largest runs. Upgrades are from 9bd76629.

The first checker had 4.0 million points acknowledged, made 120,893 queries and expected 539 real pages. The second recorded 286 faults, 209,889 writes and 111,479 reads, and named 143 of the 178 promises as judged.
Of the other 35, 13 were not checked before either, and one is B14. The remaining 21 rest on the first checker, on stories that judge them under other ids, or only on the earlier runs, as D12 and O17 do.

### What these runs do not show

- **Five faults were asked for and not drawn:** `old-disk`, `bit-rot` and `stalled-disks` in 514010, `clock-ahead` in 514050, and `failover` in 514503. Seed 514504 did play `bit-rot`, and 514020 `failover` and one stalled disk.
- `late-unreached` recorded no page, which is right. But it has no true page as a control, so it would also hold if its rule never ran.
- In 514050, 438 queries were marked or failed with a live majority. The checker allows that for old points while the bucket is in trouble (X23), and it did not object. We did not read them one by one.
- A run that holds deletes its record, so we read the verdicts and their counts, and judged no record again.
- No run was aimed at the open bugs W2100, W2102 and W2150. The first three items of [the list above](#what-was-not-checked) still stand.

### The 64 runs of the second checker

The counts are of the record's entries. *Pages* are notifications, with repeats and notices. *Claims* are a story's own verdicts, beside the judge's.
*Faults* leaves out what a story does by its own steps: `real-balancer-down` kills the load balancer, `real-zone-dark` darkens a zone, and `real-lagging` stalls a partition.
`edits`, `rebirth`, `overlap`, `remove-race`, `greedy` and `crowded` record none either, and test edits, races and abuse.

| Seed | Story | Faults | Reads and answers | Pages | Claims | Result |
|---|---|---|---|---|---|---|
| 514001 | `leap --narrow` | 4 | 2,364 | 314 | 228 | Held |
| 514003 | `real-balancer-down --narrow --grpc` | 0 | 142 | 204 | 149 | Held |
| 514004 | `quotas --narrow` | 5 | 48 | 10 | 114 | Held |
| 514005 | `widening` | 6 | 1,659 | 51 | 897 | Held |
| 514007 | `team --narrow --seconds 120` | 8 | 10,057 | 409 | 2,928 | Held |
| 514008 | `zone-wiped --narrow` | 1 | 17 | 0 | 2 | Held |
| 514009 | `unseen-gaps --narrow --seconds 200` | 8 | 0 | 312 | 65 | Held |
| 514011 | `roles --narrow --seconds 150` | 15 | 11,354 | 694 | 69 | Held |
| 514012 | `late-unreached --narrow` | 1 | 0 | 0 | 2 | Held |
| 514013 | `real-zone-dark --narrow` | 0 | 131 | 660 | 255 | Held |
| 514014 | `transfer --narrow` | 2 | 3 | 0 | 6 | Held |
| 514015 | `pairs --narrow` | 7 | 2,167 | 4 | 37 | Held |
| 514016 | `revoked-paused revoked-restart stale-request --narrow` | 8 | 12 | 0 | 12 | Held |
| 514017 | `long-windows` | 4 | 18 | 0 | 1,688 | Held |
| 514018 | `late-split --narrow` | 1 | 0 | 10 | 2 | Held |
| 514019 | `failing-rule edits --narrow` | 3 | 22 | 153 | 39 | Held |
| 514021 | `storm --narrow --crowd --seconds 120` | 4 | 8,779 | 369 | 43 | Held |
| 514022 | `edits-in-a-hold --narrow` | 4 | 0 | 12 | 9 | Held |
| 514023 | `guards --narrow` | 1 | 2 | 0 | 769 | Held |
| 514024 | `standby` | 8 | 3,892 | 106 | 779 | Held |
| 514025 | `purge --narrow` | 3 | 1 | 0 | 4 | Held |
| 514026 | `downsampled --narrow` | 2 | 323 | 0 | 245 | Held |
| 514027 | `alone --narrow --new-machines` | 1 | 2 | 0 | 2 | Held |
| 514028 | `real-rolling --narrow --grpc` | 6 | 139 | 2,184 | 399 | Held |
| 514029 | `deltas --narrow` | 7 | 1 | 0 | 1,061 | Held |
| 514030 | `late-always --narrow` | 5 | 0 | 10 | 7 | Held |
| 514031 | `bad-entry --narrow` | 1 | 1,389 | 0 | 30 | Held |
| 514032 | `restore-live` | 2 | 762 | 16 | 406 | Held |
| 514033 | `recover --narrow --seconds 120` | 6 | 5,885 | 258 | 20 | Held |
| 514034 | `grow --narrow --seconds 60` | 7 | 10,056 | 537 | 47 | Held |
| 514035 | `alone-joined --narrow` | 1 | 2 | 0 | 2 | Held |
| 514036 | `owing-recorder --narrow` | 3 | 166 | 12 | 7 | Held |
| 514037 | `real-zone-split --narrow --seconds 160` | 1 | 134 | 660 | 219 | Held |
| 514038 | `storm --seconds 120` | 6 | 9,621 | 392 | 38 | Held |
| 514039 | `partition-lost` | 1 | 392 | 72 | 227 | Held |
| 514040 | `recover-five --seconds 80 --narrow` | 3 | 5,854 | 380 | 26 | Held |
| 514041 | `panels` | 6 | 10,059 | 0 | 13,005 | Held |
| 514042 | `half-deleted rebirth overlap --narrow` | 2 | 14 | 0 | 28 | Held |
| 514043 | `from-bucket --narrow --seconds 120` | 3 | 2,064 | 36 | 6 | Held |
| 514045 | `standby` | 8 | 4,134 | 127 | 815 | Held |
| 514046 | `real-lagging --narrow` | 0 | 132 | 367 | 154 | Held |
| 514047 | `old-copy --narrow` | 1 | 10 | 0 | 9 | Held |
| 514048 | `late-small-sender --narrow` | 1 | 0 | 10 | 2 | Held |
| 514051 | `real-storm --narrow --seconds 150` | 8 | 140 | 472 | 215 | Held |
| 514052 | `whole-requests reject-room --narrow` | 23 | 3,716 | 20 | 1,073 | Held |
| 514053 | `expiry --narrow` | 5 | 298 | 0 | 528 | Held |
| 514054 | `starter` | 7 | 0 | 4 | 11 | Held |
| 514056 | `real-node-dark --narrow --grpc` | 1 | 122 | 457 | 226 | Held |
| 514057 | `pager-trouble --narrow` | 2 | 0 | 2,468 | 6 | Held |
| 514058 | `greedy crowded --narrow` | 0 | 7,867 | 357 | 20 | Held |
| 514059 | `budgets --narrow` | 6 | 1 | 32 | 939 | Held |
| 514060 | `late-full --narrow` | 1 | 0 | 6 | 2 | Held |
| 514061 | `remove-race removed-return --narrow` | 1 | 17 | 0 | 5 | Held |
| 514066 | `real-upgrade --narrow` | 5 | 97 | 938 | 345 | Held |
| 514067 | `upgrade --narrow --seconds 120` | 14 | 10,144 | 439 | 28 | Held |
| 514068 | `recover-marks --narrow` | 7 | 195 | 0 | 207 | Held |
| 514069 | `five --narrow --new-machines --seconds 120` | 6 | 9,978 | 442 | 47 | Held |
| 514070 | `commands --narrow` | 5 | 1 | 0 | 161 | Held |
| 514071 | `recover-behind --narrow` | 1 | 1 | 0 | 1 | Held |
| 514501 | `outgrown` | 3 | 518 | 39 | 282 | Held |
| 514502 | `grow-wipe --narrow` | 6 | 6 | 0 | 12 | Held |
| 514505 | `many-tenants --narrow` | 5 | 3,913 | 686 | 7 | Held |
| 514506 | `downsampled-apart --narrow` | 6 | 63 | 0 | 45 | Held |
| 514507 | `recover-stale recover-choice recover-reset stale-layout --narrow` | 8 | 58 | 0 | 21 | Held |

### The 9 runs of the first checker

| Seed | Flags | Faults played | Points | Queries | Real pages | Result |
|---|---|---|---|---|---|---|
| 514002 | `--scenario rolling-restart --speed 1` | 3 rolling-restart | 32,230 | 9,464 | 18 | Kept |
| 514006 | `--scenario upgrade --bucket --delete --block-duration 2s --pairs --items --speed 3` | 1 finalize, 1 late-roll-back, 3 roll-back, 3 rolling-restart, 6 upgrade | 93,000 | 12,573 | 64 | Kept |
| 514010 | `--faults wipe,amnesia,old-disk,relapse,bit-rot,kill-all,full-disk,stalled-disks --bucket --block-duration 5s --delete --items --duration 2m --speed 3` | 1 amnesia, 1 full-disk, 1 kill-all, 1 relapse, 1 wipe | 107,340 | 14,959 | 67 | Kept |
| 514020 | `--scenario three-failures --speed 3` | 1 burst, 1 failover, 1 stalled-disk | 153,540 | 13,011 | 51 | Kept |
| 514049 | `--scenario widening --speed 2 --pairs --delete` | 1 isolate, 1 kill, 1 kill-all, 3 reshard | 75,230 | 17,017 | 35 | Kept |
| 514050 | `--faults wrong-date,clock-ahead,clock-behind,bucket-down,bucket-slow,bucket-damaged,outstay,kill --nodes 4 --bucket --block-duration 5s --items --duration 2m --speed 3` | 2 bucket-damaged, 2 bucket-down, 1 bucket-slow, 1 clock-behind, 1 kill, 2 outstay, 1 wrong-date | 99,100 | 15,200 | 59 | Kept |
| 514055 | `--scenario zone-down --speed 3 --bucket --block-duration 10s --pairs --items` | 1 zone-down | 71,820 | 15,335 | 51 | Kept |
| 514503 | `--duration 90s --panels --delete --pairs --series 20000 --block-duration 30s --faults reshard,kill,pause,isolate,wipe,failover,backup --nodes 5` | 3 backup, 1 isolate, 1 kill, 1 pause, 2 reshard, 1 wipe | 1,105,620 | 12,219 | 65 | Kept |
| 514504 | `--duration 90s --items --varied --series 20000` | 1 bit-rot, 1 burst, 1 drain, 1 flood, 1 full-disks, 1 join, 1 receiver-down, 1 refuse, 1 reshard, 1 restart-all, 1 shatter | 2,304,000 | 11,115 | 129 | Kept |
