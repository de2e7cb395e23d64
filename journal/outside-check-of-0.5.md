# The outside check of 0.5

Date: 2027-01-10. Kind: record. Status: current.

Area: Checking the fixes

An outside check recorded what clients sent to f5a61808 (release 0.5.0) and got back while nodes failed, and judged that record against [the promises](../test/promises/PROMISES.md).
It began with the 70 promises that no earlier outside record had checked. It found six new bugs, [G100](bugs/g100-a-returning-node-rejects-series-of-an-empty-tenant.md) to [G105](bugs/g105-repeated-short-outages-hold-alerts-without-end.md), and one of them lost acknowledged samples. It ran before the fixes of 0.6.0, and says nothing of those. [Its leads](leads-of-0.5.md) have their own page.

The nodes were unchanged, and had the default timing: a lateness of 15 s and a retry horizon of 90 s. Tenants started on one partition, but for a few that the stories widened. All runs were small, and shared three cores.
The runs a1, b1, c1, c2 and r2 shortened `--block-duration`. The runs r1, r2 and p1 used an earlier outside checker. The others used a new one, whose checks were not tried on forged records. Neither checker is in this repository.

## Runs

| Run | Seed | Nodes, partitions | Faults | Record |
|---|---|---|---|---|
| a1 | 710301 | 3, 64 | 12: kills, stops, pauses, cuts | 9,241 requests |
| b1 | 710402 | 3, 512 | 38 in 25 minutes, of 15 kinds, also wiped and old disks, storms, lossy links and kills of two and all | 56,729 requests |
| c2 | 710705 | 6 storage and 3 other roles, 32, TLS | 12, with three losses of the catalog, and two storage nodes paused for 90 s | 19,810 requests |
| d2 | 710806 | 3, 16, with a standby and a source of backups | 30 | 6,416 requests, 12 takeovers, 10 restores |
| r1 | 710101 | 3, 512, HAProxy | 16 | 58,527 good writes, 11.1 million points compared |
| r2 | 710907 | 5, 32, S3, HAProxy | 11, with damage, lost majorities, a drain and a resharding | 36,712 good writes, 8.1 million points compared |
| p1 | 710202 | 3, 512, pagers and Alertmanager | 11 | 73,738 points, 4,295 answers, 2,404 pages |

c1 (710503) and d1 (710604) ended early for the harness's own faults, and are not counted.

**No acknowledged sample was lost except by [G102](bugs/g102-a-removed-retention-rule-deletes-later-writes.md).** In r1, r2 and the new checker's runs no absence paged falsely.

## What broke

The first column has the ids of promises, and the second those of bugs.

| Promise | Bug | Seen |
|---|---|---|
| B6 B17 G2 T6 O10 | **[G102](bugs/g102-a-removed-retention-rule-deletes-later-writes.md)** | A sample written after a retention rule's removal was missing in 47 of 611 answers (each loss is read at two or three nodes). Many had no fault |
| S25 S10 B15 O10 | **[G101](bugs/g101-a-woken-node-writes-by-old-settings.md)** | 8 of 4,479 sums doubled, 7 of 608 exemplars were dropped, and 6 queries met a lifted limit or block. The script also pages falsely |
| L1 L3; by script S2 T6 T7 D3 B16 | **[G100](bugs/g100-a-returning-node-rejects-series-of-an-empty-tenant.md)** | In p1 a tenant went from 5 of 5 series to 9 in a rolling restart. T9 failed once after a restart of all nodes, probably likewise |
| R31 R16 | **[G105](bugs/g105-repeated-short-outages-hold-alerts-without-end.md)** | In b1 a watermark stood for over 14 minutes. 11 pages in b1 and d2 had not come within the checker's 240 or 420 s, probably for that. Those tenants were then deleted, so it is not known whether they would have come |
| B7 G3 S9 S25 | **[G103](bugs/g103-a-retry-across-a-change-of-naming-counts-twice.md)** | By script only |
| S2 T6 T7 G16 S25 | **[G104](bugs/g104-a-change-of-naming-rejects-running-series.md)** | By script only |
| B7 B12 | [A8](bugs/a8-deltas-count-twice-if-a-collector-batches.md), [A9](bugs/a9-a-retried-influx-line-without-a-timestamp.md), [Y9](bugs/y9-deltas-of-one-series.md) | 22 of 22 tries each, in p1 |
| R32 | [T710](bugs/t710-an-outside-alertmanager-mutes-by-the-present.md), [U1501](bugs/u1501-a-late-page-that-was-muted-throughout.md) | 41 of 112 alerts that were muted throughout paged at Alertmanager |
| P1 P11 | Like [E222](bugs/e222-a-silenced-alert-pages-while-its-end-is-confirmed.md) or [E280](bugs/e280-a-silenced-alert-that-is-kept-firing-pages.md), not traced | 1 of 26 muted alerts paged at the pager |
| P8 | Like [E284](bugs/e284-an-inhibited-alert-outlives-its-inhibitor.md) or [U1502](bugs/u1502-an-inhibitor-whose-rule-is-behind.md), not traced | 5 of 47 inhibited alerts paged |
| G11 | Like [E281](bugs/e281-a-late-page-is-lost-in-a-later-silence.md) or [U1503](bugs/u1503-early-spells-of-a-flapping-alert.md), not traced | 1 of 499 breaches never paged. It came late, into a later silence |
| R10 | No id; also seen before | 4 of 949 checks of repeats, in r1 |
| L8 L7 | [E372](bugs/e372-usage-is-short-and-complete-while-a-node-is-away.md) | Five tenants' hour read 1 for 101, as complete, while a node was cut off. The rest went to the next hour |
| G16 R30 R7 | Not traced | r2 only. 35 of 28,798 writes without a fault got 503, and rules had not caught up after 300 s. Nodes logged "the disk is in trouble" then, so the shared disk is the likely cause. One deleted group's alert ended 2.5 s before the deletion |

## Of the 70 promises that no record had checked

Only what is named was checked.

| Promise | What held |
|---|---|
| B3, O6 | No false absence, exact records and one page for each of 45 breaches, also with roles and two nodes paused for 90 s. 235 requests for a missing role got 503 |
| O9 | Writes and queries went on, and changes got 503, in three losses of the catalog. Rules only by their final records |
| S14 | 133 pairs of rivals were refused and warned of. 137 successions were not refused |
| R33 | Records and alerts of a group with `external_labels` |
| T5 | 25 replays with `--record` beside a live group, some killed: no gap or wrong value |
| D19, U9 | 164 exports and imports, by folder and remote read, some killed: all exact, with exit 0. Exit 3 was not tried |
| L5 | 8 times full: 503, reads went on, and a deletion made room |
| L8 | A past hour never changed, across 18:00 UTC (75 readings, and a script of its own). Its mark broke, above |
| L10 | Lifted limits on labels, retention, caps, budgets and drop rules never refused or dropped a sample |
| D7 | Deleted labels had left disks and bucket within 849 s, under faults (one trial) |
| D21 D22 D24 D25 | 16 restores of a tenant into a failing cluster, some killed. D24 for backups only |
| F4 F5 F6 | 12 takeovers of one tenant each, with the first cluster failing but never gone. Three refusals of `follow` |
| P6 P10 | 25 new pagers notified anew, despite a failing template. `alertmanager_urls` got the next alert, but for [G105](bugs/g105-repeated-short-outages-hold-alerts-without-end.md)'s delays |
| A9 A11 | Such requests were refused. That they hold no alerts was not measured |
| A5 A8 G19 O5 O24 P9 Q10 U11 M5 | One case each, without load. A8: loopback. O24: `--cluster-id`. Q10: client and time. U11: `rules test`. M5: defaults of settings |

S25 and T6 broke, above.

**Still not checked (36):** B2 B14 B19 B20 B21 G15 G21 G22 S16 S23 S24 Q9 Q13 R15 R22 L6 L9 A12 A15 D12 D30 D31 D32 O16 O17 O18 O20 O22 O26 F7 U10 U3, and M1 to M4.

## The other promises

The earlier checker ran again. 121 checks held in r1, 124 in r2 and 75 in p1, and those that failed are all above. Promises that it does not cover, such as recoveries and upgrades, were not checked again.

## Checks and harness that were wrong

- a1: two stories died early. 22 failures of L5 were the load's own second values.
- d1: the failures of F5 were three samples from before the range that was read, sent by the writer of the story's previous turn. With that mended, d2 had none in 131.
- c1 stopped at its first loss of the catalog. In b1 the story of `blocked_queries` died at 398 s, on [G101](bugs/g101-a-woken-node-writes-by-old-settings.md)'s 400, and the pagers' story had a second writer in its later turns.
