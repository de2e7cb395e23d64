# The bug fixes: what was wrong, and what still is

Date: 2027-01-02. Kind: record. Status: current, but its tables of open bugs have been replaced by [the known issues](../docs/known-issues.md).

Commit 18c2b0d passed its own fault tests. A search of it for broken [promises](../test/promises/PROMISES.md) then found 176 bugs. We fixed the worst first, and had second readers attack the fixes.
Those attacks and the repeated checks found more bugs than the search had, many of them in the fixes. [The index](README.md#bugs) has a page for each, over 580 in all. This page is the one to read first.

## The common causes

| The mistake | For example | The rule now |
|---|---|---|
| A node believed its own disk, though that was empty, old or a copy | [P3](bugs/p3-old-disk-forks-the-log.md), [L1](bugs/l1-a-second-cluster-is-founded.md), [L12](bugs/l12-a-node-that-began-alone.md) | It looks for evidence outside the disk, and waits for those who know better |
| A node acted on an old copy of the catalog, or on a call that had been given up | [S2](bugs/s2-old-retention.md), [L5](bugs/l5-late-copies.md), [L6](bugs/l6-later-tenant.md) | It confirms its copy first. A call names the tenant's generation, and ends with its request |
| A timer or a guess ended a wait for late data | [F2](bugs/f2-waits-ended-on-a-timer.md), [F15](bugs/f15-series-not-tied-to-their-sender.md) | A wait lasts for as long as there is a sign of late data |
| Rules knew only their newest definition, and took a hole in a recorded series for data | [W19](bugs/w19-an-edit-reaches-back-into-a-hold.md), [W36](bugs/w36-a-costly-recorder-pages.md) | A window is judged by the definition of its time, and holes are remembered |
| One clock was believed | [S3](bugs/s3-wrong-date-deletes-history.md), [K1](bugs/k1-pagers-by-a-wrong-clock.md) | Nothing is destroyed by a time that is in doubt |
| A bucket was taken to list, and to store, at once and in order | [D3](bugs/d3-late-put.md), [D5](bugs/d5-short-listing.md), [S10](bugs/s10-dropped-on-the-leaders-word.md) | Records are numbered, and a replica sees a block for itself before it drops its copy |
| A part was passed off as the whole | [U8](bugs/u8-short-lists.md), [L55](bugs/l55-a-recovery-leaves-short-answers.md), [Y6](bugs/y6-import-beyond-retention.md) | The answer is marked or refused, or the command exits with 3 |
| Work was counted too low, or only after it was done | [X1](bugs/x1-labels-counted-too-low.md), [X5](bugs/x5-decoding-without-a-bound.md) | It is bounded, and charged to its tenant |

The fixes had a common fault too. One that ended a false page often lost a real one, as in [F18](bugs/f18-a-host-that-died-with-a-node-never-paged.md) and [L56](bugs/l56-rules-page-for-lost-points.md), or let a stranger hold everybody's alerts, as in [H19](bugs/h19-a-tenant-that-feigns-an-outage.md). So test both sides of any change to a wait.

## What is fixed

Every bug that is not in the tables below is fixed, apart from [some remainders](#remainders-that-no-test-shows). Many of those in the tables are narrower than they were, but [our own fixes caused or widened others](#open-bugs-that-our-own-fixes-caused-or-widened).
Many fixes needed a new format, and take effect only once the cluster has been [finalized](../docs/upgrading.md) at version 8. [The changelog](../CHANGELOG.md) says what an operator must do.
The last fixes, those of [W113](bugs/w113-a-finished-revision-takes-its-interval.md), [W114](bugs/w114-a-slow-later-recorder-holds-a-reader.md), [W122](bugs/w122-a-faster-interval-shortens-an-earlier-gap.md) and [D79](bugs/d79-a-missing-milestone-is-taken-to-be-there.md), were attacked only in the simulated world, and that of [D78](bugs/d78-going-back-to-blocks-that-a-stale-leader-deletes.md) only by reading. Many of the later ones were played only in simulation, as each page says.

They cost [a little speed](cost-of-the-fixes.md), and more patience: after some faults, alerts about missing data now [wait until somebody acts](../docs/on-call.md#how-the-waiting-works).
[The list of promises](../test/promises/PROMISES.md) says what [the last check](promise-check-at-version-8.md#the-final-check) saw, and [one page](changed-fault-tests.md) lists each fault test that was changed on the way.

At cluster version 6 we tried two things by hand, once each. Three nodes of 18c2b0d took 62,000 points of two tenants, a deletion, a rule and a dashboard, and were killed. The new program gave the same points from their folders,
before and after finalizing, and from their full backup, a backup of one tenant, and their bucket. And `make run` went through the README's three steps as they are written. Both were [repeated at version 8](promise-check-at-version-8.md#by-hand-at-de519d15), before its fixes.

## What is open

The README's [known issues](../docs/known-issues.md) say what you would see, and how to avoid it. Each has a test that is marked as expected to fail. These tables say what was tried for the part that is left.
There are 72: 35 for which no fix is possible, 30 for which a real attempt failed, and 7 for which nothing has been built.

### No fix is possible

Each page gives two histories that look the same to Tidemark and demand opposite things, or two promises that conflict. Those are arguments, so a new source of evidence could overturn one.

| Bug | What cannot be told apart | Built all the same, and dropped |
|---|---|---|
| [L19](bugs/l19-volume-saved-as-a-node-left.md) | A machine that was rolled back, and a power cut | A sync outside the volume for each write. One hung folder stopped all writes |
| [L60](bugs/l60-an-only-replica-on-a-machine-rolled-back.md) | The same with one replica, and a restart | Waiting for a member. A node that had only restarted no longer served |
| [L12](bugs/l12-a-node-that-began-alone.md) | A grown first node on a new machine and without its flags, and a first start. A process that is restored with an old folder for state, and the one that was saved | |
| [P11](bugs/p11-request-outlives-tenant.md) | A held-up batch of a deleted tenant, and one of the later tenant, if a node of 0.1.0 takes or leads it | |
| [L97](bugs/l97-an-earlier-builds-copy-had-no-mark.md) | A copy of a running disk without a mark, and the disk of a restored process that took writes | Trusting such a disk. That discarded acknowledged writes |
| [L20](bugs/l20-founders-return-empty.md) | Founders on new machines, and a first founding | |
| [L45](bugs/l45-containers-take-each-other-for-emptied.md) | A container's folder that is out of sight, and one that was deleted | Naming the mount namespace, by hand. Its number is reused |
| [L11](bugs/l11-recover-brings-back-deletions.md) | A deletion that no survivor knows of, and none | |
| [L56](bugs/l56-rules-page-for-lost-points.md) | Points that a recovery lost, and a host that stopped | Two ways to withhold alerts. Both lost real pages |
| [K8](bugs/k8-a-new-cluster-is-swallowed.md) | A new cluster at two old addresses, and replacements | |
| [F14](bugs/f14-failure-at-every-try.md) | Restarts that a sender which was never seen meets, and ones that nobody meets. A sender that always meets one node's crash or a short outage, and a dead host | Waiting through one node's crashes, and through any number of short outages. Both lost the page for a dead host |
| [F38](bugs/f38-restarts-among-feigned-outages.md) | A sender whose every try meets a restart or a short outage, and a dead host among frequent restarts and feigned outages | |
| [P14](bugs/p14-sender-keeps-to-a-cut-off-node.md) | A sender that keeps to a node which has ended, or seems so to all, and a host that died with it | Waiting in both. That lost pages |
| [F15](bugs/f15-series-not-tied-to-their-sender.md) | An unread request with a point of this series, and one without | Three rules. Each held series that had arrived |
| [F17](bugs/f17-sender-keeps-to-a-lost-node-later.md) | A sender that keeps to a lost node later, and a dead host | |
| [P16](bugs/p16-a-lone-tenant-that-reaches-nothing.md) | A lone tenant that reaches no node, and one whose hosts died | |
| [W27](bugs/w27-a-renamed-group-resolves-its-successor.md) | A resolution that was lost, and one that will arrive after its timeout | |
| [W24](bugs/w24-a-cut-off-node-reports-a-delay.md) | Being cut off, and the others being down, if the receiver keeps no silence | Keeping quiet. That lost the page for a real delay |
| [W30](bugs/w30-a-rule-with-left-out-series-goes-on.md) | Promise R12 forbids a page that is true and is owed | Making the window wait, which stopped its group |
| [W54](bugs/w54-an-overwritten-label-delays-a-resolution.md) | A hole with another series in it, and one without | Resolving at once. That ended a true page |
| [W92](bugs/w92-a-merged-gap-holds-for-its-whole-span.md) | Which of its metrics had a hole at which time, once a tenant has more gaps than the catalog has room for | Forgetting the oldest, as before version 7. That paged falsely |
| [W93](bugs/w93-a-gap-that-no-survivor-has.md) | A recorder's hole of which no survivor of a recovery knows, and points that a sender really missed | A summary of each tenant's forgotten gaps. It lost the page of a breach between two of them |
| [K10](bugs/k10-slow-clock-alone.md) | A slow node, and a fast sender | |
| [K19](bugs/k19-wrong-date-that-nobody-contradicts.md) | A date that leaps for everybody, and a long stop | |
| [C9](bugs/c9-a-silence-after-a-step-of-all-clocks.md) | A client that has stepped and means the present, and one that plans a silence for that time | |
| [H19](bugs/h19-a-tenant-that-feigns-an-outage.md) | A tenant that stops its own checks, and a load balancer that died | |
| [H20](bugs/h20-a-flood-of-connections-holds-all.md) | A sender that a flood keeps out, and a dead host | |
| [H27](bugs/h27-a-strangers-checks-at-a-quiet-node.md) | A stranger's checks, and the load balancer's | Going by addresses. That made a false page |
| [H28](bugs/h28-pods-that-end-held-their-tenant-for-good.md) | An agent's pod that checks a node and ends, and a proxy's | Two shorter holds, by hand. Both gave up a host behind the proxies |
| [H29](bugs/h29-a-stranger-checks-through-the-balancer.md) | A stranger who rests from checking through the load balancer, and a short loss of its packets | Taking the sign out, by hand. A request that hung was given up |
| [H30](bugs/h30-a-tenant-with-many-routes-is-late.md) | In bounded memory, very many routes that all go on, and as many of which one has stopped | |
| [Q10](bugs/q10-one-sender-taken-for-a-pair.md) | One sender's two series, and a pair | |
| [Q26](bugs/q26-halves-with-different-intervals.md) | A target that is down, and one that only the faster half has lost | Two merges. Both made new false pages, and one lost real ones |
| [Q7](bugs/q7-pair-looks-like-a-reset.md) | A half whose successor's first point is still to come, and a single server that has stopped | |
| [Q51](bugs/q51-a-pair-shows-a-burst-lower.md) | A counter with one burst that a rule reads alone, and one whose rate is summed with many like it | The higher of the halves' own rates. Sums were up to 1.73 times too high |

### A real attempt failed

Several of these pages also show that a part cannot be fixed. The last column is where to begin again.

| Bug | What was built, and what it broke | Not built |
|---|---|---|
| [L70](bugs/l70-a-recovery-repeats-a-copys-deletions.md) | Removing only the records that the catalog has once kept. A copy's records then outlasted its rehearsal, and a later recovery that repeated them lost points | A command by which the operator says which cluster is the copy |
| [F8](bugs/f8-roll-call-left-out-senders.md) | Remembering slow series for longer. It only moved the limit, and a finished job held its tenant | A tenant's word on how seldom it writes |
| [F22](bugs/f22-a-direct-writer-hides-a-lost-intake.md) | One tenant's silence as a sign. A stranger could then hold all | |
| [F35](bugs/f35-a-short-lived-pod-seems-to-know-one-node.md) | Asking for more writes through one node. A live pod was then given up | Evidence that the requests came from a load balancer |
| [F43](bugs/f43-a-second-restart-ended-a-run.md) | Letting any loss go on with the run. One node's crash loop then held a dead host's page | Taking that back if the same node has ended again |
| [F45](bugs/f45-a-crash-loop-whose-ends-go-unseen.md) | Counting a lost node that returns as a new process as ended. A live sender whose tries met two of its failures was then given up. For a node that hangs, a live sender leaves the same log as a dead host | Stopping the run only after more ends in a row, which would move that false page |
| [W22](bugs/w22-a-total-with-left-out-series-misses-a-breach.md) | Making the window wait for room, which stopped its group | A committed window for each rule |
| [W43](bugs/w43-a-breach-ends-while-a-range-covers-a-hole.md) | Filling the hole. It paged falsely after a deletion | A filling that knows of deletions |
| [W91](bugs/w91-a-reset-partition-repeats-old-pages.md) | Noting in the catalog up to what time the pages have been delivered. That lost pages after a wrong date. For the pages of the last moments no fix is possible | A digest of the delivered pages, which the replay must match before it keeps quiet |
| [D15](bugs/d15-lost-block-stops-a-group.md) | Evaluating totals early, by what their recorders remembered, and then by comparing what is stored. Each paged falsely after a deletion | Windows that commit without the rule that waits. Its page has a design |
| [D27](bugs/d27-majority-with-a-copy-of-the-bucket.md) | Taking every silent replica for an objector. One dead node would fill the others' disks | Keeping copies for a silent replica only while the disk has room. A flag with which the operator confirms a change of bucket |
| [D59](bugs/d59-a-block-in-doubt.md) | Recording the doubt before cluster version 7 too. The last release then kept deleted points. For the block that stays before version 8, or in a bucket that refuses what is missing, no whole fix is possible: an upload that the log never accepted can look like a lost log's block | Comparing the block's points with the log's, which would narrow it |
| [D65](bugs/d65-a-rescue-of-old-blocks-keeps-the-later-value.md) | Putting a follower's own files before another's old block. That lost the first value where the block had it | Comparing the points of the two answers |
| [D70](bugs/d70-a-refused-block-stops-sealing.md) | Going back from a refused merged block to those that it was made of. A stale leader could then delete those ([D78](bugs/d78-going-back-to-blocks-that-a-stale-leader-deletes.md)) | Copying those blocks under new names first |
| [D72](bugs/d72-no-salvage-from-a-list-of-another-id.md) | Salvaging from a list that names this one's ID as a predecessor. It gave a lost series' point to a new series | A salvage that compares labels, or a predecessor's milestones that are kept for good |
| [X6](bugs/x6-handshake-flood-holds-all.md) | Holding only the tenants of a flooding address, which paged falsely. Ordering by age, which failed after a pause | A list of each tenant's addresses |
| [X34](bugs/x34-a-round-that-ends-early-buries-a-sender.md) | Longer rounds, which shut out a load balancer | |
| [C5](bugs/c5-slow-replicas-taken-for-a-cut.md) | Waiting 4 s for replicas that fall silent together. The first answers in a real cut then took 4 s, and failed three fault tests that allow one | A sign from a busy node's machine that it is still there. A stall with no such sign would still be marked |
| [C6](bugs/c6-starved-start.md) | Two ways to keep the rush from the logs. Neither helped | A cheaper start, or opening first the partitions that are awaited |
| [C34](bugs/c34-a-stop-on-slow-disks.md) | A longer wait for the handover. It did not help on the slowest disks | Timeouts that follow the time of a sync |
| [Z34](bugs/z34-a-stream-of-deletions-shuts-out-a-slow-write.md) | Deletions that wait for the writes that intakes have under way. One stalled upload of another series then held each of its tenant's deletions for 9 s | Waiting only for decoded writes that the deletion names, which would leave slow uploads and silent intakes |
| [W25](bugs/w25-an-edit-without-a-kept-revision.md) | Before an upgrade from 0.1.0 is finalized: having a change wait for the windows before its call. It took up to 16 s, and a client with a timeout of 10 s never got it through. No fix is possible for the changes that nodes of 0.1.0 take and evaluate, nor for a group that never ran and whose partition has forgotten a removal | Keeping revisions in a file: once all nodes are new, finalizing does the same |
| [Y9](bugs/y9-deltas-of-one-series.md) | Storing each delta's origin as a series. It doubled the series, and missed the usual cause | An origin beside each stored point. Anything for the time before an upgrade from 0.1.0 is finalized |
| [D37](bugs/d37-exemplars-behind-slow-commits.md) | One entry for all of a request's exemplars. On a thin link it stopped other tenants' writes | Sending entries of a MiB at once, which loses their order |
| [Q9](bugs/q9-slow-pair-counts-twice.md) | Two wider margins. Every pair paid, in memory or in time. A setting for a tenant's longest interval, which changed nothing until it was set | Learning that interval when blocks are merged |
| [Q17](bugs/q17-flaky-half-counts-extra.md) | Moving points, which made rates wrong. Skipping one, which hid a measurement | |
| [Q40](bugs/q40-a-pair-stretches-a-burst.md) | For ranges of over 31 minutes: going by the interval at any length. It stretched a slow pair's bursts further | For the dip of slow pairs, each half's points from further off, which a resharding divides. The stretch can only be traded for Q49 |
| [P32](bugs/p32-a-pairs-rate-dips.md) | Keeping a rate among the halves' own steps, which made ratios of rates wrong ([Q52](bugs/q52-a-bound-on-rates-put-ratios-off.md)). The higher of the halves' own rates, which made sums too high. Where the halves do not overlap, no fix is possible | Measuring the clocks' difference over many series |
| [Q49](bugs/q49-a-pair-shows-a-burst-for-longer.md) | Going by a whole half that begins later, and deciding for each rise when it leaves the window. Some bursts were never shown. For a clock that is behind, refusing a half's last point, which lost pages. For most of it no fix is possible | |
| [W120](bugs/w120-a-rule-that-has-gone-has-no-date.md) | Dating a rule that has gone to the oldest revision that is left. An alert that looks back then paged falsely for a slow successor that had been edited | Keeping the date of a rule that has gone |

### Nothing has been built for what is left

These have neither a failed attempt nor a proof for all that is left. A quick trial by hand does not count as an attempt.

| Bug | What is left | The idea, and why it was not built |
|---|---|---|
| [C53](bugs/c53-dashboards-as-a-node-catches-up.md) | Slow dashboards for some seconds while a node on the same cores catches up | A lower priority for the replay. By hand it halved the p99 and left some queries slow, and it would keep a partition without a spare replica for longer |
| [W23](bugs/w23-a-long-group-interval-outside.md) | A late page that is lost or outlasts its silence while an Alertmanager does not show its status. **Two cases of a lost page are worse than before its last fix, and one of them has had no attempt:** a long `group_interval` that only an earlier leader has read | Keeping that interval in the rule state. It was found too late for a new format to be attacked. For the other cases no fix is possible, since a long `group_interval` looks like a silence that is about to end. Showing each page for as long as it fired outlasted silences |
| [W113](bugs/w113-a-finished-revision-takes-its-interval.md) | A false or a lost page of an alert that looks back at the five minutes after a moved rule's gap, if the successor's group has since been made slow, had eight other intervals or lost the rule | The rule state now keeps eight intervals, which mends the cases that first showed it. Using them to lift the hold of a group that was made slow came too late to be attacked |
| [F39](bugs/f39-a-short-horizon-lets-a-watermark-go-back.md) | A watermark that goes back between two outages of the load balancer, if the retry horizon is under 14 s | Holding for at least 14 s after an outage. It changes how the log is applied, and was found too late for a second reader |
| [W121](bugs/w121-a-slow-successor-that-takes-nothing-over.md) | A lost page while a reader waits for a slow successor that takes nothing over | Asking for the successor's next window, as the handover does. It lifts a hold, and was found too late |
| [W122](bugs/w122-a-faster-interval-shortens-an-earlier-gap.md) | A false page in one interval of a gap, if the recorder is made faster during it, or afterwards and then leaves its group, or before cluster version 8 | Going by the gap's own interval in these cases. The fix covers only a rule that mends its gap and stays, and the rest was shown too late for another to be attacked |
| [N23](bugs/n23-a-mended-cut-is-not-waited-for.md) | Marked answers for a second or two after a cut has ended, if another replica is down | Asking on a new connection, since a longer wait would slow the marked answers of a real outage. The last check found it, too late for a fix to be attacked |

### Open bugs that our own fixes caused or widened

A fix was kept if we held the old bug to be the worse, and each page says why. These are the ones whose pages name such a cause.

| Bug | The fix behind it | What is worse than before that fix |
|---|---|---|
| [W23](bugs/w23-a-long-group-interval-outside.md) | Its own last one, which asks for an Alertmanager's routes ahead | A late page is lost in two more cases, if the status has failed for over a minute |
| [F38](bugs/f38-restarts-among-feigned-outages.md) | [F14](bugs/f14-failure-at-every-try.md) | From cluster version 8, a dead host does not page while restarts and short outages go on. Version 7 pages after an hour |
| [F43](bugs/f43-a-second-restart-ended-a-run.md) | [F18](bugs/f18-a-host-that-died-with-a-node-never-paged.md), which stops a run of losses at a node that ends twice | A live sender can be given up. The first fix of F43 mended that too, and was narrowed because it lost a page |
| [W113](bugs/w113-a-finished-revision-takes-its-interval.md), [W120](bugs/w120-a-rule-that-has-gone-has-no-date.md) | [W81](bugs/w81-a-failing-recorder-moves.md) and those that followed it | A reader waits for a slow successor, and can lose a page where it used not to wait. Two other cases of W113 were older, and are fixed |
| [W121](bugs/w121-a-slow-successor-that-takes-nothing-over.md), [W122](bugs/w122-a-faster-interval-shortens-an-earlier-gap.md) | [W81](bugs/w81-a-failing-recorder-moves.md) and [W113](bugs/w113-a-finished-revision-takes-its-interval.md) | A reader waits for a slow successor that takes nothing over. W122 is older, but a guess that W113's fix replaced had hidden one of its cases |
| [W43](bugs/w43-a-breach-ends-while-a-range-covers-a-hole.md), [W92](bugs/w92-a-merged-gap-holds-for-its-whole-span.md) | [W39](bugs/w39-a-long-range-sees-an-old-hole.md) and [W44](bugs/w44-a-gap-is-forgotten.md) | A breach in a hole of a recorded series can go unpaged, where the hole used to page falsely |
| [W91](bugs/w91-a-reset-partition-repeats-old-pages.md) | [W25](bugs/w25-an-edit-without-a-kept-revision.md) | A reset also repeats the pages of a deleted group |
| [W24](bugs/w24-a-cut-off-node-reports-a-delay.md) | [N14](bugs/n14-nobody-reports-a-lost-partitions-groups.md) | A node that is cut off reports a delay for every tenant with rules |
| [H30](bugs/h30-a-tenant-with-many-routes-is-late.md), [H29](bugs/h29-a-stranger-checks-through-the-balancer.md), [H19](bugs/h19-a-tenant-that-feigns-an-outage.md) | [F25](bugs/f25-strangers-kept-a-load-balancer-from-being-followed.md), [F26](bugs/f26-a-quiet-route-was-missed-too-late.md) and [H16](bugs/h16-health-checks-that-stopped.md) | Health checks can delay alerts about missing data, though nothing has failed |
| [X6](bugs/x6-handshake-flood-holds-all.md), [X34](bugs/x34-a-round-that-ends-early-buries-a-sender.md) | [X17](bugs/x17-throttled-with-a-stranger.md) and [X33](bugs/x33-new-addresses-shut-out-an-old-one.md) | A stranger's handshakes can hold every tenant, and a sender's can wait behind them |
| [D59](bugs/d59-a-block-in-doubt.md) | [P63](bugs/p63-an-unreadable-pointer-stops-sealing.md) | A block can stay in the bucket for good, or before cluster version 7 be deleted too soon |
| [D37](bugs/d37-exemplars-behind-slow-commits.md) | [D34](bugs/d34-acknowledged-exemplars-were-dropped.md) | A request with many exemplars gets 503 while commits are slow |
| [Z34](bugs/z34-a-stream-of-deletions-shuts-out-a-slow-write.md) | [Z19](bugs/z19-abandoned-write.md) | Deletions can refuse a slow write |
| [L97](bugs/l97-an-earlier-builds-copy-had-no-mark.md) | [L12](bugs/l12-a-node-that-began-alone.md) | A copy of a running disk waits for the operator |
| [Q17](bugs/q17-flaky-half-counts-extra.md), [Q40](bugs/q40-a-pair-stretches-a-burst.md), [Q49](bugs/q49-a-pair-shows-a-burst-for-longer.md) | [Q6](bugs/q6-pair-has-no-rate.md), [P32](bugs/p32-a-pairs-rate-dips.md) and Q40 | At a change of half, a pair has an extra point, stretches a burst further, or shows it for longer |

### Remainders that no test shows

These pages admit a further case that has no marked test of its own, and is not counted as a bug of its own. Most were found by reading or in random histories. [A later page](judging-the-storage-limits.md#the-remainders) says which still hold at cluster version 9.

- **Until a cluster is finalized at version 8,** bugs that count as fixed remain. A moved recorder's readers can page falsely or lose a page ([W81](bugs/w81-a-failing-recorder-moves.md), [W85](bugs/w85-a-successor-without-series-holds-its-readers.md)). Rules wait for a revived catalog that fails again ([W90](bugs/w90-rules-wait-for-a-revived-catalog.md)), and it does not get back the gap of a metric with a very long name ([W57](bugs/w57-a-revived-catalog-forgets-a-gap.md)). A recovered partition can delete a later block ([D61](bugs/d61-a-stale-leader-sets-the-pointer-back.md), [D64](bugs/d64-a-block-of-a-former-id.md)). Short outages in a row keep ended series in memory ([F36](bugs/f36-short-outages-held-every-tenant-for-good.md)). Before version 7, a partition that has left its ID in doubt also salvages nothing ([D60](bugs/d60-no-salvage-after-a-new-id.md)). The known issues say which open bugs are wider until then.
- **Until an upgrade from 0.1.0 is finalized,** a group that is too slow ever to catch up cannot be edited, but only deleted by force ([W25](bugs/w25-an-edit-without-a-kept-revision.md)). A write for a tenant's name that has been used before gets 503 while its leader cannot call its intake ([P11](bugs/p11-request-outlives-tenant.md)).
- **Slow ticks.** With 500 tenants, an outage every 16 s and a restart every 10 s, one tick of the watermark took up to 438 ms. With thousands of tenants that should pause a partition's writes for seconds at each restart, which was not played ([F14](bugs/f14-failure-at-every-try.md)).
- **Long waits.** If hundreds of short outages are handed on, a dead host can page an hour later still ([F37](bugs/f37-handing-on-losses-gave-up-a-sender.md)). A later failure can make a silent series wait again ([F43](bugs/f43-a-second-restart-ended-a-run.md)).
- **Sealing after a recovery.** Of 4,000 random histories, 22 ended without sealing. In 13 the bucket had lost a block, and five were traced to [D72](bugs/d72-no-salvage-from-a-list-of-another-id.md). The other four were never read ([D66](bugs/d66-sealing-again-after-a-recovery-deletes-the-next-block.md)).
- **A bucket that refuses to say that an object is missing** does not let a lost block be given up, and a salvage from one keeps failing ([D70](bugs/d70-a-refused-block-stops-sealing.md)). A leader that is refused a block can wait for as long as the listing lags ([D76](bugs/d76-going-back-from-a-refused-block.md)).
- **Deletions.** After a doubt, they stay unfinished while a block that they overlap is missing ([D60](bugs/d60-no-salvage-after-a-new-id.md)). Over 32 far senders that retry seldom and in turn can be refused for ten minutes during a stream of deletions ([Z37](bugs/z37-deletions-shut-out-a-sender-that-retries-seldom.md)).
- **Moved recorders.** Their readers are held for five minutes, and can lose a page, if an unrelated rule of the metric fails throughout, or if the reader is behind and that rule has failed twice ([W81](bugs/w81-a-failing-recorder-moves.md)). No test shows [W113](bugs/w113-a-finished-revision-takes-its-interval.md) for an edit before cluster version 8.
- **A deleted rule's resolution,** while one of several Alertmanagers stays down, waits for every partition of its tenant, and takes up to 4,096 log entries in 5 s for a tenant with 64 ([W27](bugs/w27-a-renamed-group-resolves-its-successor.md)).
- **Lists of rules and alerts** are marked at once beside a dead node while a second replica is being opened, and during a start that takes over 4 s ([P68](bugs/p68-a-list-waits-for-holders-without-a-replica.md)). A node of an earlier build still answers them as that build did ([P72](bugs/p72-an-earlier-builds-answer-confirms-a-list.md)).
- **Memory.** Nothing bounds a node's routes over all tenants ([H30](bugs/h30-a-tenant-with-many-routes-is-late.md)). While an intake is slow to answer its leader, a tenant's new series can fill the node further before they are refused, to 81% and not 73% in one run ([P77](bugs/p77-a-paused-intake-keeps-the-room-for-new-series.md)).
- **A copy of a running disk** also waits for the operator if the growth did not take over its mark, or crashed as it did ([L100](bugs/l100-a-mark-that-was-left-behind.md), [L102](bugs/l102-a-mark-in-two-files.md)). The marked test of L97 has only a disk without a mark.
- **Pairs.** At intervals of over ten minutes, a rate over more than 31 minutes can dip at a change of half. The marked test of [Q40](bugs/q40-a-pair-stretches-a-burst.md) shows only the stretched burst. If each half has a counter of its own, a window can hold one more leap than it did ([Q45](bugs/q45-a-rate-began-at-a-point-that-was-left-out.md), [Q48](bugs/q48-a-burst-between-two-close-scrapes.md)), which we count as a documented limit.

Some [failed runs](failures-without-a-cause.md) were never traced.
