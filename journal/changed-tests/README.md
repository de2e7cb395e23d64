# Changed fault tests

When a fault test fails, the system is to be fixed. These tests were changed instead. Each page says why the old test was wrong, and whether a second reader found the new one as strict.
The changes up to 8159ec6b are on [one page](../changed-fault-tests.md), since its reviews refer to each other in order.

<!-- `make docs` writes the rest from the journal's pages. -->

- [A backlog after a true stop may mark short windows](a-backlog-after-a-stop.md)
- [A backup without a key](a-backup-without-a-key.md)
- [A bystander's wait, and sites of three hosts](a-bystanders-wait-and-sites-of-three.md)
- [A fixture's hold, and confirmation](a-fixtures-hold-and-confirmation.md)
- [The test of a halted replica has a larger log](a-halted-replicas-larger-log.md)
- [The marked tests of V302 and A44](a-late-proposal-of-a-line.md)
- [A member's copy, and a deletion that is repeated](a-members-copy-and-a-repeated-deletion.md)
- [A new pod's page after a quick restart](a-new-pod-after-a-quick-restart.md)
- [A new scope, and the first runs of `team` and the crowd](a-new-scope-and-a-crowd.md)
- [A node without a majority tells the operator](a-node-without-a-majority.md)
- [The test of a half that is partly late](a-partly-late-half.md)
- [The benchmark's check of a quantile that ties](a-quantile-that-ties.md)
- [The pager's tests of a long failure, of keys and of templates](a-receiver-that-is-down-for-hours.md)
- [A renaming that cannot be noted](a-renaming-that-cannot-be-noted.md)
- [A replay over stale markers](a-replay-over-stale-markers.md)
- [A seed and its replay, side by side](a-replay-side-by-side.md)
- [A host that sends a request for each pod](a-request-for-each-pod.md)
- [A request that would fill a small node](a-request-that-would-fill-a-small-node.md)
- [A second cause that came only by chance](a-second-cause-by-chance.md)
- [The sender in the test of two regions stopped](a-sender-that-stops-at-two-regions.md)
- [A silence that starts within a step of the clocks](a-silence-within-a-step.md)
- [A site that shrinks without stale markers](a-site-that-shrinks-without-markers.md)
- [A slow node, and one that is only busy](a-slow-node-and-a-busy-one.md)
- [The tests that let a gap pass](a-sum-waits-for-a-members-gap.md)
- [A summary in place of an equal share of alert state](a-summary-in-place-of-an-equal-share.md)
- [A takeover's marks, waits and deletions](a-takeovers-marks-waits-and-deletions.md)
- [An oracle that dropped a team's equal limit](a-teams-equal-limit.md)
- [A write of unknown outcome beside a repair](a-write-of-unknown-outcome-beside-a-repair.md)
- [A zone whose only node is killed](a-zone-of-one-killed-node.md)
- [Real agents in a rolling restart](agents-in-a-rolling-restart.md)
- [Buckets of old cluster versions](buckets-of-old-cluster-versions.md)
- [Catching up while connections come and go](catching-up-with-sweeps.md)
- [Changes since 9bd76629 that had no page](changes-that-had-no-page.md)
- [Tests under confirmation](confirmation.md)
- [The tests of a pair's rates across a takeover](edges-of-a-pair.md)
- [The tests of expressions that got plans](expressions-that-got-plans.md)
- [Six tests in which a silent replica kept no file on a disk](files-for-a-silent-replica.md)
- [The first runs of the stories with real senders](first-runs-with-real-senders.md)
- [Tests of founding, of expired tokens and of restored ones](founding-and-restored-tokens.md)
- [The tests of founding, once only `tidemark init` founds a cluster](founding.md)
- [The tests of recorders' gaps, and of revisions that were not kept](gaps-of-recorders.md)
- [The tests of an SDK's gap](held-and-not-excused.md)
- [Three tests that went by host tags in stored labels](host-tags-as-a-join.md)
- [The tests of a verdict for each sender](judging-the-date.md)
- [Late pages at an outside Alertmanager](late-pages-at-an-outside-alertmanager.md)
- [Listed containers, and dark ways to a node](listed-containers-and-dark-ways.md)
- [Marks after a restart with fast clocks](marks-after-a-restart-with-fast-clocks.md)
- [Tests of moved rules, of averages in a gap and of wrong dates](moved-rules-averages-and-wrong-dates.md)
- [Mutes by the time of a punctual alert's data](mutes-by-the-time-of-the-data.md)
- [The tests of named sources, and of a killed zone](named-sources-and-exited-zones.md)
- [Two mistakes of the second checker](new-series-beside-a-second-value.md)
- [Nine fault runs take the lane](nine-runs-take-the-lane.md)
- [A notice while the load balancer is down](notices-while-the-balancer-is-down.md)
- [Tests that asserted L60, V300, A74 and E527](old-disks-and-small-nodes.md)
- [Old points while the bucket fails](old-points-while-the-bucket-fails.md)
- [The tests of the loops that one controller replaced](one-admission-controller.md)
- [Tests that changed with the head in the bucket](one-head-in-the-bucket.md)
- [Tests that took a step which an open recovery refuses](open-recoveries.md)
- [Other changes after 5805f5d4](other-changes-after-5805f5d4.md)
- [The tests of pages after a recovery](paged-or-listed.md)
- [The tests of pairs](pairs-by-whole-halves.md)
- [Points that are sent over a lost block](points-sent-over-a-lost-block.md)
- [Ports of a name that may be a gateway's](ports-of-an-unknown-name.md)
- [The count of queries for an alert that no late point can undo](queries-of-the-complete-series.md)
- [What a restore does to records after a recovery](records-after-a-recovery.md)
- [Reports of pages that were cut short](reports-of-pages-that-were-cut-short.md)
- [Rescues of blocks with second values](rescues-of-blocks-with-second-values.md)
- [The tests in which a restore undid an edit](restores-keep-edits.md)
- [Tests of restores that have no gap](restores-that-have-no-gap.md)
- [The tests of a rule's result that is over a limit](results-over-a-limit.md)
- [Two tests that counted the tenants of one round of notices](rounds-of-notices.md)
- [Rules that are now refused, declared or anchored](rules-that-are-now-refused-or-anchored.md)
- [The tests of the probation, and of the senders' votes](running-time.md)
- [The tests of second values, of deltas and of slow exemplars](second-values-and-deltas.md)
- [Second writers are stored apart](second-writers-are-stored-apart.md)
- [Five tests that the first full runs of 0.6 failed](second-writers-stale-intakes-and-notices.md)
- [Senders in turns are refused](senders-in-turns-are-refused.md)
- [The test of silences and the lateness](silences-and-the-lateness.md)
- [Writers in slow turns, and through a resharding](slow-turns-and-moved-writers.md)
- [Two marked tests of Datadog's host tags](stamps-that-merge-nothing.md)
- [The tests of D330, of a fork's head, and of `init` beside a running cluster](storage-limits.md)
- [The stories of recoveries confirm their tokens](stories-confirm-their-tokens.md)
- [Stories that had fallen behind the product](stories-that-had-fallen-behind.md)
- [Stories of `shard` that ran only at version 8](stories-with-a-head.md)
- [The tests that went with six undone fixes](tests-that-went-with-undone-fixes.md)
- [The log's simulation and the bound on proposals](the-bound-on-proposals.md)
- [When a removed rule's pages end](the-ends-of-removed-rules.md)
- [The harness of CI](the-harness-of-ci.md)
- [The tests of the ruler and the shard after the last writers of version 8](the-last-writers-of-version-8.md)
- [The simulation's truth, before a recording group's first window](the-phase-of-a-group-that-has-yet-to-run.md)
- [The tests that changed with the lane](the-tests-of-the-lane.md)
- [The thresholds of resharding](the-thresholds-of-resharding.md)
- [The tests of a leap's trial, and of the grace for short stops](the-trial-of-a-leap.md)
- [The scope `usage`, and folded rules](the-usage-scope-and-folded-rules.md)
- [Tests of the writers of cluster version 10](the-writers-of-version-10.md)
- [The tests that went with the writers of version 8](the-writers-of-version-8.md)
- [The tests of three fixes that were undone in part](three-fixes-that-were-undone-in-part.md)
- [The tests of three fixes to rules that were narrowed](three-fixes-to-rules-that-were-narrowed.md)
- [The marked tests of W23 and C9](turns-and-stepped-silences.md)
- [Two tests of pairs that passed only by their seeds](two-tests-of-pairs-with-fresh-seeds.md)
- [Two tests that raced their own ends](two-tests-that-raced-their-own-ends.md)
- [The upgrade starts from 8159ec6b](upgrade-from-the-last-release.md)
- [A test that waited for usage to double](usage-after-a-resharding.md)
- [Waiting by sources](waiting-by-sources.md)
- [The tests of waiting that gives way, and the audit of records](waiting-that-gives-way.md)
- [The test of a rule's series on a full node](who-is-refused-on-a-full-node.md)
- [Windows that are read ahead, and a series that begins after a trouble](windows-that-are-read-ahead.md)
- [The tests of writes without a stamp](writes-without-a-stamp.md)
