# The promise check of narrow tenants

Date: 2027-01-10. Kind: record. Status: current.

Area: Checking the fixes

A second reader, who had written none of them, checked [narrow tenants](narrow-tenants.md), the parts of panels that replicas keep, [rows](rows.md), [the shelf](rules-on-the-shelf.md) and [series budgets](series-budgets.md)
against [the list of promises](../test/promises/PROMISES.md), on real processes and with new seeds. The machine's 32 cores had a load of 50 to 160, and two clusters ran at a time.
No point was lost or doubled, no complete answer was short, and no page was false or lost. **One run broke the promise of an answer in 10 s,** on starved nodes. Every run is below. The stories' `--faults` are in the last section.

The second checker gave every tenant eight partitions, so the new default had never met it. `--narrow` now leaves the default alone, and six stories are new.

## The second checker

Each is `test/promises/check.py STORY --narrow --seed SEED`. The upgrades are from 9bd76629, so their tenants begin on eight partitions.

| Commit | Seed | Story | Faults | What it covers | Result |
|---|---|---|---|---|---|
| 61b4b01e | 93001 | `five --seconds 120` | 6 | All clients, with reshardings, backups and restores. Two nodes have no replica of a narrow tenant | Held |
| 61b4b01e | 93002 | `upgrade --seconds 100` | 14 | A rollback, and empty disks before and after finalizing | Held |
| 9ae10d44 | 93010 | `upgrade-five --seconds 60` | 15 | The same on five nodes | Held |
| 4edeeaa8 | 93007 | `recover-five --seconds 80` | 4 | Two nodes of five are lost | Held |
| 9ae10d44 | 93009 | `recover-reset` | 2 | Its tenants name their own width | Held |
| 73691573 | 93003 | `widening` | 6 | 12 widenings of five tenants, beside one that stays narrow. Then a restore onto another shape | Held |
| 9ae10d44 | 93013 | `widening` | 6 | The same, with only kills, pauses, cuts and an empty disk | Held |
| 4edeeaa8 | 93006 | `outgrown` | 3 | 2.2 million series. The cluster had widened the tenant to four by the end of the first fault | Held |
| 9ae10d44 | 93012 | `partition-lost` | 1 | All replicas of a narrow tenant's partition, which is a widened one's first. `--reset` and a restore | Held, but see below |
| 9ae10d44 | 93018 | `partition-lost` | 1 | The same, kept in order to read its pages | Held, but see below |
| 79f673d8 | 93019 | `partition-lost` | 1 | The same, with the stricter judge | Held |
| 73691573 | 93004 | `panels` | 6 | 2,947 refreshes. The busiest node used its kept parts only 62 times, so the past now changes a third as often | Held |
| 79f673d8 | 93011 | `panels` | 6 | 2,665 refreshes, and at least 604 uses | Held |
| 79f673d8 | 93020 | `panels` | 5 | 2,042 refreshes, now also of a pair whose halves come and go, and at least 348 uses | Held |
| 4edeeaa8 | 93005 | `budgets` | 6 | 494 requests got 400, and none was the other job's | Held |

In `widening`, `outgrown` and `partition-lost`, a tenant has default settings, plain series, a pair, OTLP deltas, and Datadog's gauges, counts and host tags. Seven expressions have one right value at every second.
Each is read at every step, recorded by a rule, and alerted on. In the first and last, a host also breaches for 10 s as its tenant is widened.

**A mistake of the checker.** It first took any notification for a page. After a recovery, an alert that is only listed in `TidemarkRecovered` is still resolved, which looked like false pages, and let a listed breach pass for a paged one.
It now counts only those that fire. Seeds 93003, 93006, 93012 and 93018 were judged the old way, so they show less about lost pages. In the kept record of 93018, the narrow tenant had no false page.

**Two things that are as documented, and may surprise.** A real breach that began 6 s after a recovery, and lasted 10 s, was listed and not paged. And a job that was held at a budget of 100 had 191 series after a resharding, since that doubles the budget.

## The first checker

| Commit | Seed | Flags of `tidemark-lab verify` | Points | Real pages | Result |
|---|---|---|---|---|---|
| 9ae10d44 | 93008 | `--duration 90s --panels --delete --pairs --series 20000 --block-duration 30s --faults reshard,kill,pause,isolate,wipe,failover,backup --nodes 5` | 1,826,730 | 61 | **64 `not-visible`.** The other five promises were kept |
| 79f673d8 | 93014 | `--duration 60s --items --varied --panels --nodes 4 --bucket --block-duration 30s --faults reshard,kill,wipe,old-disk,stall-partition,edit-rules,old-catalog` | 97,260 | 89 | Kept. It is far lighter, and no replay of the first |

In 93008, queries timed out after the last fault, or were refused with "more work than it can do in time". Those that we read were all one tenant's. The five nodes shared six cores with other work, at a load of 158.
The kernel's counters for three of them had 11 to 12 s of waiting for a core for each second of running. A profile was half scans, and no query's goroutine had been blocked for a minute.
That looks like starvation, but **it is not shown**. A replay on cores of its own was queued, and withdrawn when they did not come free. That is the next step, beside the same seed on c8a3432e.

## What was not checked

Widening after 48 minutes or for a lack of memory, and a fault at the very moment at which the cluster widens a tenant by itself. Real senders. A restore of a narrow tenant from a bucket.
The end of a budget's doubling. Whether a text was really read from the shelf: the stories on five nodes only make that likely.

## The faults that were named

| Seed | `--faults` |
|---|---|
| 93001 | `kill,reshard,pause,reshard,isolate,reshard,wipe,reshard,kill-all,stuck-sender` |
| 93002 | `kill,wipe,pause,isolate,restart,reshard` |
| 93007 | `reshard,kill,reshard,pause` |
| 93010 | `kill,wipe,restart,reshard` |
| 93013 | `isolate,pause,kill,isolate,pause,wipe` |
| 93020 | `pause,kill,isolate,wipe,kill` |

## The replay of 93008

The same seed and flags ran once on 218a78eb, on six cores that little else used. All six promises were kept, over 1,207,600 points and 60 real pages. That fits starvation, but does not show it: a seed fixes the faults and not their timing, and the code was newer. It was not run on c8a3432e.

## After the last fixes

Another reader ran `tidemark-lab verify` four times on fd2f5d0a, side by side on eight cores each. All six promises were kept in each.

| Flags | Seed | Points | Real pages |
|---|---|---|---|
| `--scenario widening --speed 2` | 731902 | 74,470 | 39 |
| `--scenario zone-down --speed 3` | 731914 | 74,570 | 48 |
| `--scenario overload --speed 2` | 731927 | 537,610 | 32 |
| `--nodes 5 --panels --pairs --delete --duration 90s` | 731938 | 1,338,300 | 69 |

They were short and light, on fast clocks, with 16 partitions. They had no empty or old disk, power cut, wrong clock, bucket, upgrade or real sender.
