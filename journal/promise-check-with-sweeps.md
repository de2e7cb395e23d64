# The promise check with sweeps

Date: 2027-01-08. Kind: record. Status: replaced by [the next check](promise-check-of-0.4.md).

Someone who had written none of Tidemark checked [the promises](../test/promises/PROMISES.md) with new seeds. Since [the last check](promise-check-with-real-senders.md), writes are [served in sweeps](sweeps.md), the head and the blocks have new formats, and elections, catching up, placement, the watermark's ticks and many plans have changed. Teams have controls of their own.

No run lost a point, gave a wrong or silently short answer, paged falsely or lost a page. Pages came late in three ways, of which one is fixed. Every node was a process of its own, with its disk in memory. The runs shared five cores, which were mostly 40 to 85% busy and for a minute or two over 90%, and at the end sixteen. For part of the time, simulations at the lowest priority took what was left.

| Commit | Is |
|---|---|
| bc355a31, cebd2269 | The main line, with all that is named above |
| 1601b677 | With the fix of F1080, as are all that follow |
| b1b71ec5 | Built with that fix merged in. With the fixes of L1020 and F1090 to F1092 |
| ad301aeb, 6da66af1 | Likewise, and with the fix of L1021 |
| 4543dc62 | The main line, once it had the fix of F1080 |
| 3650af9d | Before all of it, for comparison, and without that fix |

## What broke

| Promises | What was seen | Whose fault |
|---|---|---|
| R16, R19 | After a node's pause of 5 s, one tenant had seven pages up to 90 s late, where the story allows 27 | Tidemark's, also at 3650af9d: [F1080](bugs/f1080-a-short-pause-holds-a-tenant-for-a-horizon.md). The checker fixed it, so the later runs are not an outsider's check of that fix |
| B12, S2 | In `upgrade`, 38 second values were not refused as such. Of those, 26 got 2xx, and 12 got a 400 from a node of 8159ec6b, which calls them deltas. The last came 26 s before the last old node was replaced | A [documented limit](../docs/guarantees.md#1-an-acknowledged-sample-survives-and-is-stored-once). The judge does not excuse it, so this story goes on failing |
| R16, R17 | After a cut of 120 s, the sum over a healthy zone paged 186 s late, and no notice had named it | Tidemark's, and open: [F1081](bugs/f1081-a-returning-site-delays-a-healthy-zones-sum.md). On 3650af9d it took 183 s |
| A target of page delay | After a pause of 6 s, doubtful pages took 62 s at the median and 111 s at most, where 60 and 110 are allowed. Without the fix of F1080 they took 63 and 113 s | Tidemark's, and open: see below |

On 3650af9d the same seed of `short-pause` held, with 34 s at most, so this looked like a new fault. In the two runs that failed, the node was not ready as it woke, and HAProxy dropped it. That brings a wait of a horizon, with the sum of [F522](bugs/f522-the-slowest-page-after-a-quick-restart.md).
But those pauses began 0.65 and 0.70 s into a second, and the third 0.45 s. We paused an idle node of 3650af9d and of bc355a31 at each of five such moments, once each. Both were unready after those at 0.65 and 0.70, and after none at 0.20, 0.45 or 0.90. So the moment seems to decide, and not the commit. We did not find why.

Three runs met [mistakes of the checker](changed-tests/a-new-scope-and-a-crowd.md). One of those is also the run of F1080.

## What is new in the checker

**No story of the second checker had enough writes for a node to sweep.** `--crowd` adds 360 agents with about 1,000 writes a second, through the load balancer if there is one, and otherwise by TLS. Each acknowledged point is looked for at the end, and the run fails unless a quarter were swept.
Behind HAProxy, 91% were in TCP mode and 64% in HTTP mode. With TLS, 81% were. In `verify --scale 0.15 --series 27000`, a look at one run's counters gave 9 to 12%.

We first took sweeps to be broken in HTTP mode, since there were none. But an HAProxy that is near its `maxconn` opens a connection to a node for each request, and such requests are never swept.

**The other stories' selectors are mostly too small to be kept.** In `team`, 240 series come, go, are deleted and return while nodes fail. After each change, nine queries and a listing must give exactly what Python computes, also to a token with a selector. Most have one of the new plans.
Each request also has a series that the team drops. Its tokens and settings must survive, and a history of alerts must have just what paged. Those checks have not been shown forgeries.

## What real senders' tenants got

Times of pages count from their windows, and those of notices from the fault. These are the first runs, on bc355a31.

| Failure | One pod's threshold, if its points had come | Other pages | Notice |
|---|---|---|---|
| A deploy, or a neighbour's 300,000 new series | 17 s | 17 s | None |
| Six restarts in turn, and a pause of 5 s | 17 s | 90 s, and 18 s with the fix of F1080 | None |
| One node of four is killed, or goes dark | 17 s | 80 s | None |
| A zone is killed with its hosts | 16 s | 81 s. The tenant that lost a site, at its release | 105 s, to that tenant alone |
| A zone goes dark with its hosts | 16 s | The maximum 16 s, and the sum over a healthy zone 106 s. The rest at `node dead` | 94 s |
| An uplink is cut for 3 minutes | 16 s | Other tenants 16 s. The rest 248 s | 99 s |

## Not checked

- B2, B14, G15, Q11, Q12, R20, O16, T5 and T6. Harborlight's size, power cuts, real disks, real S3 and hours of load.
- `--prompt-writes`, signing in, and reading several tenants at once.
- gRPC, Datadog and the relay had one rolling restart, that of `make check-agents`, with exact counts and no false page. Neither checker sends them.
- Paced catching up had only megabytes to carry.
- The Collector's binary was built for this check, with the three parts that the stories need. Real senders had no TLS.
- In the stories with real senders, the rules' true results are still Tidemark's own answers on the complete data.
- The stories and scenarios that are not listed below.

## Every run

Of 71 runs, 8 failed. Five more runs traced F1080: four are on its page, and one had a program that printed its reasons. Three short ones traced the missing sweeps. An even seed has HAProxy in HTTP mode.

| Story | Held: seed and commit | Failed |
|---|---|---|
| `deltas --seconds 100` | 1100024 1601b677 |  |
| `downsampled` | 1100023 1601b677 |  |
| `edits-in-a-hold` | 1100022 1601b677 |  |
| `from-bucket --seconds 100` | 1100026 1601b677 |  |
| `guards` | 1100045 ad301aeb | 1100045 b1b71ec5: a new scope |
| `late-split` | 1100028 1601b677 |  |
| `old-copy` | 1100025 1601b677 |  |
| `owing-recorder` | 1100027 1601b677 |  |
| `pairs` | 1100021 1601b677 |  |
| `real-balancer-down` | 1100015 cebd2269 |  |
| `real-deploy` | 1100000 bc355a31, 1102005 6da66af1 |  |
| `real-flapping --seconds 120` | 1100014 cebd2269 |  |
| `real-lagging` | 1100020 1601b677 |  |
| `real-most-die` | 1100019 1601b677 |  |
| `real-node-dark` | 1100002 bc355a31 |  |
| `real-node-deploy` | 1100013 cebd2269 |  |
| `real-node-killed --crowd` | 1100001 bc355a31, 1102003 6da66af1 |  |
| `real-patience` | 1100018 1601b677 |  |
| `real-rolling` | 1100048 ad301aeb, 1100049 ad301aeb |  |
| `real-rolling --crowd` | 1100042 1601b677, 1102002 6da66af1 | 1100006 bc355a31: F1080, and no sweeps |
| `real-storm --seconds 150` | 1100012 cebd2269 |  |
| `real-surge` | 1100008 bc355a31, 1102007 6da66af1 |  |
| `real-token` | 1100017 1601b677 |  |
| `real-two-of-five` | 1100011 cebd2269 |  |
| `real-upgrade` | 1100007 bc355a31 |  |
| `real-upgrade --crowd` | 1100043 b1b71ec5 |  |
| `real-uplink --seconds 120` |  | 1102000 3650af9d: F1081; 1102000 6da66af1: F1081 |
| `real-uplink --seconds 180` | 1100005 bc355a31 |  |
| `real-zone-dark` | 1100004 bc355a31, 1102001 6da66af1 |  |
| `real-zone-killed` | 1100003 bc355a31, 1102004 6da66af1 |  |
| `real-zone-split --seconds 180` | 1100009 bc355a31 |  |
| `rebirth` | 1100044 b1b71ec5 |  |
| `recover-five --seconds 120` | 1100029 1601b677 |  |
| `restore-defaults` | 1100046 b1b71ec5 |  |
| `revoked-paused` | 1100047 b1b71ec5 |  |
| `team --seconds 120 --crowd` | 1102006 6da66af1 |  |
| `team --seconds 150` | 1100040 cebd2269 |  |
| `team --seconds 150 --crowd` |  | 1100010 bc355a31: writes not recorded |
| `upgrade --seconds 150` |  | 1100016 cebd2269: second values |
| `verify --duration 2m --faults wipe,amnesia,old-disk,relapse,kill-all,full-disk,bit-rot,bucket-down,bucket-damaged --bucket --block-duration 5s` | 1101007 b1b71ec5 |  |
| `verify --duration 2m --nodes 6 --zones 3 --faults kill,wipe,amnesia,old-disk,relapse,join,drain,outstay,starve,late-calls` | 1101004 cebd2269 |  |
| `verify --duration 2m --pairs --varied --items --delete --panels --block-duration 5s` | 1101002 cebd2269, 1102009 6da66af1 |  |
| `verify --duration 90s --pairs --varied --items --delete --panels --block-duration 5s` | 1101011 4543dc62 |  |
| `verify --scale 0.15 --series 27000 --duration 2m --faults kill,pause,restart,isolate,wipe,kill-all,failover,stutter` | 1101000 cebd2269, 1102008 6da66af1 |  |
| `verify --scenario lagging-partition` | 1101012 4543dc62 |  |
| `verify --scenario pauses-in-a-row` | 1101010 ad301aeb |  |
| `verify --scenario quick-restart --vmagent PATH` | 1101005 cebd2269 |  |
| `verify --scenario rolling-restart --speed 1` | 1101009 ad301aeb |  |
| `verify --scenario short-pause --prometheus PATH` | 1101008 3650af9d | 1101008 ad301aeb: late pages; 1101008 bc355a31: late pages |
| `verify --scenario three-failures` | 1101006 cebd2269, 1102011 6da66af1 |  |
| `verify --scenario upgrade --bucket --block-duration 2s --delete` | 1101001 cebd2269, 1102010 6da66af1 |  |
| `verify --scenario zone-down` | 1101003 cebd2269, 1102012 6da66af1 |  |
| `wipe-two` | 1100031 1601b677 |  |
| `zone-wiped` | 1100030 1601b677 |  |

## After the last fix

These stories were replayed on f26a11f4 with fresh seeds. The one failure is [F1081](bugs/f1081-a-returning-site-delays-a-healthy-zones-sum.md): a true page after 186 s.

| Story | Seed | |
|---|---|---|
| `real-uplink --seconds 120` | 1110000 | failed |
| `real-zone-dark` | 1110001 | held |
| `real-rolling --crowd` | 1110002 | held |
| `real-node-killed --crowd` | 1110003 | held |
| `real-zone-killed` | 1110004 | held |
| `real-deploy` | 1110005 | held |
| `team --seconds 120 --crowd` | 1110006 | held |
| `real-surge` | 1110007 | held |
| `verify --scale 0.15 --series 27000 --duration 2m --faults kill,pause,restart,isolate,wipe,kill-all,failover,stutter` | 1110008 | held |
| `verify --duration 2m --pairs --varied --items --delete --panels --block-duration 5s` | 1110009 | held |
| `verify --scenario upgrade --bucket --block-duration 2s --delete --old-binary tidemark-8159ec6b` | 1110010 | held |
| `verify --scenario three-failures` | 1110011 | held |
| `verify --scenario zone-down` | 1110012 | held |

## False pages that were not traced

One benchmark of a sixth of Harborlight, on ad301aeb, had 205 false pages. Its machine's host withheld 11 cores on average from the nodes and the senders, write p99 was 31 s, and it was stopped after 420 s. Only its last lines were kept, and not the trace that says whose fault each page was.
Senders that are starved for longer than the lateness can page, and [have before](backlogs-and-overload.md#false-pages). That is a guess here.

We tried twice to bring it back, on 2c278c6a with `--probes --scale 0.35 --tenants 1000 --rules 6000 --qps 20` and a killed node. Both runs got more cores back during their last checks.

| On one core | Write p99 | Pages | The slowest |
|---|---|---|---|
| Six nodes | 3 s | 74 of 74, none false | 261 s |
| Six nodes and the senders | 39 s | 74 of 74, none false | 339 s |
