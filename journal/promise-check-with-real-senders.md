# The promise check with real senders

Date: 2027-01-08. Kind: record. Status: replaced by [the next check](promise-check-with-sweeps.md).

Someone who had written none of Tidemark checked [the promises](../test/promises/PROMISES.md) with new seeds, as the admission controller and the ruler's new queue came in. [The last check](promise-check-at-version-9.md) had not kept its stories with real senders, so they were built again, and are now [part of the second checker](../test/promises/README.md#real-senders).

No run lost a point, or had an answer that was silently short. One had false pages, and lost true ones, as did one of two more that traced its cause and are not counted below. Every node was a process of its own, with its disk in memory. The runs shared four to nine cores, which were mostly over 90% busy.

| Commit | Is the main line |
|---|---|
| c20e96d7 | With the admission controller, and the changes to clocks, pairs and held pages |
| fb6c7626 | With turns for groups that are behind |
| 26ea8761 | With the finished wait by sources, and the fix of P14 |
| 1fefec3d | With the fixes of C670 and C671 |
| 70d68fd8 | With the fixes of W550 and W551 |
| e95a339e | Not the main line: 70d68fd8 with one wait for a source's cuts |

## What broke

| Promises | What was seen | Whose fault |
|---|---|---|
| B1, B11, G10, G11, R17 | A site that was cut off 25 s after finalizing had seven false pages, and lost three true ones | Tidemark's: [P650](bugs/p650-a-site-cut-in-the-first-seconds-after-finalizing.md) |
| G13, R17 | An uplink was cut again and again, for 45 to 75 s at a time. Its tenant's aggregates and absences paged up to 345 s late, and no notice came. Ten minutes of it made the wait no longer | Tidemark's. No silence lasts the 90 s that `TidemarkSourceSilent` needs, and the watchdog keeps `TidemarkAlertsDelayed` back as if that had been sent. The story checks this only since seed 961070. With e95a339e, the notice came within 135 s |
| Promise 5 | In `fan-out`, writes failed for over 10 s as a mute node came back to its 512 partitions | Probably the crowded cores'. We first suspected the paced follower. But side by side, d4e525f4 failed one run of two at the same seconds, and 26ea8761 neither. Not traced further |

Fifteen more runs failed by [mistakes of the new stories](changed-tests/first-runs-with-real-senders.md), and had no false page or lost point.

## What real senders' tenants got

Times of pages count from their windows, and are 16 or 17 s in health. Times of notices count from the fault. Each figure is the worst of the runs that held.

| Failure | One pod's threshold, if its points had come | Other pages | Notice |
|---|---|---|---|
| A deploy, or a neighbour's 300,000 new series | 17 s | 22 s | None |
| Six restarts in turn, and a pause of 5 s | 17 s | 21 s | None |
| One node of four is killed, or goes dark | 17 s | 82 s | None |
| The same during a deploy | 71 s for a new pod | 88 s | None |
| A zone is killed, or goes dark, with its hosts | 17 s | The maximum 16 s, and the sum over a healthy zone 106 s. The rest at `node dead` | 101 s |
| A zone is split off for 3 or 30 minutes | 17 s | The same. The rest a horizon after the split | 97 s |
| An uplink is cut for 3 or 30 minutes | 17 s | Other tenants 17 s. The rest about a horizon after the cut | 102 s |
| Two nodes of five lose power | 17 s, for the tenant that kept its majorities | That tenant as when a zone is lost. The others a horizon after the nodes' return | 105 s. The others had `TidemarkAlertsDelayed` at 306 s |
| One partition of 512 stops for 90 s | 17 s for other tenants | Its tenant's a horizon after its return | None |
| A node cannot reach `--external-url` | 17 s | 82 s | None |
| The load balancer is down for a minute | No points came | About a horizon after its return | None |
| Three tenants of four die | 17 s for the fourth | The fourth's 17 s. The dead at their release | 107 s |
| A token expires | 17 s for other tenants | At the token's deletion, or 168 s after vmagent had a new one | 95 s, with the token's ID |
| A patience of 180 s ends | 17 s | At its end, with `tidemark_given_up` | 108 s |

Three things were as designed, but may surprise:

- With three nodes in three zones, every lost node is a lost zone. Nearly always some pod ends about then, so every tenant gets the notice, and its ratio, count and absences wait for the node. In the split of 30 minutes they waited 31, though those tenants' senders got through.
- The sum over a healthy zone waits in the same way if one of its own pods has just ended.
- `tidemark release SOURCE` succeeded and did nothing if that source was not yet listed as silent, as in the first seconds after a majority has returned. It now gets 409.

## Not checked

- B2, B14, G15, Q11, Q12, R20, D11 and O16. Harborlight's size, power cuts, real S3 and hours of load.
- Real senders with TLS, with intervals over 5 s, as pairs, or without a load balancer. Their pages went to a stand-in for Alertmanager.
- The rules' true results are Tidemark's own answers on the complete data, so a fault of the query engine would not show in those stories.
- `verify`'s scenarios of page delay, and the older stories that are not listed below.

## Every run

Of 160 runs, 19 failed. The sections above explain each. An even seed has HAProxy in HTTP mode, and `--seconds` is 180 unless it is given.

| Story | Held: seed and commit | Failed |
|---|---|---|
| `real-balancer-down` | 961025 fb6c7626, 964014 1fefec3d, 966010 70d68fd8 |  |
| `real-deploy` | 964001 1fefec3d | 961000 c20e96d7: the judge counted `ALERTS` as foreign points |
| `real-flapping --seconds 120` | 967001 e95a339e, 967002 e95a339e |  |
| `real-flapping --seconds 300` | 961070 26ea8761 | 961071 26ea8761: a wait of 335 s had no notice |
| `real-flapping` | 961040 fb6c7626, 961043 fb6c7626 |  |
| `real-lagging` | 964011 1fefec3d, 966009 70d68fd8 | 961010 c20e96d7: the judge counted `ALERTS` as foreign points |
| `real-most-die` | 961066 26ea8761 | 961009 c20e96d7: the judge counted `ALERTS` as foreign points |
| `real-node-dark` | 961032 fb6c7626, 961064 26ea8761, 964003 1fefec3d, 966001 70d68fd8, 967005 e95a339e | 961002 c20e96d7: the node was a whole zone |
| `real-node-deploy` | 961035 fb6c7626, 964004 1fefec3d |  |
| `real-node-killed` | 961033 fb6c7626, 964002 1fefec3d, 966002 70d68fd8 | 961023 fb6c7626: the node was a whole zone |
| `real-patience` | 964015 1fefec3d | 961008 c20e96d7: the judge counted `ALERTS` as foreign points |
| `real-rolling` | 961028 fb6c7626, 961065 26ea8761, 964010 1fefec3d, 966006 70d68fd8, 967008 e95a339e | 961005 c20e96d7: the judge counted `ALERTS` as foreign points |
| `real-storm --seconds 150` | 967006 e95a339e |  |
| `real-storm` | 961044 fb6c7626, 961045 fb6c7626, 961046 fb6c7626, 961047 fb6c7626, 964009 1fefec3d, 966008 70d68fd8 |  |
| `real-surge` | 961036 fb6c7626, 964016 1fefec3d |  |
| `real-token` | 961063 26ea8761 | 961007 c20e96d7: pages 168 s after the new token |
| `real-two-of-five` | 964012 1fefec3d, 964019 1fefec3d | 961006 c20e96d7: the release came before the notice; 961051 fb6c7626: a point was itself late |
| `real-upgrade` | 966007 70d68fd8 | 961026 fb6c7626: a page 160 s after the cut; 961062 26ea8761: P650 |
| `real-uplink --seconds 1800` | 961060 26ea8761 |  |
| `real-uplink` | 961049 fb6c7626, 964008 1fefec3d, 966005 70d68fd8, 967003 e95a339e | 961004 c20e96d7: the judge counted `ALERTS` as foreign points |
| `real-url-unreached` | 961024 fb6c7626, 964013 1fefec3d |  |
| `real-zone-dark` | 961048 fb6c7626, 961061 26ea8761, 964006 1fefec3d, 966003 70d68fd8, 967004 e95a339e | 961022 fb6c7626: a point was itself late |
| `real-zone-killed` | 964005 1fefec3d | 961003 c20e96d7: the judge counted `ALERTS` as foreign points |
| `real-zone-split --seconds 1800` | 961021 fb6c7626 |  |
| `real-zone-split` | 964007 1fefec3d, 966004 70d68fd8 | 961030 fb6c7626: a point was itself late |

| `tidemark-lab verify` | Held: seed and commit | Failed |
|---|---|---|
| `--duration 2m --bucket --block-duration 2s --delete` | 962005 fb6c7626 |  |
| `--duration 2m --faults starve,kill,flood` | 962027 26ea8761 |  |
| `--duration 2m --faults wipe,amnesia,old-disk,relapse,kill-all,full-disk,bucket-down --bucket --block-duration 5s` | 962015 26ea8761 |  |
| `--duration 2m --faults wrong-date,clock-ahead,clock-behind,kill` | 962004 fb6c7626 |  |
| `--duration 2m --nodes 5 --items --delete` | 962003 fb6c7626 |  |
| `--duration 2m --pairs --varied --items --delete` | 965002 1fefec3d |  |
| `--duration 2m --pairs --varied` | 962002 fb6c7626, 966012 70d68fd8 |  |
| `--duration 2m` | 962001 fb6c7626, 962011 26ea8761, 965001 1fefec3d, 966011 70d68fd8 |  |
| `--scenario backup` | 962028 26ea8761 |  |
| `--scenario burst` | 962013 26ea8761 |  |
| `--scenario catalog-down` | 962018 26ea8761 |  |
| `--scenario cluster-shattered` | 962026 26ea8761 |  |
| `--scenario evaluator-killed` | 962024 26ea8761 |  |
| `--scenario fan-out` | 962032 d4e525f4, 962041 26ea8761, 962042 26ea8761 | 962019 26ea8761: writes stalled; 962031 d4e525f4: writes stalled |
| `--scenario lagging-partition` | 962007 fb6c7626, 965005 1fefec3d, 966015 70d68fd8 |  |
| `--scenario overload` | 962012 26ea8761 |  |
| `--scenario pauses-in-a-row` | 962023 26ea8761 |  |
| `--scenario rebuilt` | 962020 26ea8761 |  |
| `--scenario recording-chain` | 962017 26ea8761 |  |
| `--scenario rolling-restart` | 962016 26ea8761 |  |
| `--scenario skewed-agents` | 962021 26ea8761 |  |
| `--scenario slow-replay` | 962014 26ea8761 |  |
| `--scenario stepped-clock` | 962022 26ea8761 |  |
| `--scenario tenant-refused` | 962025 26ea8761 |  |
| `--scenario three-failures` | 962009 fb6c7626, 965004 1fefec3d, 966014 70d68fd8 |  |
| `--scenario upgrade --bucket --block-duration 2s --delete` | 962008 fb6c7626, 965006 1fefec3d |  |
| `--scenario upgrade` | 966016 70d68fd8 |  |
| `--scenario zone-down` | 962006 fb6c7626, 965003 1fefec3d, 966013 70d68fd8 |  |

The older stories all held. Eight of the first 34 stopped at their first cut, since `nft` was not installed, and were played again with the same seeds. Those stops are not counted.

- On c20e96d7: `recover-five` 960001, `external-labels` 960002, `recover-choice` 960003, `recover-reset` 960004, `remove-race` 960005, `removed-return` 960006, `grow-wipe` 960007, `grow-pause` 960008, `reroles` 960009, `bad-entry` 960010, `restore-defaults` 960011, `backup-cut` 960012, `downsampled` 960013, `downsampled-apart` 960014, `fast-sender` 960015, `expiry` 960016, `transfer` 960017, `purge` 960018, `whole-requests` 960019, `full-reshard` 960020, `reject-room` 960021, `crowded` 960022, `greedy` 960023, `overlap` 960024, `overlap-slow` 960025, `revoked-lag` 960026, `revoked-paused` 960027, `revoked-restart` 960028, `revoked-replay` 960029, `stale-request` 960030, `stale-settings` 960031, `stale-pager` 960032, `stale-layout` 960033, `half-deleted` 960034.
- On 26ea8761: `late-always` 963001, `late-full` 963002, `edits-in-a-hold` 963003, `late-small-sender` 963004, `owing-recorder` 963005, `late-unreached` 963006, `failing-rule` 963007, `edits` 963008.
- On 1fefec3d: `late-split` 964020.

## After the last fix

Ten stories with real senders and six runs of `verify` were played side by side on a6a50360, with the seeds 968001 to 968016. Whoever started them had not written the stories. Fifteen held.

`real-upgrade` failed with seed 968007: two tenants had 25 false pages, and lost true ones. By the first false page's window, their last points came 16 to 21 s after finalizing, which fits the limit of [P650](bugs/p650-a-site-cut-in-the-first-seconds-after-finalizing.md). This time a whole tenant was affected too. It was not played again.
