# The bug fixes: what was wrong, and what still is

Commit 18c2b0d passed its own fault tests. A search of it for broken [promises](../docs/promises.md) then found 176 bugs. We fixed the worst first, and had second readers attack the fixes.
Those attacks and the repeated checks found more bugs than the search had, many of them in the fixes. [The index](README.md#bugs) has a page for each, over 520 in all. This page is the one to read first.

## The common causes

| The mistake | For example | The rule now |
|---|---|---|
| A node believed its own disk, though that was empty, old or a copy | [P3](bug-p3-old-disk-forks-the-log.md), [L1](bug-l1-a-second-cluster-is-founded.md), [L12](bug-l12-a-node-that-began-alone.md) | It looks for evidence outside the disk, and waits for those who know better |
| A node acted on an old copy of the catalog, or on a call that had been given up | [S2](bug-s2-old-retention.md), [L5](bug-l5-late-copies.md), [L6](bug-l6-later-tenant.md) | It confirms its copy first. A call names the tenant's generation, and ends with its request |
| A timer or a guess ended a wait for late data | [F2](bug-f2-waits-ended-on-a-timer.md), [F15](bug-f15-series-not-tied-to-their-sender.md) | A wait lasts for as long as there is a sign of late data |
| Rules knew only their newest definition, and took a hole in a recorded series for data | [W19](bug-w19-an-edit-reaches-back-into-a-hold.md), [W36](bug-w36-a-costly-recorder-pages.md) | A window is judged by the definition of its time, and holes are remembered |
| One clock was believed | [S3](bug-s3-wrong-date-deletes-history.md), [K1](bug-k1-pagers-by-a-wrong-clock.md) | Nothing is destroyed by a time that is in doubt |
| A bucket was taken to list, and to store, at once and in order | [D3](bug-d3-late-put.md), [D5](bug-d5-short-listing.md), [S10](bug-s10-dropped-on-the-leaders-word.md) | Records are numbered, and a replica sees a block for itself before it drops its copy |
| A part was passed off as the whole | [U8](bug-u8-short-lists.md), [L55](bug-l55-a-recovery-leaves-short-answers.md), [Y6](bug-y6-import-beyond-retention.md) | The answer is marked or refused, or the command exits with 3 |
| Work was counted too low, or only after it was done | [X1](bug-x1-labels-counted-too-low.md), [X5](bug-x5-decoding-without-a-bound.md) | It is bounded, and charged to its tenant |

The fixes had a common fault too. One that ended a false page often lost a real one, as in [F18](bug-f18-a-host-that-died-with-a-node-never-paged.md) and [L56](bug-l56-rules-page-for-lost-points.md), or let a stranger hold everybody's alerts, as in [H19](bug-h19-a-tenant-that-feigns-an-outage.md). So test both sides of any change to a wait.

## What is fixed

Every bug that is not in the tables below is fixed, apart from [some narrow remainders](#remainders-that-no-test-shows). Most of those in the tables are narrower than they were.
Many fixes needed a new format, and take effect only once the cluster has been [finalized](../docs/upgrading.md) at version 7. [The changelog](../CHANGELOG.md) says what an operator must do.

They cost [a little speed](cost-of-the-fixes.md), and more patience: after some faults, alerts about missing data now [wait until somebody acts](../docs/on-call.md#how-the-waiting-works).
[The list of promises](../docs/promises.md) says what the last check saw, and [one page](changed-fault-tests.md) lists each fault test that was changed on the way.

At cluster version 6 we tried two things by hand, once each. Three nodes of 18c2b0d took 62,000 points of two tenants, a deletion, a rule and a dashboard, and were killed. The new program gave the same points from their folders,
before and after finalizing, and from their full backup, a backup of one tenant, and their bucket. And `make run` went through the README's three steps as they are written. Both were [repeated at version 8](promise-check-at-version-8.md#by-hand-at-de519d15), before its fixes.

## What is open

The README's [known issues](../README.md#known-issues) say what you would see, and how to avoid it. Each has a test that is marked as expected to fail. These tables say what was tried for the part that is left.
There are 62: 25 for which no fix is possible, 22 for which a real attempt failed, and 15 for which nothing has been built.

### No fix is possible

Each page gives two histories that look the same to Tidemark and demand opposite things, or two promises that conflict. Those are arguments, so a new source of evidence could overturn one.

| Bug | What cannot be told apart | Built all the same, and dropped |
|---|---|---|
| [L19](bug-l19-volume-saved-as-a-node-left.md) | A machine that was rolled back, and a power cut | A sync outside the volume for each write. One hung folder stopped all writes |
| [L60](bug-l60-an-only-replica-on-a-machine-rolled-back.md) | The same with one replica, and a restart | Waiting for a member. A node that had only restarted no longer served |
| [L12](bug-l12-a-node-that-began-alone.md) | A grown first node on a new machine and without its flags, and a first start. A process that is restored with an old folder for state, and the one that was saved | |
| [P11](bug-p11-request-outlives-tenant.md) | A held-up batch of a deleted tenant, and one of the later tenant, if a node of 0.1.0 takes or leads it | |
| [L97](bug-l97-an-earlier-builds-copy-had-no-mark.md) | A copy of a running disk without a mark, and the disk of a restored process that took writes | Trusting such a disk. That discarded acknowledged writes |
| [L20](bug-l20-founders-return-empty.md) | Founders on new machines, and a first founding | |
| [L45](bug-l45-containers-take-each-other-for-emptied.md) | A container's folder that is out of sight, and one that was deleted | Naming the mount namespace, by hand. Its number is reused |
| [L11](bug-l11-recover-brings-back-deletions.md) | A deletion that no survivor knows of, and none | |
| [L56](bug-l56-rules-page-for-lost-points.md) | Points that a recovery lost, and a host that stopped | Two ways to withhold alerts. Both lost real pages |
| [K8](bug-k8-a-new-cluster-is-swallowed.md) | A new cluster at two old addresses, and replacements | |
| [F14](bug-f14-failure-at-every-try.md) | Restarts that a sender which was never seen meets, and ones that nobody meets. A sender that always meets one node's crash or a short outage, and a dead host | Waiting through one node's crashes, and through any number of short outages. Both lost the page for a dead host |
| [F38](bug-f38-restarts-among-feigned-outages.md) | A sender whose every try meets a restart or a short outage, and a dead host among frequent restarts and feigned outages | |
| [P14](bug-p14-sender-keeps-to-a-cut-off-node.md) | A sender that keeps to a node which has ended, or seems so to all, and a host that died with it | Waiting in both. That lost pages |
| [F15](bug-f15-series-not-tied-to-their-sender.md) | An unread request with a point of this series, and one without | Three rules. Each held series that had arrived |
| [F17](bug-f17-sender-keeps-to-a-lost-node-later.md) | A sender that keeps to a lost node later, and a dead host | |
| [P16](bug-p16-a-lone-tenant-that-reaches-nothing.md) | A lone tenant that reaches no node, and one whose hosts died | |
| [W23](bug-w23-a-long-group-interval-outside.md) | A long `group_interval`, and a silence that is about to end, while an Alertmanager does not show its status | Showing each page there for as long as it fired. That outlasted silences |
| [W27](bug-w27-a-renamed-group-resolves-its-successor.md) | A resolution that was lost, and one that will arrive after its timeout | |
| [W24](bug-w24-a-cut-off-node-reports-a-delay.md) | Being cut off, and the others being down, if the receiver keeps no silence | Keeping quiet. That lost the page for a real delay |
| [W30](bug-w30-a-rule-with-left-out-series-goes-on.md) | Promise R12 forbids a page that is true and is owed | Making the window wait, which stopped its group |
| [W54](bug-w54-an-overwritten-label-delays-a-resolution.md) | A hole with another series in it, and one without | Resolving at once. That ended a true page |
| [W92](bug-w92-a-merged-gap-holds-for-its-whole-span.md) | Which of its metrics had a hole at which time, once a tenant has more gaps than the catalog has room for | Forgetting the oldest, as before version 7. That paged falsely |
| [W93](bug-w93-a-gap-that-no-survivor-has.md) | A recorder's hole of which no survivor of a recovery knows, and points that a sender really missed | A summary of each tenant's forgotten gaps. It lost the page of a breach between two of them |
| [K10](bug-k10-slow-clock-alone.md) | A slow node, and a fast sender | |
| [K19](bug-k19-wrong-date-that-nobody-contradicts.md) | A date that leaps for everybody, and a long stop | |
| [C9](bug-c9-a-silence-after-a-step-of-all-clocks.md) | A client that has stepped and means the present, and one that plans a silence for that time | |
| [H19](bug-h19-a-tenant-that-feigns-an-outage.md) | A tenant that stops its own checks, and a load balancer that died | |
| [H20](bug-h20-a-flood-of-connections-holds-all.md) | A sender that a flood keeps out, and a dead host | |
| [H27](bug-h27-a-strangers-checks-at-a-quiet-node.md) | A stranger's checks, and the load balancer's | Going by addresses. That made a false page |
| [H28](bug-h28-pods-that-end-held-their-tenant-for-good.md) | An agent's pod that checks a node and ends, and a proxy's | Two shorter holds, by hand. Both gave up a host behind the proxies |
| [H29](bug-h29-a-stranger-checks-through-the-balancer.md) | A stranger who rests from checking through the load balancer, and a short loss of its packets | Taking the sign out, by hand. A request that hung was given up |
| [H30](bug-h30-a-tenant-with-many-routes-is-late.md) | In bounded memory, very many routes that all go on, and as many of which one has stopped | |
| [Q10](bug-q10-one-sender-taken-for-a-pair.md) | One sender's two series, and a pair | |
| [Q26](bug-q26-halves-with-different-intervals.md) | A target that is down, and one that only the faster half has lost | Two merges. Both made new false pages, and one lost real ones |
| [Q7](bug-q7-pair-looks-like-a-reset.md) | A half whose successor's first point is still to come, and a single server that has stopped | |
| [Q51](bug-q51-a-pair-shows-a-burst-lower.md) | A counter with one burst that a rule reads alone, and one whose rate is summed with many like it | The higher of the halves' own rates. Sums were up to 1.73 times too high |

### A real attempt failed

Several of these pages also show that a part cannot be fixed. The last column is where to begin again.

| Bug | What was built, and what it broke | Not built |
|---|---|---|
| [L70](bug-l70-a-recovery-repeats-a-copys-deletions.md) | Removing only the records that the catalog has once kept. A copy's records then outlasted its rehearsal, and a later recovery that repeated them lost points | A command by which the operator says which cluster is the copy |
| [F8](bug-f8-roll-call-left-out-senders.md) | Remembering slow series for longer. It only moved the limit, and a finished job held its tenant | A tenant's word on how seldom it writes |
| [F22](bug-f22-a-direct-writer-hides-a-lost-intake.md) | One tenant's silence as a sign. A stranger could then hold all | |
| [F35](bug-f35-a-short-lived-pod-seems-to-know-one-node.md) | Asking for more writes through one node. A live pod was then given up | Evidence that the requests came from a load balancer |
| [F43](bug-f43-a-second-restart-ended-a-run.md) | Letting any loss go on with the run. One node's crash loop then held a dead host's page | Taking that back if the same node has ended again |
| [W22](bug-w22-a-total-with-left-out-series-misses-a-breach.md) | Making the window wait for room, which stopped its group | A committed window for each rule |
| [W43](bug-w43-a-breach-ends-while-a-range-covers-a-hole.md) | Filling the hole. It paged falsely after a deletion | A filling that knows of deletions |
| [W91](bug-w91-a-reset-partition-repeats-old-pages.md) | Noting in the catalog up to what time the pages have been delivered. That lost pages after a wrong date. For the pages of the last moments no fix is possible | A digest of the delivered pages, which the replay must match before it keeps quiet |
| [D15](bug-d15-lost-block-stops-a-group.md) | Evaluating totals early, by what their recorders remembered, and then by comparing what is stored. Each paged falsely after a deletion | Windows that commit without the rule that waits. Its page has a design |
| [D27](bug-d27-majority-with-a-copy-of-the-bucket.md) | Taking every silent replica for an objector. One dead node would fill the others' disks | Keeping copies for a silent replica only while the disk has room. A flag with which the operator confirms a change of bucket |
| [D59](bug-d59-a-block-in-doubt.md) | Recording the doubt before cluster version 7 too. The last release then kept deleted points. For the block that stays before version 8, or in a bucket that refuses what is missing, no whole fix is possible: an upload that the log never accepted can look like a lost log's block | Comparing the block's points with the log's, which would narrow it |
| [D65](bug-d65-a-rescue-of-old-blocks-keeps-the-later-value.md) | Putting a follower's own files before another's old block. That lost the first value where the block had it | Comparing the points of the two answers |
| [D72](bug-d72-no-salvage-from-a-list-of-another-id.md) | Salvaging from a list that names this one's ID as a predecessor. It gave a lost series' point to a new series | A salvage that compares labels, or a predecessor's milestones that are kept for good |
| [X6](bug-x6-handshake-flood-holds-all.md) | Holding only the tenants of a flooding address, which paged falsely. Ordering by age, which failed after a pause | A list of each tenant's addresses |
| [X34](bug-x34-a-round-that-ends-early-buries-a-sender.md) | Longer rounds, which shut out a load balancer | |
| [C5](bug-c5-slow-replicas-taken-for-a-cut.md) | Waiting 4 s for replicas that fall silent together. The first answers in a real cut then took 4 s, and failed three fault tests that allow one | A sign from a busy node's machine that it is still there. A stall with no such sign would still be marked |
| [C6](bug-c6-starved-start.md) | Two ways to keep the rush from the logs. Neither helped | A cheaper start, or opening first the partitions that are awaited |
| [C34](bug-c34-a-stop-on-slow-disks.md) | A longer wait for the handover. It did not help on the slowest disks | Timeouts that follow the time of a sync |
| [Z34](bug-z34-a-stream-of-deletions-shuts-out-a-slow-write.md) | Deletions that wait for the writes that intakes have under way. One stalled upload of another series then held each of its tenant's deletions for 9 s | Waiting only for decoded writes that the deletion names, which would leave slow uploads and silent intakes |
| [W25](bug-w25-an-edit-without-a-kept-revision.md) | Before an upgrade from 0.1.0 is finalized: having a change wait for the windows before its call. It took up to 16 s, and a client with a timeout of 10 s never got it through. No fix is possible for the changes that nodes of 0.1.0 take and evaluate, nor for a group that never ran and whose partition has forgotten a removal | Keeping revisions in a file: once all nodes are new, finalizing does the same |
| [Y9](bug-y9-deltas-of-one-series.md) | Storing each delta's origin as a series. It doubled the series, and missed the usual cause | An origin beside each stored point |
| [D37](bug-d37-exemplars-behind-slow-commits.md) | One entry for all of a request's exemplars. On a thin link it stopped other tenants' writes | Sending entries of a MiB at once, which loses their order |
| [Q9](bug-q9-slow-pair-counts-twice.md) | Two wider margins. Every pair paid, in memory or in time. A setting for a tenant's longest interval, which changed nothing until it was set | Learning that interval when blocks are merged |
| [Q17](bug-q17-flaky-half-counts-extra.md) | Moving points, which made rates wrong. Skipping one, which hid a measurement | |
| [Q40](bug-q40-a-pair-stretches-a-burst.md) | For ranges of over 31 minutes: going by the interval at any length. It stretched a slow pair's bursts further | For the dip of slow pairs, each half's points from further off, which a resharding divides. The stretch can only be traded for Q49 |
| [P32](bug-p32-a-pairs-rate-dips.md) | Keeping a rate among the halves' own steps, which made ratios of rates wrong ([Q52](bug-q52-a-bound-on-rates-put-ratios-off.md)). The higher of the halves' own rates, which made sums too high. Where the halves do not overlap, no fix is possible | Measuring the clocks' difference over many series |
| [Q49](bug-q49-a-pair-shows-a-burst-for-longer.md) | Going by a whole half that begins later, and deciding for each rise when it leaves the window. Some bursts were never shown. For a clock that is behind, refusing a half's last point, which lost pages. For most of it no fix is possible | |
| [W120](bug-w120-a-rule-that-has-gone-has-no-date.md) | Dating a rule that has gone to the oldest revision that is left. An alert that looks back then paged falsely for a slow successor that had been edited | Keeping the date of a rule that has gone |

### Nothing has been built for what is left

These have neither a failed attempt nor a proof for all that is left. A quick trial by hand does not count as an attempt.

| Bug | What is left | The idea, and why it was not built |
|---|---|---|
| [C53](bug-c53-dashboards-as-a-node-catches-up.md) | Slow dashboards for some seconds while a node on the same cores catches up | A lower priority for the replay. By hand it halved the p99 and left some queries slow, and it would keep a partition without a spare replica for longer |
| [W113](bug-w113-a-finished-revision-takes-its-interval.md) | A false or a lost page of an alert that looks back at the five minutes after a moved rule's gap, if the successor's group has since been made slow, had eight other intervals or lost the rule | The rule state now keeps eight intervals, which mends the cases that first showed it. Using them to lift the hold of a group that was made slow came too late to be attacked |
| [F39](bug-f39-a-short-horizon-lets-a-watermark-go-back.md) | A watermark that goes back between two outages of the load balancer, if the retry horizon is under 14 s | Holding for at least 14 s after an outage. It changes how the log is applied, and was found too late for a second reader |
| [F45](bug-f45-a-crash-loop-whose-ends-go-unseen.md) | A dead host does not page during a crash loop whose ends all go unseen | Counting a lost node that returns as a new process as ended. It was found too late to be attacked. For a node that hangs, a live sender leaves the same log |

### Remainders that no test shows

Some pages admit a further case that is left. Most were found by reading or in random histories, and none has a marked test of its own.


Some [failed runs](failures-without-a-cause.md) were never traced.
