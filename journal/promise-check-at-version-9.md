# The promise check at version 9

Date: 2027-01-08. Kind: record. Status: replaced by [the next check](promise-check-with-real-senders.md).

Someone who had written none of the changes of cluster version 9 checked [the promises](../test/promises/PROMISES.md) with new seeds, beginning with ordinary use. Of 88 runs, 14 failed. No run lost an acknowledged point, or had an answer that was silently short.
A run was played again only after a fix. The last fixes of late data, F420 to F422 and F424, came after the last commit that was checked.

| Commit | Is |
|---|---|
| a6d7ee94 | A trial merge of 40923d27 and 118105ff, the waiting by sources. It was not kept |
| c64365c6 | The same of 58f74793 and 3adf843e |
| e6e87ea5 | The main line with that waiting |
| 172f3606 | With the new clocks, and the fix of F400 |
| 203c7be4 | With the new design of `TidemarkOutageGap` |

Every node was a process of its own. The runs shared eight cores with other work, and had their disks in memory, so they say nothing about power cuts. Senders had priority over nodes. The machine's host took up to 12% of the cores' time.

## What broke

| Promises | What was seen | Now |
|---|---|---|
| G11, R9, P2, R20 | True pages were only listed in `TidemarkOutageGap`, a warning without the rules' labels. Six stories lost the pages of hosts that send OTLP and had really paused. A real Collector that dropped nothing lost `max(disk_used) > 0.9` and an error ratio: its custom build passed for an SDK, and its steps of 4 and 6 s for gaps | [Designed anew](notices-for-withheld-alerts.md#excusing-every-alert-lost-true-pages). Of those seven runs, two were played again, and held. The stories' hosts send no `User-Agent`, so they no longer reach that code |
| B1, B11, G10, R17 | A site that was cut off 30 s after finalizing was not awaited | Fixed: [F400](bugs/f400-a-site-cut-soon-after-finalizing.md). The checker made that fix, and nobody else has read it |
| B1, B11, G10 | In `late-split`, a sender that has used all nodes keeps to one that is cut off, and gets its 503s. It paged after 97 s. **This story held at version 8** | A limit: [assumption 2](../docs/watermark.md#what-the-promise-assumes) and [P14](bugs/p14-sender-keeps-to-a-cut-off-node.md). The brief makes no such exception, so we left the story as it is, and it fails |
| B12, S2, G3 | In `upgrade`, 49 second values were not refused as such. Of those, 36 got 2xx, all before the finalization. We did not trace the others | A [documented limit](../docs/guarantees.md#1-an-acknowledged-sample-survives-and-is-stored-once) while a node of 8159ec6b leads. The judge does not excuse it |

The second checker itself made [two mistakes](changed-tests/new-series-beside-a-second-value.md).

## Pages that came late

These miss targets, and are [listed with them](../docs/guarantees.md#how-late-a-page-may-be). None is mended, and none has a marked test.

| Case | Target | Seen | Cause |
|---|---|---|---|
| `crash-loop`, doubtful pages at p99 | 120 s | 299 s, and 310 at most | Failures in a row are awaited for three horizons |
| The same, pages whose points had arrived | 25 s | 44 s, and 106 at most | Not traced |
| `quick-restart`, the slowest page | 110 s | 121 s. 8159ec6b took 111 with the same seed | The watermarks moved 101 s after the kill, which is a horizon after the node was ready again. The groups then took up to 6 s to catch up |
| One host's alert from a Collector's StatsD gauges, after a node is lost | 26 s | 74 s, and 102 to 106 after a zone is lost. Prometheus's and vmagent's took 15 to 20 | By reading, a series with uneven steps never looks complete |
| A rolling restart behind HAProxy in HTTP mode | 26 s | 99 s after one restart of six | Probes of `--external-url` failed as that node came back, though no sender logged a failure. We did not find why |

Two more waits are as designed, but may surprise. A sum over a healthy zone waited for `node dead`, because one of its pods had ended 4 s before another zone was lost. And during the upgrade, aggregates took up to 135 s, by the rules of version 8.

## Real senders

A Prometheus, a vmagent and a Collector each carried one tenant of 18 pods, and three more were the sites of a fourth, all behind HAProxy. A pod was replaced every 43 s, without stale markers. Each tenant had six alerts: a host's threshold, a maximum, a sum over one zone, a ratio, a count and an absence. A breach of 50 s began within 15 s of the fault.

Every point that Prometheus or vmagent had scraped was looked for at the end. Each page was compared with what its rule gives on the complete data, and each absence with the pod's real end. Times of pages count from their windows, and are 16 s in health. Times of notices count from the fault. These stories are not in the repository.

| Story | Mode | Commit | Seed | Pages |
|---|---|---|---|---|
| Prometheus's uplink and a site's are cut for 30 minutes | HTTP | a6d7ee94 | 940100 | None false or lost. Notices at 99 s. The breach paged 98 to 109 s after the cut had ended |
| A node goes dark | TCP | a6d7ee94 | 940101 | None false or lost. All pages within 97 s |
| A zone goes dark with its hosts | HTTP | a6d7ee94 | 940102 | None false or lost. Notices at 98 s. The rest paged within 2 s of `node dead` or `release` |
| A zone is split off for 3 minutes | TCP | a6d7ee94 | 940103 | None false or lost. Notices within 100 s. Two needless `TidemarkOutageGap` |
| A zone is split off for 3 minutes | TCP | 203c7be4 | 940103 | None false or lost. Notices within 100 s |
| vmagent's uplink and a site's are cut for 3 minutes | TCP | a6d7ee94 | 940104 | None false or lost. Notices at 101 s |
| The upgrade from 8159ec6b, with one rollback, and then a cut | HTTP | a6d7ee94 | 940105 | **Eight false pages:** F400 |
| The upgrade from 8159ec6b, with one rollback, and then a cut | HTTP | 203c7be4 | 940105 | None false or lost. Notices 100 s into the cut |
| Six restarts in turn | TCP | a6d7ee94 | 940106 | None false or lost. All pages within 17 s |
| A node is killed | HTTP | a6d7ee94 | 940107 | None false or lost. All pages within 91 s |
| A zone is killed with its hosts | TCP | a6d7ee94 | 940108 | None false or lost. Notices at 96 s |
| The Collector's uplink and a site's are cut for 3 minutes | HTTP | a6d7ee94 | 940109 | None false or lost. Notices at 103 s |
| Two nodes of five go dark with a third of the hosts | HTTP | c64365c6 | 940110 | **Three true pages never came** |
| Two nodes of five go dark with a third of the hosts | HTTP | 203c7be4 | 940110 | None false or lost. Every tenant seems to have lost a majority, and so waited for the nodes |
| A node is paused for 5 s | HTTP | c64365c6 | 940111 | None false or lost. All pages within 17 s |
| A node cannot reach `--external-url` | HTTP | c64365c6 | 940112 | None false or lost. Dead hosts paged within 105 s, and later as in health |
| A neighbour mints 400,000 series in a minute | HTTP | c64365c6 | 940113 | None false or lost. All pages within 17 s |
| Six restarts in turn | HTTP | c64365c6 | 940114 | None false or lost. **Some pages took 99 s** |
| Nothing fails | TCP | c64365c6 | 940115 | None false or lost. |
| The upgrade from 8159ec6b, with one rollback, and then a cut | HTTP | e6e87ea5 | 940116 | None false or lost. It did not meet F400, though that was not fixed yet |

## `tidemark-lab verify`

| Flags | Commit | Seed | Result |
|---|---|---|---|
| `--scenario node-and-hosts-lost --prometheus` | a6d7ee94 | 940001 | held |
| `--scenario crash-loop --prometheus` | a6d7ee94 | 940002 | **Failed, `late-page`** |
| `--scenario quick-restart --prometheus --vmagent` | a6d7ee94 | 940010 | **Failed, `late-page`:** 121 s |
| `--scenario quick-restart --prometheus --vmagent` | 8159ec6b | 940010 | **Failed, `late-page`:** 111 s |
| `--scenario upgrade --speed 3 --block-duration 5s --bucket --delete --items`, from 8159ec6b | a6d7ee94 | 940011 | held |
| `--scenario zone-down --speed 3` | c64365c6 | 940012 | held |
| `--scenario lagging-partition --speed 2` | c64365c6 | 940013 | held |
| `--items --delete --varied --speed 2 --duration 3m` | c64365c6 | 940014 | held |
| `--bucket --faults wipe,amnesia,old-disk,relapse,late-mount,kill-all,full-disk,bucket-down --speed 2 --duration 3m --block-duration 5s --delete` | c64365c6 | 940015 | held |
| `--pairs --panels --faults kill,pause,isolate,reshard,cut-link,restart-all --speed 2 --duration 3m` | c64365c6 | 940016 | held |

## The second checker

| Story | Commit | Seed | Result |
|---|---|---|---|
| `late-long-outage` | a6d7ee94 | 940003 | held |
| `upgrade` | a6d7ee94 | 940004 | **Failed:** true pages were only listed in `TidemarkOutageGap`. Also, second values were not refused as such |
| `storm` | a6d7ee94 | 940005 | **Failed:** true pages were only listed in `TidemarkOutageGap` |
| `storm` | 203c7be4 | 940005 | held |
| `rebirth` | a6d7ee94 | 940006 | held |
| `rebirth` | c64365c6 | 940020 | held |
| `rebirth` | c64365c6 | 940021 | held |
| `rebirth` | c64365c6 | 940022 | held |
| `late-unreached` | c64365c6 | 940023 | held |
| `late-split` | c64365c6 | 940024 | **A false page** after 97 s |
| `late-small-sender` | c64365c6 | 940025 | held |
| `owing-recorder` | c64365c6 | 940026 | **Failed** by a mistake of the story |
| `pairs` | c64365c6 | 940027 | held |
| `recover` | c64365c6 | 940028 | **Failed:** true pages were only listed in `TidemarkOutageGap` |
| `grow` | c64365c6 | 940029 | **Failed:** true pages were only listed in `TidemarkOutageGap`. Also a mistake of the judge |
| `from-bucket` | c64365c6 | 940030 | held |
| `shared-bucket` | c64365c6 | 940031 | held |
| `deltas` | c64365c6 | 940032 | held |
| `late-full` | c64365c6 | 940033 | held |
| `edits-in-a-hold` | c64365c6 | 940034 | held |
| `failing-rule` | c64365c6 | 940035 | held |
| `pager-trouble` | c64365c6 | 940036 | held |
| `alone` | c64365c6 | 940037 | held |
| `alone-joined` | c64365c6 | 940038 | held |
| `old-copy` | c64365c6 | 940039 | held |
| `recover-marks` | c64365c6 | 940040 | held |
| `wipe-two` | c64365c6 | 940041 | held |
| `zone-wiped` | c64365c6 | 940042 | held |
| `five` | c64365c6 | 940043 | **Failed:** true pages were only listed in `TidemarkOutageGap` |
| `edits` | c64365c6 | 940044 | held |
| `late-always` | c64365c6 | 940045 | held |
| `roles` | c64365c6 | 940046 | **Failed:** true pages were only listed in `TidemarkOutageGap` |
| `guards` | e6e87ea5 | 940047 | held |
| `commands` | e6e87ea5 | 940048 | held |
| `quotas` | e6e87ea5 | 940049 | held |
| `recover-behind` | e6e87ea5 | 940050 | held |
| `recover-stale` | e6e87ea5 | 940051 | held |
| `owing-recorder` | 172f3606 | 940200 | held |
| `rebirth` | 203c7be4 | 940201 | held |

## Cases that users met in 8159ec6b

Each is a script that shows one fault of that release, and takes no seed. The case "outages" has six stories, among them a control. They are not in the repository.

| Case | Commit | Result |
|---|---|---|
| bucket proxy 404 is taken for loss | a6d7ee94 | passed |
| conflicting value is acknowledged | a6d7ee94 | passed |
| dashboard import changes readings unlisted | a6d7ee94 | **Failed,** since we had built the program without its UI |
| dashboard import changes readings unlisted | c64365c6 | passed |
| import merges blocks of two clusters | a6d7ee94 | passed |
| large group loses its mail address | a6d7ee94 | passed |
| line protocol byte order mark | c64365c6 | passed |
| otlp long resource attribute costs all points | c64365c6 | passed |
| otlp second scope is acknowledged and dropped | c64365c6 | passed |
| outages | a6d7ee94 | passed |
| own outage pages for an sdk | c64365c6 | passed |
| own outage pages for an sdk | 203c7be4 | passed |
| own tenant label misses a page | c64365c6 | passed |
| pager api full batch of alerts | c64365c6 | passed |
| pager templates pattern without files | c64365c6 | passed |
| rule files of other tools | c64365c6 | passed |
| rule group with path patterns | c64365c6 | passed |
| template percent sign before a star | c64365c6 | passed |
| webhook behind a 308 | c64365c6 | passed |

## After the last fix

Seven runs of `tidemark-lab verify` on d9245bdc, side by side, at the default load and speed. Each kept all six of that checker's promises, over 6.8 million acknowledged points in all. Whoever started them had written the changes to the pager and to rule files, and none of the redesigns. The second checker and the real senders were not run again.

| Seed | Flags |
|---|---|
| 950001 | `--duration 2m --faults wrong-date,clock-ahead,clock-behind` |
| 950002 | `--duration 2m --nodes 5 --items` |
| 950003 | `--duration 2m --pairs --varied` |
| 950004 | `--duration 2m --bucket --block-duration 2s --delete` |
| 950005 | `--scenario zone-down` |
| 950006 | `--scenario three-failures` |
| 950007 | `--scenario upgrade --bucket --block-duration 2s --delete`, from 8159ec6b |

## What the list lacked

We added S12, Q11, Q12, R17 to R20, O15 and O16. The list still has no row for the bucket's head, a pager's redirects and `Retry-After`, or the UI. R14, O5 and most rows from X1 to X12 describe waits and limits of earlier releases. [The promise about late data](../docs/watermark.md) has today's.

## Not checked

- B2, B14, G15, G20, Q5, Q9 to Q12, R15, D5, D7, D11, D19, O9, O16, A12 and L4. No story had a fault of a clock, though that code is new.
- An expired token, the end of `patience_seconds`, most tenants dying at once, a zone that is split off for 30 minutes, and a tenant that keeps its majority as two nodes of five lose power.
- Harborlight's size, power cuts, real S3, `--new-machines`, and hours of load.
- The scenarios of `verify` that the table lacks, and 34 of the 67 stories: `recover-five`, `external-labels`, `recover-choice`, `recover-reset`, `remove-race`, `removed-return`, `grow-wipe`, `grow-pause`, `reroles`, `bad-entry`, `restore-defaults`, `backup-cut`, `downsampled`, `downsampled-apart`, `fast-sender`, `expiry`, `transfer`, `purge`, `whole-requests`, `full-reshard`, `reject-room`, `crowded`, `greedy`, `overlap`, `overlap-slow`, `revoked-lag`, `revoked-paused`, `revoked-restart`, `revoked-replay`, `stale-request`, `stale-settings`, `stale-pager`, `stale-layout`, `half-deleted`.
