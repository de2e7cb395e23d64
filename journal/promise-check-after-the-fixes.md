# The promise check after the fixes

Date: 2027-01-02. Kind: record. Status: replaced by [the next check](promise-check-at-version-4.md).

Most of the 176 known bugs of 18c2b0d had just been fixed. Someone who had written none of Tidemark then checked [the list of promises](../test/promises/PROMISES.md) again, with `tidemark-lab verify` and
[the second checker](../test/promises/README.md), and with new seeds. Every node was a process of its own. The same person fixed seven of the bugs that this found, and each page says how a second reader then attacked the fix.
The last run was on 3d49825 with local changes. The fixes that came later, such as H12 to H14, L27 to L32 and Z20, have had only CI's fault tests, so the check must be repeated.

| Of the 132 promises | | |
|---|---|---|
| Held | 87 | Some only in part, or only after one of the fixes below. The list says which |
| Broke in a run, by a bug that is still open | 18 | B1, B5, B6, B10, B11, B13, G1, G2, G4, G6, G10, G18, Q3, R1, R14, P1, D8, O11 |
| Held in the runs, but broken by a [known issue](../docs/known-issues.md), as we read its description | 23 | B9, G7, G11, G16, S2, S4, S7, S9, Q5, R5, R11, R12, D1, D4, D6, D7, D17, D18, O3, A1, A4, A9, A12 |
| Not checked | 4 | B2, B14, G15, G20 |

## What broke

| Bug | What was seen | Now |
|---|---|---|
| [P22](bugs/p22-an-election-refused-writes.md) | An election in the catalog refused some writes for 3 s. It came with the fix of Z9 | Fixed |
| [P23](bugs/p23-expired-points-in-an-election.md) | Complete answers had expired points. It came with the fix of S2 | **Open** |
| [P24](bugs/p24-growth-left-the-catalog-for-last.md) | Three nodes were `up` while the catalog was on one disk | Fixed |
| [P25](bugs/p25-deleting-from-no-tenant-in-an-outage.md) | `tenant delete` reported success for a tenant that never existed. The fix of U11 had missed the case | Fixed |
| [P26](bugs/p26-silence-dated-by-a-wrong-clock.md) | An acknowledged silence muted nothing. The fix of K1 had missed the case | Fixed |
| [P27](bugs/p27-up-before-the-growth-had-ended.md) | Three nodes were `up` while partitions still needed the first | Fixed |
| [P28](bugs/p28-edit-after-503.md) | An edit of a rule group that got 503 undid its later deletion. The fix of P20 had missed the catalog | Fixed |
| [P29](bugs/p29-revoking-no-token.md) | `token revoke` reported success for a token that never existed | Fixed |
| [P14](bugs/p14-sender-keeps-to-a-cut-off-node.md), [P16](bugs/p16-a-lone-tenant-that-reaches-nothing.md) | False pages, as at 18c2b0d. What is left of P16 had no test and was not among the known issues | **Open** |
| [L12](bugs/l12-a-node-that-began-alone.md) | A first node whose `--join` had been taken away served an empty disk as complete | **Open** |
| [F15](bugs/f15-series-not-tied-to-their-sender.md) | A series' watermark passed a point on its way. Its host had sent at gaps of 15 to 18 s six times, and then after 8 s, just as the load balancer went down | **Open** |

**One failure was not traced.** With the fix of P27, one turn of `grow-pause` did not see a leader for every partition within 10 s. The two other nodes logged that they led all 32 partitions six seconds into the pause,
and the wait itself took 14 s, so it may have been the listing that was slow. The machine's load was about 80. The story did not record its answers then. It does now, and the later runs held, which does not explain it.

## How it was run

All runs shared four cores of a crowded machine, up to 15 at a time, with their disks in memory. So they say nothing about speed or about power cuts. The second checker's clients make some 200 requests a second, and
`verify` had 2,000 series, or 40,000 behind the load balancer. Fixes kept landing meanwhile, so **most stories have not been played on the last commit.** A `+` after a commit means that the build also had fixes
from this page that were about to land: those of P22, P24 and P25 at a407e04, those of P26 and P27 at 55b65b5,
and that of P29 at 3d49825, where `++` adds that of P28. New seeds found new bugs to the very end, so there are more.

[Some stories were changed](changed-fault-tests.md#the-second-checkers-stories), and ten were added for promises that nothing had judged. A seed was played again only after a fix, or to record more.

## The 89 runs of the second checker

| Commit | Story | Seed | Result |
|---|---|---|---|
| 9b143ee | `quotas` | 270101 | held |
| 9b143ee | `late-unreached` | 270101 | **A false page** after 39 s: P16 |
| 9b143ee | `edits` | 270101 | held |
| 9b143ee | `late-split` | 270101 | **A false page** after 97 s: P14 |
| 9b143ee | `late-small-sender` | 270101 | held |
| 9b143ee | `late-full` | 270101 | held |
| 9b143ee | `storm` | 270102 | **Writes refused and settings marked, with a majority:** P22 |
| 9b143ee | `late-long-outage` | 270101 | held |
| 9b143ee | `overlap-slow` | 270101 | held |
| 9b143ee | `revoked-paused` | 270101 | held |
| 9b143ee | `overlap` | 270101 | held |
| 9b143ee | `zone-wiped` | 270101 | held |
| 9b143ee | `old-copy` | 270101 | held |
| 9b143ee | `alone` | 270101 | The story stopped. It had yet to be adapted, and the single node refused the newcomers |
| 9b143ee | `stale-settings` | 270101 | held |
| 9b143ee | `stale-pager` | 270101 | held |
| 9b143ee | `stale-request` | 270101 | held |
| 9b143ee | `full-reshard` | 270101 | held |
| 9b143ee | `rebirth` | 270101 | held |
| 9b143ee | `remove-race` | 270101 | held |
| 9b143ee | `guards` | 270101 | held |
| 9b143ee | `revoked-lag` | 270101 | held |
| 9b143ee | `downsampled` | 270101 | held |
| 9b143ee | `purge` | 270101 | held |
| 9b143ee | `shared-bucket` | 270101 | held |
| 9b143ee | `revoked-restart` | 270101 | held |
| 9b143ee | `stale-layout` | 270101 | held |
| 9b143ee | `restore-defaults` | 270101 | held |
| 9b143ee | `wipe-two` | 270101 | held |
| 9b143ee | `revoked-replay` | 270101 | held |
| 9b143ee | `half-deleted` | 270101 | held |
| 9b143ee | `backup-cut` | 270101 | held |
| 9b143ee | `removed-return` | 270101 | held |
| 9b143ee | `recover-behind` | 270101 | **A later tenant read the deleted one's data:** L11. That case was fixed minutes later |
| 9b143ee | `recover-stale` | 270101 | held |
| b46f105 | `recover-choice` | 270101 | held |
| b46f105 | `grow` | 270104 | held |
| b46f105 | `alone` | 270103 | **Complete answers from an empty disk:** L12 |
| b46f105 | `recover-reset` | 270101 | The story stopped. It asked for the report of a node that had never joined |
| b46f105 | `alone-joined` | 270101 | **The catalog never came back:** P24. A trial at a407e04 with seed 1 and a longer wait showed the same |
| b46f105 | `grow-wipe` | 270101 | held |
| b46f105 | `failing-rule` | 270101 | Failed: the rule showed no error. The answer was not recorded |
| b46f105 | `pager-trouble` | 270101 | held |
| b46f105 | `expiry` | 270101 | **Expired points were returned:** P23 |
| a407e04 | `transfer` | 270101 | Failed. The story was wrong, and killed its own nodes |
| a407e04 | `commands` | 270101 | **A deletion of nothing reported success:** P25. The story also had the namespace wrong |
| a407e04 | `greedy` | 270101 | held |
| a407e04 | `failing-rule` | 270101 | Failed again, with the answer recorded. The story was wrong: the rule had not been evaluated yet |
| a407e04 | `recover-behind` | 270113 | held |
| a407e04+ | `alone-joined` | 270101 | held |
| a407e04+ | `failing-rule` | 270101 | held |
| a407e04+ | `commands` | 270101 | held |
| a407e04+ | `recover-reset` | 270101 | held |
| a407e04+ | `recover` | 270105 | **Marked answers with one node paused:** P27 |
| a407e04+ | `transfer` | 270101 | held |
| a407e04+ | `expiry` | 270101 | **Expired points were returned:** P23 |
| a407e04+ | `storm` | 270102 | held |
| a407e04+ | `five` | 270106 | held |
| a407e04+ | `roles` | 270107 | held |
| a407e04+ | `grow-pause` | 270101 | **Partitions without a leader** in 6 turns of 6: P27. A trial of its fix then held in all 6 |
| 55b65b5+ | `stale-pager` | 270120 | held |
| 55b65b5+ | `grow-pause` | 270101 | **Failed in 1 turn of 6, not traced:** see below |
| 55b65b5+ | `recover-five` | 270108 | held |
| 55b65b5+ | `crowded` | 270101 | held |
| 55b65b5+ | `grow-pause` | 270122 | held |
| 55b65b5+ | `grow-pause` | 270121 | held |
| a6722a0 | `grow-pause` | 270123 | held |
| a6722a0 | `recover` | 270105 | held |
| a6722a0 | `crowded` | 270101 | held |
| 438d553 | `late-split` | 270130 | **A false page** after 97 s: P14 |
| 438d553 | `late-unreached` | 270130 | **A false page** after 37 s: P16 |
| 438d553 | `from-bucket` | 270109 | held |
| 438d553 | `alone` | 270130 | **Complete answers from an empty disk:** L12 |
| 438d553 | `reject-room` | 270110 | held |
| 438d553 | `reroles` | 270111 | held |
| 3da7e25 | `edits` | 270142 | held |
| 3da7e25 | `storm` | 270140 | **An edit that got 503 undid a later deletion:** P28 |
| 3da7e25 | `roles` | 270141 | held |
| 3da7e25 | `overlap` | 270143 | held |
| 3da7e25 | `stale-settings` | 270143 | held |
| 3da7e25 | `stale-request` | 270143 | held |
| 3da7e25 | `revoked-paused` | 270143 | held |
| 3da7e25 | `old-copy` | 270143 | held |
| 3da7e25 | `zone-wiped` | 270143 | held |
| 3da7e25 | `guards` | 270143 | held |
| 3da7e25 | `commands` | 270143 | **A revocation of nothing reported success:** P29 |
| 3da7e25 | `half-deleted` | 270143 | held |
| 3d49825+ | `commands` | 270143 | held |
| 3d49825++ | `storm` | 270140 | held. It had 90 s of faults and not 240, for lack of time, which include the split that showed P28 |

## The 17 runs of `tidemark-lab verify`

| Commit | Flags | Seed | Result |
|---|---|---|---|
| 9b143ee | `--scenario upgrade --old-binary tidemark-0.1.0 --speed 2 --block-duration 5s --bucket --delete` | 270201 | held |
| 9b143ee | `--items --delete --faults late-calls,old-catalog,kill,pause,isolate,reshard --speed 2 --duration 4m` | 270202 | held |
| 9b143ee | `--faults wipe,amnesia,old-disk,relapse,bit-rot,kill-all,full-disk --speed 2 --duration 4m --block-duration 5s --delete` | 270203 | held |
| b46f105 | `--items --faults wrong-date,wrong-date-and-kill,clock-ahead,clock-behind --speed 2 --duration 4m` | 270204 | **A silenced alert paged:** P26 |
| a407e04+ | `--pairs --panels --faults kill,pause,isolate,reshard,cut-link,restart-all --speed 2 --duration 4m` | 270205 | held |
| a407e04+ | `--bucket --block-duration 5s --faults bucket-down,bucket-slow,bucket-damaged,bit-rot,kill,wipe,backup --speed 2 --duration 4m` | 270206 | held |
| a407e04+ | `--scenario lagging-partition --speed 2` | 270207 | held |
| a407e04+ | `--scenario rolling-restart --speed 1` | 270208 | held |
| a407e04+ | `--scenario balancer-down-no-url` | 270209 | **One early watermark,** and no false page: F15 |
| a407e04+ | `--scenario burst --speed 2` | 270211 | held |
| a407e04+ | `--scenario slow-replay --speed 3` | 270210 | held |
| a407e04+ | `--nodes 4 --faults join,drain,outstay,kill,wipe,cut-link --speed 2 --duration 4m` | 270212 | held |
| 55b65b5+ | `--items --faults wrong-date,wrong-date-and-kill,clock-ahead,clock-behind --speed 2 --duration 4m` | 270204 | held |
| 438d553 | `--faults hidden-relapse,late-mount,wipe,kill --speed 2 --duration 3m` | 270213 | held |
| 438d553 | `--scenario upgrade --old-binary tidemark-0.1.0 --speed 2 --block-duration 5s --bucket --delete --items` | 270214 | held |
| 3da7e25 | `--items --delete --faults late-calls,old-catalog,kill,pause,isolate,reshard --speed 2 --duration 3m` | 270215 | held |
| 3d49825++ | `--scenario upgrade --old-binary tidemark-0.1.0 --block-duration 2s --bucket --delete --items` | 270216 | held |

## Not checked

- The promises about speed (B2, B14 and G15), beyond the 10 s that `verify` allows a burst's neighbours. A replica that cannot apply an entry (G20), since no client or fault can make one.
- Power cuts, real S3, real senders, hours of load, and pairs whose halves have different timestamps.
- Most of the exceptions X1 to X30. The list says which.
- The price of [Z9](bugs/z9-final-refusals.md): without the catalog, a sender whose every request has a bad point gets 503. Its page admits that, and it narrows O9, but no story plays it.
