# The promise check at version 11

Date: 2027-01-10. Kind: record. Status: replaced by [the next check](promise-check-of-0.5.md).

Area: Checking the fixes

Someone who had written none of this version's code ran both checkers and an outside one, with seeds that had not been used. Fixes were landing meanwhile, so each run has its own commit.
The loads were small, three runs went at a time, and the machine's 32 cores had a load of 30 to 150.

No acknowledged point was lost, doubled or missing from a complete answer about its time. No page was lost, and every refusal could be retried. One run ended without an alert's resolution, probably too soon. Three bugs showed, all in stories that were written for this check:

| Bug | What | In 9bd76629 | Now |
|---|---|---|---|
| [U900](bugs/u900-the-first-answers-after-a-leap-are-empty.md) | Queries that name no time are empty and unmarked for 30 s after a restart with fast clocks | For as long as the clocks are wrong | Open |
| [U901](bugs/u901-a-new-leader-paged-for-the-records-of-a-gap.md) | A new leader paged for the records of a gap that was filled in time | It has no confirmation, so this was not run | Fixed |
| [U902](bugs/u902-a-range-of-records-pages-for-a-filled-gap.md) | So does an alert on a range of records, even with no fault | The same | Open |

[The list of promises](../test/promises/PROMISES.md) has new rows for this version. R22, R23 and O17 held. Q13 broke by U900, and R21 by U901 and U902. Of D20 only the marks were judged, of S14 only the second values, and D21 not at all.

## The first checker

Each is `tidemark-lab verify --seed SEED` with the flags below. A mix has `--duration 2m`, and *blocks* stands for `--block-duration 2s --bucket`. An upgrade is `--scenario upgrade` from 9bd76629: forward, back, forward again, and finalized.
Confirmation is in every commit from 2a9c8d81 on. A plus marks a commit with the fix of U901 on top.

| Commit | Seed | Flags | Points | Real pages | Result |
|---|---|---|---|---|---|
| aa6ac1d7 | 9101 | Upgrade, blocks, `--delete --pairs --items` | 125,920 | 69 | Kept |
| aa6ac1d7 | 9102 | `--pairs --faults slow-disk,stalled-disk,starve,stutter,lossy,refuse,stall-partition,failover` | 111,370 | 83 | Kept |
| aa6ac1d7 | 9104 | Blocks, `--delete --faults wipe,amnesia,old-disk,relapse,hidden-relapse,late-mount,kill-all` | 156,790 | 81 | Kept. It never got to `wipe` |
| aa6ac1d7 | 9105 | `--items --faults wrong-date,wrong-date-and-kill,clock-ahead,clock-behind,kill-all` | 121,800 | 86 | Kept |
| 9d220299 | 9119 | `--varied --items` | 227,760 | 169 | Kept |
| 9d220299 | 9117 | Upgrade, blocks, `--nodes 5 --delete --pairs --varied` | 144,470 | 169 | Kept |
| ac776c1e | 9108 | Blocks, `--nodes 5 --pairs --panels --faults kill,pause,bucket-down,bucket-slow,slow-reads,late-calls,reshard,slow-disk` | 107,790 | 86 | Kept |
| d0d6dda9+ | 9125 | Upgrade, blocks, `--delete --pairs --items` | 112,840 | 73 | Kept |
| d0d6dda9+ | 9124 | Blocks, `--pairs --delete --items` | 3,180,010 | 90 | Kept |

## The second checker

Each is `test/promises/check.py STORY --seed SEED`.

| Commit | Seed | Story | Result |
|---|---|---|---|
| aa6ac1d7 | 9103 | `upgrade --seconds 160` | Held |
| 21625d15 | 9111 | `many-tenants` | Held, but for the story's own mistake (below) |
| 21625d15 | 9112 | `leap` | **U900,** in 46 answers, and the same mistake. All 12 pages were right |
| 9bd76629 | 9112 | `leap` | 142 such answers. All 12 pages were right |
| 21625d15 | 9113 | `deltas recover-choice alone recover-reset` | Held |
| 2e3fd59c | 9114 | `slow-machine` | Held. Both nodes were found to be slow |
| 2e3fd59c | 9107 | `recover --seconds 120` | Held |
| 2a9c8d81 | 9115 | `many-tenants --faults stalled,slow,broken,stalled` | Held, with 80 pages. Tenants were held for `intake_behind` |
| 9d220299 | 9118 | `storm --seconds 170` | Held |
| 9d220299 | 9120 | `unseen-gaps --seconds 200` | **U901** |
| ac776c1e | 9121 | `many-tenants --faults stalled,stalled` | Held, with 40 pages. Tenants were held for `overload` |
| ac776c1e | 9109 | `pairs` | Held |
| e572451f, with a draft of that fix | 9116 | `recover-behind guards recover-stale recover-marks old-copy restore-defaults` | Held |
| 3666a4a1+ | 9120 | `unseen-gaps --seconds 200` | Held |
| 3666a4a1+ | 9122 | The same, with one more group: `min_over_time(hosts:count[30s]) < 4` every 30 s | The story held. That alert paged falsely in two tenants of eight: **U902** |
| 3666a4a1+ | 9123 | `upgrade --seconds 120` | **Failed R10:** three spells of one alert were not resolved at the pager's receiver (below). All else held |

**The failure of R10** seems to come from a story that ended too soon. Faults had held the tenant for 220 s, and its late spells were then shown in turn, each for as long as it had fired. Spells that follow each other are one incident at the receiver, which hears nothing in between.
The record has three such incidents that ended, after 33, 31 and 20 s, and their spells add up to 34, 32 and 20 s. The fourth began 294 s into the run with spells of 70 s, so its end was due at about 364 s. The story stops once no new page has come for 35 s, which was at 348 s.
`ALERTS` had every spell's right end. We did not see that resolution arrive, did not run it on 9bd76629, and left the story as it is. Its wait should be for the spells that are still to be shown.

The four new stories are `many-tenants`, `leap`, `slow-machine` and `unseen-gaps`. The stories of recoveries [have one more step](changed-tests/stories-confirm-their-tokens.md).

Our mistakes: the first two stories read all of a tenant's series, so the judge took `ALERTS` for points that nobody had sent. Every such case in both records was one of those, and they now read only the hosts' metric.
And it took three tries to reach the hold for all tenants, which needs a thousand refused tenants at one node. Senders that chose any node were spread too thin, and five series in four partitions had only about 990 refused.

## The outside checker

It ran 2e3fd59c with seed 9106: three nodes behind HAProxy, 60 agents, blocks of 10 s, and 200 s of kills, pauses, cuts, lost packets, old and empty disks and reshardings.
It found nothing wrong in 4.4 million comparisons of points and 818 of pages. Of its 116 checks one failed, which expects complete answers from a restored bucket. Those are [now marked on purpose](open-recoveries.md).

## What was not checked

- Real senders: no story named `real-*` ran, and no scenario of page delay. So nothing here says how late pages are at true speed.
- A real overload of the processors, and so the budget for early passes at its limit and the room for a slow leader's writes when it is full. The 1,300 tenants made about 130 writes a second.
- Recording rules and deletions during an open recovery, a restore with its senders, and `init --from`.
- Two writers of one series, Datadog, power cuts, S3, and any cluster of over five nodes.
- The stories that the tables do not name. `recover-five` was changed and not run.
- Most runs came before the day's last fixes.

## After the last fixes

One of the authors then ran `tidemark-lab verify --speed 5` six times on 38605726, side by side on an otherwise idle machine. Each kept all six promises.

| Seed | Flags |
|---|---|
| 770101 | `--duration 90s` |
| 770102 | `--duration 90s --nodes 5` |
| 770103 | `--duration 90s --pairs --varied` |
| 770104 | `--duration 90s --bucket --delete --block-duration 2s` |
| 770105 | `--duration 90s --items` |
| 770106 | `--scenario upgrade --bucket --delete --block-duration 2s`, from 9bd76629 |
