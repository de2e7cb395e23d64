# Approaches that failed more than once

Date: 2027-01-10. Kind: record. Status: current.

Each page of this journal tells one decision. This one reads across them, and across the bug pages' sections on what failed, for mistakes that we made again.
It adds no measurement: every figure is from the page that it links to, where its method is. The grouping, and each "why", are a reading of those pages. "Open" is as of 62e58808; [the known issues](../docs/known-issues.md) are kept current.

| The approach | What worked in the end |
|---|---|
| [1. Guess who a sender is, or what a user meant](#1-guess-who-a-sender-is-or-what-a-user-meant) | Wait, refuse or ask. Machines and sites are still guessed |
| [2. Deduce from clues why a sender is silent](#2-deduce-from-clues-why-a-sender-is-silent) | Believe a silence only if its source gets through, and confirm each gap |
| [3. Have a node prove its own past, or the date](#3-have-a-node-prove-its-own-past-or-the-date) | An operator's command, a conditional write, and running time |
| [4. Commit a wrong result, and repair it later](#4-commit-a-wrong-result-and-repair-it-later) | Owe the evaluation |
| [5. Suppress alerts that may be false](#5-suppress-alerts-that-may-be-false) | Let the alert fire, hold its notification, and say so |
| [6. Splice the replicas of an HA pair](#6-splice-the-replicas-of-an-ha-pair) | Read one whole replica |
| [7. Meet an overload with one more loop, or cheaper steps](#7-meet-an-overload-with-one-more-loop-or-cheaper-steps) | Bounds that do not grow with the tenants. Still open in part |
| [8. List the harmful inputs](#8-list-the-harmful-inputs) | Meter the work, or let the kernel limit it |
| [9. Trust a small benchmark](#9-trust-a-small-benchmark) | Profile the real layout first, and run old and new side by side |
| [10. Blame the machine, or chance](#10-blame-the-machine-or-chance) | Keep the record, and run a control |

Two ideas that failed at first [won later](#failed-at-first-and-won-later).

## 1. Guess who a sender is, or what a user meant

| The problem | What was tried | How it failed |
|---|---|---|
| Rules that move from Prometheus meet its external labels ([T144](bugs/t144-recorded-series-doubled-by-the-move.md)) | `rules apply` adds the labels (b6d1ff4c) | It guessed wrongly which rules had come from Prometheus, in two bugs |
| | The node rewrites the rules, by the stored series (a99eb438) | Five bugs, of which three lost pages |
| Two senders write one series, and a true rate of 2 is 144 | [Split the series of senders that take turns](senders-that-take-turns.md) (0807bb1d) | Six bugs. Two Collectors that reported one counter gave a rate of 20 for 10 |
| A Datadog host's tags change | A label that lists the inherited tags ([T1323](bugs/t1323-host-tags-merge-two-series.md), b642862c) | One false page, and two lost ones |
| | Let renamed series in beyond the limit ([T1184](bugs/t1184-a-change-of-host-tags-doubled-sums.md)) | They took the rules' room, and held pages |
| | [Each request works out its series' former names](ending-by-what-is-stored.md) | It grew four cases, and two more bugs would have been the fifth and sixth |
| Is a silent sender one host, or a site? | [Go by the names in labels](one-host-or-many.md) | Mended five times. Each mend moved the mistake |
| | [Take two machines for a site, and out of the common source](finding-sites.md#the-first-design) (c4324a21) | Five bugs, T1140 to T1144 |
| | A host's listed containers are that host ([T1141](bugs/t1141-one-host-of-a-fleet-becomes-a-site.md), 9c7fefc0) | Real sites paged falsely |

**Why it kept failing.** Two ordinary set-ups send the same bytes and need opposite answers, so a better guess is wrong in a new place. Knowing that did not stop us:
[the second fixes of 0.4](the-second-fixes-of-0.4.md) wrote the lesson down, and five of the fixes that [the third](the-third-fixes-of-0.4.md) undid were such guesses all the same.
Outside tests found [26 regressions](the-first-fixes-of-0.4.md) in the first batch, although every fix had passed its own test, and 36 in the second.

**What worked.** A rule group [declares its external labels](moved-rule-groups.md), and `rules apply` refuses to guess. A second writer [is refused](one-writer.md), and no series is split.
Host tags are [joined when they are read](host-tags-are-a-join.md), and a renamed series is [ended by what is stored](ending-by-what-is-stored.md).

**Open.** Machines and sites are still inferred: [T722](bugs/t722-hosts-that-differ-only-in-port-and-job.md), [T861](bugs/t861-one-hosts-labels-pass-for-a-site.md), [T1141](bugs/t1141-one-host-of-a-fleet-becomes-a-site.md) and [T1445](bugs/t1445-a-renamed-host-stays-a-site.md). Replacing that by [a sweep for overdue series](the-sweep-for-gaps.md) was built as far as a comparison, and [removed](following-senders-cheaply.md).

## 2. Deduce from clues why a sender is silent

| What was tried | How it failed |
|---|---|
| [A fixed delay of 15 s, or heartbeats alone](late-data.md#the-numbers) | 11,150 false pages each, when the model's cluster was down for two minutes |
| End a wait [two minutes after a resharding, and then fifteen](widening.md#when-the-old-partition-may-let-go) | Both were too short. With fifteen, [12 of 48 seeds](alert-simulation.md#a-widening-between-two-losses-of-one-node) had an early watermark |
| Holds, a freeze and a roll call, with a rule for each way in which a node leaves and comes back | The simulation found [nine ways to page falsely](alert-simulation.md#bugs-found). Several showed only once the one before was fixed |
| Wait after every loss of a node ([P14](bugs/p14-sender-keeps-to-a-cut-off-node.md)) | A dead host's page did not come ([F18](bugs/f18-a-host-that-died-with-a-node-never-paged.md)) |
| Take a load balancer's health checks as a sign | A tenant's own checks could hold everybody's alerts ([H19](bugs/h19-a-tenant-that-feigns-an-outage.md)). Each shorter hold gave up a live host in 13 of 13 seeds ([H28](bugs/h28-pods-that-end-held-their-tenant-for-good.md)) |
| Write the cases as tables, and [remove those that are not needed](watermark-cases.md) | None of 47 conditions could go, and the package grew by 115 lines |

After all that, at 8159ec6b, a cut of one tenant's uplink gave [101 false pages](waiting-by-sources.md#the-problem), and one dark node with one ended host held a tenant's aggregates for over 14 minutes.

**Why it kept failing.** A dead host and a late one leave the same record until the late one tries again. Silence was believed unless a clue spoke against it, so each new kind of failure needed a new clue.
And a fix that ended a false page [often lost a true one](the-bug-fixes.md#the-common-causes), so a change to a wait needs a test of each side.

**What worked.** [Waiting by sources](waiting-by-sources.md) turned the evidence round: a series' silence is believed when its source gets through, and a whole source's silence is awaited and reported.
[Confirmation](confirmation.md) then covered unseen failures without any guess, by waiting a stated time before a gap changes an alert.

**Open.** [Ten assumptions](the-assumptions-that-are-left.md) are left, each with its two histories. A source's rhythm is still learned, which leaves [A26](bugs/a26-a-source-with-uneven-pauses-is-missed.md) and [A27](bugs/a27-a-source-counts-as-getting-through-for.md).

## 3. Have a node prove its own past, or the date

| The question | What was tried | How it failed |
|---|---|---|
| Is this empty or old disk a new cluster? | [Listening for callers, a peers file, the neighbours' files, the bucket's catalogs, three kinds of note and a mark](founding.md#the-problem) | Each clue was added for one bug and caused the next. Five were open at 8159ec6b, and two of those wanted opposite answers to the same disks and flags |
| Which blocks has a log that went back lost? | [Listings, a pointer and milestones](one-head-in-the-bucket.md#the-problem) | Each fix added a case, and four bugs stayed open |
| Did a deletion come after a list of blocks? | [Compare Raft's terms and indexes](open-recoveries.md#the-problem) | Wrong both ways across a fork: 500 deleted points came back, and 0 of 300 later ones did |
| Is the date right? | [A file of proven time, a probation of six hours, and the senders' votes](running-time.md) | A wrong date that the senders shared passed the probation |
| | [Ask each sender's own clocks](judging-the-date.md#measured) | One fast agent stopped its relay. 7 of 48 points arrived, and three pages were false |
| | [Dispute a leap that the senders contradict](who-votes-on-the-date.md#options) | One slow node kept two corrected ones out of service |

**Why it kept failing.** Whatever a node has stored goes back with its disk, and whatever it has measured is wrong with its clock. The evidence shared the fault that it was to detect.

**What worked.** The question went to something that cannot go back, or was no longer asked. Only an operator [founds a cluster](founding.md). The bucket commits each list [by a conditional write](one-head-in-the-bucket.md).
No series is deleted [while a recovery is open](open-recoveries.md). Points expire by [the time that the cluster has run](running-time.md), and each source [confirms a leap for itself](each-source-confirms-a-leap.md).

**Open.** A machine that is rolled back whole looks like a power cut ([L19](bugs/l19-volume-saved-as-a-node-left.md)). [A2](bugs/a2-current-points-get-400-while-most-nodes.md) and [A33](bugs/a33-a-cluster-that-starts-with-its-clocks.md) are what is left of wrong dates.

## 4. Commit a wrong result, and repair it later

| The problem | What was tried | How it failed |
|---|---|---|
| A recording rule cannot finish an evaluation | [Commit without its output, and note a gap](owed-windows.md) | Four cluster versions each mended some of the notes' handovers, and eleven bugs stayed open. Faults changed the pages in 9 of the oracle's first 12 histories |
| | Evaluate its readers early, twice ([D15](bugs/d15-lost-block-stops-a-group.md)) | Both paged falsely after a deletion |
| After a recovery, rules record the lost time without its points | The restore replaces those records ([T233](bugs/t233-records-of-lost-time.md)) | It destroyed right records in three ways |
| | [The same, with a proof for each series](rules-owe-the-lost-time.md#the-problem) | About 770 lines, and edited groups, rules that read themselves and native histograms were still wrong |
| A series gets a second value | [Append it, read it back, and answer 400](comparing-before-the-log.md) | The refused value was in the log, and was read once the first one's block was lost |
| A record is short while a gap is unconfirmed | [The alert remembers the gaps that it has met](short-records.md) | It broke for a new leader, a slow reader and an offset |

**Why it kept failing.** The first value for a time stays, so a wrong one cannot simply be overwritten. The note that says "this is wrong" then has to follow the data through every edit, move, failover and recovery.
Several of those bugs' pages argued that no fix was possible, and each argument began with a hole that had already been committed.

**What worked.** Do not commit it. A recording rule [owes its evaluation](owed-windows.md), and faults then changed nothing in 240 of 240 histories. Rules [owe the lost time](rules-owe-the-lost-time.md) too, an option that we had ruled out before.
Old points are [compared before the log](comparing-before-the-log.md). Where waiting costs too much, the records are [their own evidence](short-records.md), and nothing is remembered.

## 5. Suppress alerts that may be false

| What was tried | How it failed |
|---|---|
| Withhold alerts over the time that a recovery lost ([L56](bugs/l56-rules-page-for-lost-points.md)) | 42 missed pages in one run |
| The same, narrowed in four ways (3044f08d) | 6 and 4 missed pages, in two seeds |
| Note how far each partition has paged, so that a reset repeats nothing ([W91](bugs/w91-a-reset-partition-repeats-old-pages.md)) | It [lost a page in four ways](one-report-after-a-recovery.md) |
| [Let no alert start or end in an SDK's gap](notices-for-withheld-alerts.md#excusing-every-alert-lost-true-pages) | It lost true pages three times. A full disk never paged |
| Excuse only the alerts that fire for lack of points | [Ranges and recording rules paged falsely, and a new leader lost the notice](pages-that-read-a-hole.md) |

**Why it kept failing.** Each design had two answers, a page or silence, for a case that cannot be decided.

**What worked.** A third answer. The alert fires, [its notification is held in the log](pages-that-read-a-hole.md), and a report names it. The first version of that hold had no bound, and ten dropped seconds held a range of six hours for six hours ([W550](bugs/w550-a-hole-holds-a-page-without-bound.md)).
That page has the three limits that remain.

## 6. Splice the replicas of an HA pair

| What was tried | How it failed |
|---|---|
| [Merge both replicas into one timeline](pairs.md), and correct `rate` at the joins | [600 lines to undo the splice, and nine open bugs](one-whole-half.md) |
| Choose other points around a join ([P32](bugs/p32-a-pairs-rate-dips.md)) | The best of all 1,024 subsets still dipped to between 0.83 and 0.85 of the true rate |
| Fill the shortfall at the lowest slope ([Q40](bugs/q40-a-pair-stretches-a-burst.md)) | A sum of 1,000 counters dipped to 0.86 |
| Take the higher of the replicas' own rates ([Q51](bugs/q51-a-pair-shows-a-burst-lower.md)) | Sums were [up to 1.73 times too high](the-bug-fixes.md#no-fix-is-possible) |
| Join the replicas only on [proof of a missed scrape](a-targets-half.md#reloads) | [Five kinds of proof, in two strengths](a-pair-keeps-its-pace.md), and 4,965 false pages where the last release had 4,963 |

**Why it kept failing.** A spliced window has two clocks, and a gap that no real server had. No formula over its points is right for both an even counter and a burst.
And much of what we counted is a floor, since two healthy servers disagree about marginal pages. Of 74,295 pages, [a third healthy server](a-pair-keeps-its-pace.md#why-the-counts-are-in-the-thousands) had 397 false, and the pair 650.

**What worked.** [One whole replica for each window](one-whole-half.md), with [edges that meet](edges-of-a-pair.md), and [one question](a-pair-keeps-its-pace.md) in place of the five proofs.

**Open.** A rule whose `for` ends just as a burst leaves its range ([Q49](bugs/q49-a-pair-shows-a-burst-for-longer.md)), and a changed label at a takeover ([T730](bugs/t730-a-change-of-label-without-witnesses.md)).

## 7. Meet an overload with one more loop, or cheaper steps

| What was tried | How it failed |
|---|---|
| [A window for each heavy tenant](overload.md#the-collapse) | Fifty of them filled the node. The cluster took 94,000 points a second, where it had taken 150,000 before the surge |
| [A falling trust in usual traffic](overload.md#three-ranks) | 131,300 of the neighbours' writes were refused |
| [Three ranks, with a window each](overload.md#small-requests-again) | In small requests it still collapsed to a quarter |
| [One scheduler, with a window that follows what is finished](scheduler.md) | Other work that slowed writes also closed their window: [37,342 refused](admission.md), while writes had a fifth of the time |
| Keep the rush from the logs, by [a turnstile](backlogs-and-overload.md#a-collapse-that-fed-itself), and in two more ways ([C6](bugs/c6-starved-start.md)) | None of the three helped |
| Make the holds cheaper: [decoding by hand](names.md#did-it-cost-anything), [pointers](backlogs-and-overload.md#why-an-overload-of-small-requests-sank), [one for a throttled tenant](long-overloads.md#where-the-cores-went), [cheaper ticks](thirty-thousand-tenants.md#ticks) | Each made its step cheaper. With 30,000 tenants the cluster [still did not recover](thirty-thousand-tenants.md#missed-the-return-of-the-load-balancer) from a minute's outage |
| [Send a large heartbeat in stages](heartbeats-in-stages.md) | At full size, heartbeats [sent 50 GB, of which 6.6 reached a log](bounded-heartbeats.md) |

**Why it kept failing.** Each loop sensed its own queue, and none knew of the others. One count had [41 of them](taking-stock.md#feedback-loops). And work about waiting grew with the number of tenants that wait, which is greatest just when the cores are fewest.
A cheaper step moves the load at which that feeds itself, and does not end it.

**What worked.** [One admission controller](admission.md), and bounds that do not depend on the number of tenants, for [heartbeats](bounded-heartbeats.md) and for [four more loops](overloads-that-end.md).
With 30,000 refused tenants, the worst second's heartbeats fell from 225,841 bytes to 310. All of Harborlight then [no longer collapsed](where-the-time-goes.md).

**Open.** [A41](bugs/a41-30000-tenants-do-not-recover-from-a.md), [A42](bugs/a42-with-too-few-cores-a-cluster-stores.md) and [T295](bugs/t295-no-recovery-after-a-minutes-outage.md) await longer runs. The aim of a level rate through a flood [is missed](spare-capacity.md#results). Irregular senders with real rules [overload the cluster while a zone is dark](twice-harborlight.md).

## 8. List the harmful inputs

| What was tried | How it failed |
|---|---|
| A limit for each expression that had filled a node | After two such limits came [a third expression](sandbox.md), and a fuzzer found more within 140 queries |
| [Weigh each expression](hostile-requests.md#the-limit-was-on-the-wrong-thing) | A request can have many. A group of 200 rules took a node to 1,324 MiB, and was accepted |
| [Limit a rule group's text](rule-limits.md#parsing-one-group) | The same megabyte holds 13 MB or 1,330 once it is parsed |
| Draw each defence round a hostile case | Ordinary configurations met them: [four kinds of page never arrived, and three kinds of file were refused](pages-that-did-not-arrive.md) |

**Why it kept failing.** A list of what is harmful is always one entry behind, and nobody had tried it on what is ordinary.

**What worked.** Measure the thing itself. Prometheus's engine runs [in a child that the kernel limits](sandbox.md), unless the work is known to be harmless. Templates [are metered](bounded-templates.md), and a parsed rule [is weighed](rule-limits.md#parsing-one-group).
The cost of compiling a pattern [is still an estimate](regular-expressions.md#compiling).

## 9. Trust a small benchmark

| What was tried | In the small | For real |
|---|---|---|
| [Read requests together](cores.md#reading-requests-together-and-why-it-came-out) | 15% fewer cores on three nodes | No gain on the stand-in. Removed |
| Share the windows of series with the same timestamps, [once](dashboards-under-load.md#kernels) and [again](waiting-for-cores.md#the-cost-of-a-series) | 2.3 µs for about 3, with four series to a target | 4.7 with one. Removed both times |
| Huge pages: [for the slabs](cores.md#what-we-left), [for the heap](thirty-thousand-tenants.md#the-collector), [for the hot tables](shared-timelines.md) | A gain for the slabs and the tables | A GiB more for the slabs, and no gain for the heap. The tables' 170 MB of huge pages [fell to 40](huge-pages-that-last.md) once snapshots began, which that benchmark never looked at |
| [A vector decoder](vector-kernels.md#what-was-tried) | Tuned on the long chunks of a bulk load | No gain on a running node's chunks of 20 points |
| [Joining host tags](host-tags-are-a-join.md#what-it-costs) | 21 to 22 ms | 120 to 138, once series went idle as they really do |
| [24 nodes as processes](where-the-time-goes.md#what-we-guessed-wrongly-and-what-the-benchmark-got-wrong), through a frozen zone | A dashboard p99 of 83 ms | 2,554 ms on 24 machines, with 75 times the series |

**Why it kept failing.** The small case lacked what set the cost: cold caches, idle series, short chunks, or a machine that is slower than the others.

**What worked.** Profile the real load first. That [ruled out a redesign's promised halving](rows.md) before it was built, since all work on points was a quarter of the time.
Keep [a fleet that is untidier than real traffic](irregular-fleet.md), and run [both builds side by side](what-the-fixes-of-version-11-cost.md#the-check).

## 10. Blame the machine, or chance

| What we said | What it was |
|---|---|
| A crash in the race detector was a fluke | [A fault in timers on fake time](fake-time-and-races.md), which sixteen goroutines showed three times of three |
| An overload's rate swung because the machine was crowded | On machines of their own the worst half-minute was [40% and 24% of the best](long-overloads.md#again-on-machines-that-ran-nothing-else), where it had been 44% and 47% |
| A fix made one seed miss a limit, so we undid it | [Eight of twelve other seeds](the-fourth-fixes-of-0.4.md#what-we-learned) missed one without the fix |
| A fault test passed, so the code was right | It [passed by the phase of its timers](cheap-rounds.md#a-fault-test-that-had-passed-by-its-phase), and failed at 3 of 60 others |

Three times the evidence was not kept: [205 false pages](figures-of-0.3.md#a-sixth-of-harborlight) in a run of which we saved three lines, [five hours of work](an-attempt-that-was-lost.md) whose failing test is unknown,
and [18 failed runs of 26](the-lane.md#under-faults).

**What worked.** A control at the same time, fresh seeds, and an independent witness. [A packet capture](crowded-cores.md) did show that starved senders, and not the nodes, had made watermarks early.
[Some failures](failures-without-a-cause.md) still have no cause.

## Failed at first, and won later

A failure rules out one way of building an idea, on one load.

| The idea | Why it lost | Why it then won |
|---|---|---|
| Reading requests together | [Waking their goroutines together](cores.md#reading-requests-together-and-why-it-came-out) gained nothing | [Sweeps](sweeps.md) take the sockets out of Go's poller, and serve them in turn: 12 to 19% fewer cores |
| A server of our own for writes | It was [passed over](backlogs-and-overload.md#cores), as a second parser of hostile input for about 5% | [Taking over a connection](cheaper-ingest.md#a-request-without-a-second-goroutine) only while it brings small writes saved 15%, and `net/http` still judges what is malformed |
