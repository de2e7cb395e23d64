# The journal

Why Tidemark is as it is. Each key decision has a page: the problem and how we knew of it, the options with their numbers, why one won, and what went wrong.

## Where to start

These five take half an hour, and the rest build on them.

1. [The shape](shape.md): why one program, with a Raft log for each partition and a store of its own.
2. [How long should an alert wait for its data?](late-data.md) The idea that Tidemark exists for, and why heartbeats are not enough.
3. [Reads that need no leader](leaderless-reads.md): how a query sees every acknowledged point, and still does not notice a stalled node.
4. [Decimal chunks against XOR](chunks.md): a short page, and typical of how we chose. Build both, measure, remove the loser.
5. [The log's simulation](simulation.md): the bugs that were left after every ordinary test had passed.

For what went wrong, read about [an optimisation that vanished at full size](cores.md#reading-requests-together-and-why-it-came-out),
[the lock that stopped the log](limits.md#the-lock-that-stopped-the-log), [nine ways to page falsely](alert-simulation.md#bugs-found),
[the fault tests that were changed after they failed](changed-fault-tests.md), and [the bug fixes](the-bug-fixes.md) that followed a search for broken promises.

**Figures.** Most were taken on a shared machine, to choose between two designs, so trust their ratios. The ones to quote are in [the benchmarks](../docs/benchmarks.md).
*The stand-in* is the load that `tidemark bench` makes by default: 1,000 tenants, 5 million series, 300,000 points a second, 15,000 rules and 50 queries a second. Other terms are in [Words](../docs/words.md).

**Names.** Many things were [renamed](names.md) after most of these pages were written. [The key](names.md#the-key) leads from the old names to the new.

**Hashes.** We commit a design that lost before we remove it, so `git show` or `git checkout` of its hash brings it back. A loser without a hash was a prototype from before
the first commit or a quick trial, or was ruled out by argument and never built.

## Never page on late data

| Question | What won | What lost |
|---|---|---|
| [How long should an alert wait?](late-data.md) | Heartbeats, with holds, a freeze and a roll call | A fixed delay; heartbeats alone |
| [What does that take outside a model?](watermarks.md) | Intakes report on themselves, and senders are known by their series | Several simpler rules, each of which paged falsely or held for good |
| [Why should one sender delay every alert?](series-watermarks.md) | Find each series' gaps when it is read, and page ahead for the rest | Holding the whole tenant; a stored cursor for each series (1207c51) |
| [Which of the watermark's cases are needed?](watermark-cases.md) | All, and they are now in tables | Removing the twelve that no test missed |
| [Which clock to believe?](clocks.md) | Monotonic time, from the intake on | A speed limit at each partition |
| [What of requests that a node has not read?](unread-requests.md) | Ask the kernel before each heartbeat | A fixed sleep; estimates; a canary |
| [Whose connection is closed?](connections.md) | Charge each to its client, and evict only what cannot hide a write | Ceasing to accept; a limit for each address; freezing at each eviction |
| [How are late pages caught?](measuring-page-delay.md) | Time real pages, classed by what happened to their points | A rule that fires for every window; the server's own account |
| [Why were watermarks early on crowded cores?](crowded-cores.md) | Starved senders had not sent a request, or had missed its answer | That the server had overlooked a request |
| [What if the load balancer is down?](load-balancer-down.md) | Probe it, and watch for most tenants falling silent | Heartbeats through it; each node by itself |
| [What if a link is cut?](cut-links.md) | Relay connections, and posts to Alertmanager, through a third node | A detour in each protocol; moving leaders |
| [How does a node stop unnoticed?](stopping.md) | Heartbeats end before the listener closes | The other order |
| [How to page for a breach that is over?](paging-after-an-outage.md) | Leave it firing for as long as it really fired | Sending both notices in order |
| [What if rules read rules?](rules-that-read-rules.md) | Wait for the recording group's progress | Holding the watermark; one partition for both |
| [How to schedule 400,000 rules?](scheduling-rules.md) | A heap for each tenant, released evenly | Each second's windows at once (before 181d8ec) |
| [What does a small rule cost?](cost-of-a-rule.md) | A group is one query, and windows keep time with the writes | Even spreading (before 09f37dc); reading without a probe |
| [And when a node fails, or 400,000 are loaded?](rules-after-a-failure.md) | One batch for early and missed windows; flows in the catalog | A query for each rule or window (before 215c2ab); parsing every group on every node |

## Never lose a point

| Question | What won | What lost |
|---|---|---|
| [Which log, and which store?](shape.md) | etcd's Raft library, and a store without pointers | Dragonboat, Kafka, NATS; Prometheus's storage |
| [How does a node run 256 Raft groups?](log-host.md) | One deterministic core, one write-ahead log | Raft's own timers; flushing at once |
| [How are writes batched?](batching.md) | A beat that all nodes share; hashes for labels | The log's own pace (6eb9619); lulls (9fae036); labels always (7d4c74d) |
| [How to refuse a write?](refusing.md) | Always 503 | 429 and 500 |
| [How does a sender get past the series limit?](series-limit.md) | An alert with the one command that ends it | Rejecting after a time; rejecting by default |
| [What if a point comes twice?](repeated-points.md) | Append it, and drop it when reading | Looking for the first copy |
| [What if a disk is old, damaged or full?](forgetful-disks.md) | Peers remember one number; replicas fetch for themselves | An index for each group; pushed snapshots |
| [What if a node cannot read its data?](unreadable-data.md) | Refuse to start; halt the replica | Replaying the log; skipping the entry |
| [What if a leader's link is bad?](slow-links.md) | It gives up its partitions | More patience at the intake (d056cea) |
| [How to back up?](backups.md) | Copy files out, and write points back | Restoring the files (aacabd5) |

## Never answer short, and answer fast

| Question | What won | What lost |
|---|---|---|
| [How does a read see every write?](leaderless-reads.md) | Ask a majority of replicas | Ask the leader (a668157) |
| [What if a node stalls during a query?](hedging.md) | Ask another once it is silent | Always asking two (ad7a933) |
| [Why were answers marked while a majority lived?](marked-with-a-majority.md) | A second node had stalled; wait for it, for four seconds at most | Giving up on any majority after 700 ms |
| [Where does PromQL run?](push-down.md) | On the nodes that have the points | All in one engine (80efd05) |
| [And joins, subqueries and native histograms?](joins.md) | Broadcast the small side; otherwise join on all the coordinator's cores | Everything on one core (before b7cc083); a shuffle |
| [Should a refreshed panel reuse its steps?](large-scans.md) | At first no, since it would gain a factor of 2.6 at most. [Later yes](dashboards-under-load.md#the-results-cache) | Computing every step again |
| [Why are large panels slow on a busy cluster?](dashboards-under-load.md) | They were paced for lack of history, and hedged again and again. Cores are now shared by series | A fixed share for any tenant (613b5d4); sharing windows between series (77dc814) |
| [What does a panel wait for?](waiting-for-cores.md) | The threads of larger panels, and hedges. Use fewer of both, and AVX2 | Long time slices; sharing windows again (c1ac886); no gzip |
| [Must a graph and a rule agree to the bit?](exact-answers.md) | Yes: Prometheus's own arithmetic, and exact sums | A cheaper formula for graphs (before ec94c9c) |
| [How are points compressed?](chunks.md) | As bit-packed decimals | XOR (c2daa27) |
| [Where does the last hour live?](the-last-hour.md) | In files, read page by page | Mapped, or in memory (316fd7f) |
| [Where does history live?](history.md) | In shared blocks, sealed by position in the log | Files of each replica's own (ab3d8f4); sealing by timestamp; rarer snapshots |
| [How to delete from files that never change?](deleting.md) | A tombstone that ends the period | Sequence numbers on points; a new number or layout for a later tenant |
| [How to list labels among a million dead series?](label-listings.md) | A row for each label, and one live series as proof | Skipping through postings; a cache of each block's names |
| [How many indexes?](series-index.md) | One for each tenant and node | One for each partition (9c16ed8) |

## Sharing a cluster

| Question | What won | What lost |
|---|---|---|
| [Who counts a tenant's series, and its share?](limits.md) | One keeper; no tenant holds more than is left free | A quota for each partition; gossip |
| [How is a node shared?](scheduler.md) | One kind of fair queue, and one measure of pressure | The ranks, windows and rests of the next rows (until e3b58b4) |
| [What of a backlog, or an overload that feeds itself?](backlogs-and-overload.md) | Wait before refusing; book each retry | A turnstile for requests (b3c6f6a); order of arrival at all times |
| [What does a long overload waste?](long-overloads.md) | One hold for a throttled tenant; one order for writes | A fixed window; a special order after a start (until d09bf02) |
| [What if there are too many writes?](overload.md) | Three ranks by what is usual, and a window for each | A window for each tenant (5b0d83f); a falling trust in usual traffic (5593792) |
| [What if one query would take a node down?](sandbox.md) | A child process that the kernel limits | A patch for each expression (b60e70b) |
| [What if queries flood a node?](query-floods.md) | Large ones give way, and rest | Pacing, and idle threads (7078b84) |
| [What if a rule finds no room?](rules-short-of-room.md) | It starts again in a reserve, one at a time | Blaming it (before 57b5710); retrying for ever |
| [What if one request is hostile?](hostile-requests.md) | Weigh it before parsing | Checking afterwards; a limit for each expression |
| [And a regular expression?](regular-expressions.md) | Pause inside a match; compile in the tenant's turn | A smaller limit on its size |
| [And a template?](bounded-templates.md) | Meter each step | A timeout; a limit on the output |
| [How does each team get its own pager?](pager.md) | Facts in a partition's log, a pure plan at its leader, and templates in a sandbox | An Alertmanager for each tenant; an outbox; metering; whole integrations in the sandbox |
| [And a tenant's rules, all together?](rule-limits.md) | Measure what each parsed rule holds, and add it up in the catalog | Counting rules or text; always storing `ALERTS` |

## Running a cluster

| Question | What won | What lost |
|---|---|---|
| [Where is what all nodes must know?](catalog.md) | In one log, with a whole copy on each node | Keeping leaders in it |
| [Who is a node, and where do replicas go?](membership.md) | The disk has the identity; replicas are spread | Refilling under the old identity; copysets |
| [How does a tenant get more partitions?](widening.md) | From a timestamp that its partitions name | Moving data; fixed margins of time (aee6398) |
| [How do the nodes get even, and stay so?](even-nodes.md) | A large tenant is sized by its limit, and partitions and leaders are weighed from the first poll | Always 8 partitions; resharding by series alone |
| [How do nodes talk?](transport.md) | A small transport of our own | gRPC, which was not measured |
| [How to ask several replicas?](asking-replicas.md) | One rule for when to stop | Six hand-written loops (before 35fb4f8) |

## Meeting users where they are

| Question | What won | What lost |
|---|---|---|
| [How to read OTLP and line protocol?](other-formats.md) | Walk the bytes in place | Generated types |
| [How does a pair of Prometheus servers count once?](pairs.md) | Store both halves, and merge them as they are read | Electing one; interleaving them |
| [How does history come in and leave?](import-and-export.md) | Prometheus's files and remote read, in parts of two hours | Its read-only database; text |
| [Where does metric metadata live?](metadata.md) | In the tenant's first partition | The catalog; memory; series |
| [How does a graph show what to trust?](web-ui.md) | Hatching beyond the watermark, dashes if incomplete | |
| [Where do dashboards live?](dashboards.md) | In the tenant's first partition, converted at import | The catalog; the bucket; the foreign format |

## Where the time went

These follow a measurement, and each led to several smaller decisions. They are in the order in which they began.

- [The baseline](baseline.md): the first whole cluster (8d60165), which all later figures are measured against.
- [Fewer cores](cores.md): a longer beat and reading ahead, and reading requests together, which came out again (cc260e8).
- [A surge of writes](peak-ingest.md): why readers felt it, and why the page cache was not to blame (8e9a76c).
- [From 6 nodes to 1,000](scale.md): what gives way first at each size.
- [Less work for each write](write-path.md): keeping a target's series together, and why there is no cache of requests and no HTTP/2.
- [Harborlight on 96 cores](harborlight.md): how two thirds of it did, and what stops the rest.
- [The first attempt at that](harborlight-at-half.md), which held half.
- [Cheaper ingest](cheaper-ingest.md): a request without a second goroutine, serial numbers in the log, half as many snapshots, and one feedback loop fewer.

## Running it

- [How does a cluster move to a new release?](upgrades.md) One version for the cluster, which rises in two steps and only on the operator's word.
- [Usage that one can bill from](usage.md): why the totals are in the partitions, and how each request is counted once.

## How we know

- [Fault testing](fault-testing.md): a checker written from the promises alone, the runs on real machines, and what they found.
- [Checking the promises again](checking-the-promises.md): each promise beside its check, and new checks of the pager, dashboards, usage and retention.
- [Hours of faults](long-runs.md): two hours of them kept every promise, and pages came up to 16 minutes late.
- [The log's simulation](simulation.md) and [that of the way from agent to page](alert-simulation.md): thousands of seeds, each of which can be replayed.
- [A second attack on the safety fixes](second-attack.md), by someone who had not written them.
- [A third attack](third-attack.md), on the cache of results, pairs, the pager and the new routes.
- [Pages that are held up, and a second reading of the pager](fourth-attack.md): one alert that is never taken, and ten more ways for one client to hurt the rest.
- [A fifth attack](fifth-attack.md), on the write loop, serial numbers and the other rewritten defences: five things that an idle connection kept.
- [Fault tests that were changed after they failed](changed-fault-tests.md), and what a second reader made of each change.
- [A newcomer follows the docs](newcomer.md): what tripped a first reader, and how the pages were rearranged.
- [Taking stock](taking-stock.md): how much the code has grown, its feedback loops, and what its next maintainer should simplify first.
- [A benchmark that checks every answer](benchmarking.md), and its own mistakes.
- [Earlier benchmarks](earlier-benchmarks.md): the baseline, the rivals, five kinds of fault, floods and overload, each on the commit of its day.
- [Failed runs that had no cause](failures-without-a-cause.md): three that were traced, and those that were not.
- [A crash in the race detector](fake-time-and-races.md) that was not bad luck.

## Bugs

A search of commit 18c2b0d for broken [promises](../docs/promises.md) found 176 bugs, and attacks on their fixes found more. **[Read the overview first](the-bug-fixes.md):** the common causes, and what was tried for each bug that is open.

Each bug has a page: how it showed, its cause, the fix and its cost, and how the fix was attacked.
The README's [known issues](../README.md#known-issues) are those that are still open, in whole or in part, and are marked here.

### Joining, replacing and recovering

- [K8](bug-k8-a-new-cluster-is-swallowed.md) **(open)**: a new cluster is swallowed by one that has had two of its addresses, and is like it. One address used to be enough.
- [L1](bug-l1-a-second-cluster-is-founded.md): a zone that returned with empty disks founded a second cluster.
- [L2](bug-l2-ready-before-it-counts.md): a node that was still being filled said that it was ready after 10 s.
- [L3](bug-l3-a-half-full-disk-never-refills.md): a damaged or old disk that was over half full never refilled.
- [L4](bug-l4-recover-splits-a-partition.md): `recover` split a partition in two if one survivor had been down for long.
- [L7](bug-l7-a-copy-of-a-cluster-takes-writes.md): starting a copy of a cluster made the original lose acknowledged writes.
- [L8](bug-l8-intact-disks-are-discarded.md): one start without the volumes made intact disks be thrown away.
- [L9](bug-l9-recover-keeps-the-worse-replica.md): `recover` kept the survivor with the lowest ID, and deleted the better replica.
- [L10](bug-l10-a-recovered-catalog-is-behind.md): after the catalog was recovered from behind its partitions, a rule group never ran and deletions missed.
- [L11](bug-l11-recover-brings-back-deletions.md) **(open)**: `recover` brings back deleted data, unless a survivor or the bucket knows of the deletion.
- [L12](bug-l12-a-node-that-began-alone.md) **(open)**: a node that began alone serves an empty or old disk as complete, if it has lost its whole machine.
- [L13](bug-l13-a-dashboard-saved-alone-is-discarded.md): a node that ran alone by mistake threw away a dashboard that it had acknowledged.
- [L14](bug-l14-an-unreadable-sector-stops-a-node.md): one unreadable sector in the log or a manifest stopped a node at every start.
- [L15](bug-l15-a-catalog-without-replicas.md): `recover` said "Done", but could not revive a catalog whose replicas were all lost.
- [L16](bug-l16-a-halted-partition-cannot-be-reset.md): the runbook's last resort for a halted partition was refused.
- [L17](bug-l17-a-newcomer-replaces-a-running-member.md): a newcomer with a running member's `--advertise` made that member discard its disk.
- [L18](bug-l18-the-smallest-messages-never-catch-up.md): with the smallest limits, a replica in the log's simulation might never catch up.
- [L19](bug-l19-volume-saved-as-a-node-left.md) **(open)**: a volume that was saved just as another node left can be rolled back unnoticed, if nothing outside it is left.
- [L20](bug-l20-founders-return-empty.md) **(open)**: founders that all return on new machines while the rest are down serve as a new cluster for a time.
- [L21](bug-l21-recover-brings-back-exemplars.md): `recover` brought back the exemplars of deleted series.
- [L22](bug-l22-a-refused-copy-runs-on.md): a copy that its peers refused ran on, and lost writes or answered short.
- [L23](bug-l23-a-survivor-without-storage-is-passed-over.md): `recover` passed over a survivor without storage, and its newer catalog.
- [L24](bug-l24-an-outdated-report-goes-unchecked.md): a survivor that was not given its own report did not notice that it was out of date.
- [L25](bug-l25-a-voter-waits-for-a-lost-node.md): after a recovery with two survivors, partitions stayed on one voter.
- [L26](bug-l26-an-empty-node-ends-a-copys-wait.md): an old copy went on as soon as an empty node stood in for the one that it awaited.
- [L27](bug-l27-a-passing-read-error-discards-a-majority.md): a read error that passed made two nodes put their intact disks aside.
- [L28](bug-l28-a-recovered-catalog-outranks-a-newer-one.md): a catalog that was recovered by an outdated report outranked a survivor's newer one.
- [L29](bug-l29-a-peer-that-missed-a-move-stops-the-node.md): a peer that missed a move stopped the node that has moved.
- [L30](bug-l30-a-node-is-syncing-for-ever.md): with more than three replicas, a node could be `syncing` for ever.
- [L31](bug-l31-the-last-founder-never-stops.md): the last node of a second cluster never stopped.
- [L32](bug-l32-an-unreadable-disk-stops-a-node-that-starts-first.md): a node that could not read its disk exited if it started before its peers.
- [L33](bug-l33-a-second-recovery-forgets-the-first.md): a second round of `recover` forgot what the first had been made from, so a third kept the older data.
- [L34](bug-l34-an-ended-transfer-finds-damage.md): a read that outlasted its snapshot's transfer marked a sound replica as damaged.
- [L35](bug-l35-a-nodes-command-misses-its-state.md): a node that was started by its command in `cluster.json` missed its peers file.
- [L36](bug-l36-new-clusters-merge-with-former-peers.md): a new cluster merged with whatever its former peers had become.
- [L37](bug-l37-a-fresh-start-waits-for-ever.md): a fresh start waited for ever for peers whose folders were gone.
- [L38](bug-l38-snapshots-that-share-the-limit-all-come-late.md): snapshots that shared a node's limit all came too late, again and again.
- [L39](bug-l39-a-late-volume-counts-as-gone.md): a node whose volume had once been late was never made a voter again.
- [L40](bug-l40-a-hung-snapshot-holds-others.md): a snapshot whose source hung kept a node from catching up.
- [L41](bug-l41-one-replica-does-not-fit.md): a disk never refilled if one replica did not fit beside what was put aside.
- [L42](bug-l42-two-former-clusters.md): an emptied node knew only one of the clusters that had had its peers' addresses.
- [L43](bug-l43-own-folder-taken-for-a-peers.md): a node took its own empty folder for a peer's.
- [L44](bug-l44-a-founder-misses-later-members.md): a lone founder went ahead without the members that joined in its absence.
- [L45](bug-l45-containers-take-each-other-for-emptied.md) **(open)**: containers that share a host name and a folder for state take each other for emptied, unless they have run side by side or have volumes.
- [L46](bug-l46-a-full-disk-makes-no-room.md): a disk that was full to its headroom never refilled after its data was put aside.
- [L47](bug-l47-a-read-that-hangs-on-a-leader.md): a replica did not catch up while one read of its snapshot hung on the leader.
- [L48](bug-l48-a-returned-peer-still-counts-as-gone.md): a node that still waited for one peer went on counting another as gone after its return.
- [L49](bug-l49-a-replacement-is-listed-too-early.md): a replacement was listed as a replica before it could stand in for the leader.
- [L50](bug-l50-a-slow-poll-lists-the-goal.md): a partition whose replicas did not answer in time was listed with replicas that it did not have yet.
- [L51](bug-l51-newcomers-are-listed-during-a-joint-change.md): a partition that grew from one replica was listed with three while it still needed the first.
- [L52](bug-l52-a-stuck-voter-hides-a-replacement.md): one stuck voter of five kept a replacement from ever being listed.
- [L53](bug-l53-founders-ignore-what-others-remember.md): emptied founders went ahead though their bucket or a seed named a member that they had forgotten.
- [L54](bug-l54-a-snapshot-that-is-never-written.md): a replica was not filled while the writing of its snapshot hung on the leader.
- [L55](bug-l55-a-recovery-leaves-short-answers.md): after `recover`, answers called themselves complete without the lost points.
- [L56](bug-l56-rules-page-for-lost-points.md) **(open)**: rules page for points that a recovery has lost.
- [L59](bug-l59-a-clock-set-back-discards-writes.md): a node that began alone discarded its own writes if its clock was set back.
- [L60](bug-l60-an-only-replica-on-a-machine-rolled-back.md) **(open)**: with one replica, a machine that is rolled back whole serves while the others are down.
- [L61](bug-l61-later-deletions-push-one-out.md): later deletions pushed one out of the catalog, and a recovery brought its series back.
- [L62](bug-l62-the-bucket-forgets-deletions.md): a recovery brought back deleted data, though the cluster had a bucket that could have remembered.
- [L63](bug-l63-an-only-replica-ignores-the-signs.md): with one replica, a copied folder or a volume that was rolled back was served as complete.
- [L64](bug-l64-nobody-knows-an-only-replica.md): with one replica, nobody could find a node's disk old unless it held the catalog.
- [L70](bug-l70-a-recovery-repeats-a-copys-deletions.md) **(open)**: a recovery repeated the deletions that a copy of the cluster had left in its bucket. A copy in the very same place still removes the original's records of deletions.
- [L71](bug-l71-a-bucket-that-hangs-stops-deletions.md): a bucket that hung stopped deletions.
- [L94](bug-l94-a-former-clusters-volume.md): a former cluster's unmounted volume kept every later one from starting afresh.
- [L95](bug-l95-a-lone-node-did-not-stop.md): a node that was alone did not stop while its folder for state hung.
- [L96](bug-l96-the-mark-stayed-at-the-old-address.md): a first node that had grown at another peer address no longer rejoined from a copy of its running disk.
- [L97](bug-l97-an-earlier-builds-copy-had-no-mark.md) **(open)**: nor does one whose copy is from before there were marks. Trusting such a disk lost writes, and no rule can do both.
- [L100](bug-l100-a-mark-that-was-left-behind.md): a mark that a growth had left behind vouched for a restored process, whose writes were discarded.
- [L101](bug-l101-a-move-after-the-growth.md): a first node that had moved to another peer address after it grew no longer rejoined from a copy of its running disk.
- [L102](bug-l102-a-mark-in-two-files.md): a mark that a crash had left in two files vouched for a restored process.
- [L80](bug-l80-a-copy-at-the-same-addresses.md): a recovery still repeated the deletions of a copy that had the original's addresses.
- [L81](bug-l81-a-sole-survivor-confirms-no-retention.md): the sole survivor of a recovery answered 503 to a change of retention.
- [L84](bug-l84-a-late-handover-is-repeated.md): with a slow disk, a handover that had deposed its leader for nothing was repeated at once.
- [L85](bug-l85-an-old-acceptance-hides-a-restored-loss.md): a node that had missed the end of a restore hid its mark from one answer.
- [L65](bug-l65-two-hung-reads-stop-all-offers.md): after two hung reads a leader let no replica of that group be filled, though its followers could have done it.
- [L66](bug-l66-a-backup-finds-no-replica.md): a backup asked no holder of a moving partition whose nodes had missed one status poll.
- [L75](bug-l75-a-backup-drops-the-mark.md): a backup dropped the mark of a recovery.
- [P3](bug-p3-old-disk-forks-the-log.md): after an old disk, replicas differed for good.
- [P5](bug-p5-growth-through-two-voters.md): one lost disk while a single node grew left partitions down.
- [P18](bug-p18-two-drains-and-a-false-conflict.md): two drains at once left too few nodes, and a dashboard that was saved got 412.
- [P19](bug-p19-a-storage-node-that-is-cut-off-is-ready.md): a storage node that was cut off from all others said that it was ready.
- [S6](bug-s6-a-recovery-from-before-a-merge.md): with a bucket, a recovery from a replica that missed a merge left its older points unreadable.
- [V1](bug-v1-replacement-needed-every-voter.md): a partition that was listed with three replicas stopped when one failed.

### Old copies of the catalog, and late calls

- [L5](bug-l5-late-copies.md): a late copy of a call brought deleted points back, or undid a dashboard.
- [L6](bug-l6-later-tenant.md): a deleted tenant's token reached the next tenant of the name.
- [P10](bug-p10-deleted-pager.md): a silence or an alert was acknowledged for a deleted pager, and dropped.
- [P11](bug-p11-request-outlives-tenant.md) **(open)**: a request under way revived its tenant, or landed in the next.
- [P12](bug-p12-abandoned-request.md): a deletion that its client had given up was carried out on the name's next tenant.
- [P17](bug-p17-account-of-deleted-tenant.md): a new, empty tenant was refused for the series of the deleted one.
- [P20](bug-p20-save-after-503.md): a save that got 503 replaced a later one that got 200.
- [P21](bug-p21-settings-from-two-versions.md): a tenant's settings were shown from two versions of the catalog.
- [S2](bug-s2-old-retention.md): history was dropped, or left out, by a retention that had been raised.
- [U8](bug-u8-short-lists.md): the lists of tokens, tenants and usage were short, and said nothing.
- [W15](bug-w15-overtaken-group.md): a new rule group never started if another tenant's deletion overtook it.
- [Z1](bug-z1-old-settings.md): settings were read from an old copy, and writing them back lowered the retention.
- [Z2](bug-z2-revoked-token.md): a revoked token changed the catalog through a node that was cut off.
- [Z3](bug-z3-late-release.md): a late copy of a release ended a later hold.
- [Z4](bug-z4-late-posted-alert.md): a late copy of a posted alert paged after its resolution.
- [Z5](bug-z5-replaced-receiver.md): a page went to a receiver that had been replaced, and the new one never got it.
- [Z6](bug-z6-old-lateness.md): rules went by an old lateness, and paged for a sender that was within it.
- [Z7](bug-z7-old-replica-label.md): a pair counted three times after its label was set.
- [Z8](bug-z8-late-exemplar.md): a deleted exemplar came back.
- [Z9](bug-z9-final-refusals.md): a node with old limits answered 400 to points that the settings allow.
- [Z10](bug-z10-repeated-deletion.md): a late copy of a deletion took later writes.
- [Z11](bug-z11-old-exemplar-limit.md): an intake with an old limit evicted exemplars that had been acknowledged.
- [Z12](bug-z12-old-rule.md): a rule that was deleted or edited went on paging at a node that was split from the catalog.
- [Z13](bug-z13-figures-of-later-tenant.md): a deleted tenant's token saw some figures of the next tenant, at a node that was cut off from the catalog.
- [Z14](bug-z14-elected-with-old-settings.md): a replica that had missed a longer lateness paged falsely when it came to lead without the catalog.
- [Z15](bug-z15-far-caller-shut-out.md): a stream of changes shut out a caller on a slow link.
- [Z16](bug-z16-never-confirmed.md): over slow links, a node could never confirm its copy of the catalog.
- [Z17](bug-z17-settings-refused-without-need.md): a change of lateness got 503 although nobody could have missed it.
- [Z18](bug-z18-forgotten-deletion.md): a tenant was refused after a recovery that forgot the deletion of an earlier one of its name.
- [Z19](bug-z19-abandoned-write.md): a write that its client had given up brought deleted points back, also behind a proxy that hid the hang-up.
- [Z20](bug-z20-rule-deleted-and-posted-again.md): a rule that was deleted and posted again went on paging by its old definition.
- [Z21](bug-z21-a-full-tenant-posts-a-rule-again.md): a full tenant's rule that was deleted and posted again paged by its old definition.
- [Z22](bug-z22-later-tenant-loses-its-history.md): a later tenant lost its history after a recovery that forgot the earlier one's deletion.
- [Z23](bug-z23-recovery-forgets-a-retention.md): a recovery that forgot a raised retention destroyed the tenant's history.
- [Z24](bug-z24-forgotten-widening.md): a recovery left a deleted tenant's points in the partitions of a forgotten widening.
- [Z25](bug-z25-a-restore-confirms-retentions.md): a restore after a recovery let a forgotten retention destroy history.
- [Z26](bug-z26-an-old-disk-tells-a-retention.md): a voter with an old disk could tell a query an old retention.
- [Z27](bug-z27-a-leader-with-an-old-exemplar-limit.md): a leader with an old limit evicted exemplars that had been acknowledged.
- [Z32](bug-z32-a-large-write-at-a-paused-node.md): a large write that a proxy kept open at a paused node brought a deleted point back.
- [Z33](bug-z33-long-deletions-shut-out-other-series.md): long or many deletions shut out a tenant's slow writes of other series.
- [Z34](bug-z34-a-stream-of-deletions-shuts-out-a-slow-write.md) **(open)**: a stream of deletions shut out a slow write of the same series. Its retry now gets through, but can be late.
- [Z35](bug-z35-one-entry-of-exemplars-blocked-a-link.md): one large entry of exemplars stopped other tenants' writes on a thin link.
- [Z36](bug-z36-reading-the-headers-lost-a-writes-date.md): with TLS or small packets, a large write that had waited at a paused node looked new, and could bring deleted points back.
- [Z37](bug-z37-deletions-shut-out-a-sender-that-retries-seldom.md): a stream of deletions still shut out a far sender that retries only every half minute.

### Late data

- [C2](bug-c2-losses-piled-up.md): losses piled up until working out watermarks stopped all writes.
- [F1](bug-f1-balancer-after-a-restart.md): after a restart of the cluster, an outage of the load balancer went unnoticed.
- [F2](bug-f2-waits-ended-on-a-timer.md): every wait ended after ten minutes, though its cause went on.
- [F3](bug-f3-probes-hid-a-cut-uplink.md): `--external-url` switched off the sign that most tenants have stopped.
- [F4](bug-f4-balancer-lost-one-node.md): a node that the load balancer could not reach held nothing.
- [F5](bug-f5-delay-alert-used-an-old-clock.md): `TidemarkAlertsDelayed` was resolved, or never sent, while no rule ran.
- [F6](bug-f6-outage-did-not-extend-waits.md): an outage of the load balancer did not keep an earlier wait from running out.
- [F7](bug-f7-balancer-that-keeps-crashing.md): a load balancer that kept crashing was taken to be up.
- [F8](bug-f8-roll-call-left-out-senders.md) **(open)**: the roll call left out small and slow senders. Those slower than 20 minutes are left.
- [F9](bug-f9-split-by-rejection.md): a split by a firewall that rejects was not seen as one.
- [F10](bug-f10-split-after-the-loss.md): a split that began after its nodes were lost held nothing.
- [F11](bug-f11-hosts-of-a-stuck-relay.md): the other hosts of a stuck relay paged.
- [F12](bug-f12-long-outage-forgot-a-loss.md): an outage of over an hour forgot the loss that came just before it.
- [F13](bug-f13-short-absence-short-wait.md): after a short absence of a node, senders got less than their retry horizon.
- [F14](bug-f14-failure-at-every-try.md) **(open)**: a sender that met a new failure at every try was given up. One that has never been seen still is.
- [F17](bug-f17-sender-keeps-to-a-lost-node-later.md) **(open)**: a sender that keeps to a lost node only later looks like a dead host.
- [F18](bug-f18-a-host-that-died-with-a-node-never-paged.md): a host that died as a node was killed or stopped never paged.
- [F19](bug-f19-no-lifeline-to-an-intake.md): a node that had only called the leader was taken for ended behind a firewall.
- [F20](bug-f20-a-refused-lifeline-forgot-the-firewall.md): a lifeline that could not be renewed forgot the firewall.
- [F21](bug-f21-a-firewall-that-rejects-by-icmp.md): a firewall that rejects by ICMP looked like a process that had ended.
- [F22](bug-f22-a-direct-writer-hides-a-lost-intake.md) **(open)**: a direct writer hid that the load balancer had lost a node. It still does if addresses do not tell the two apart.
- [F23](bug-f23-many-direct-writers-outvoted-the-sample.md): seventeen direct writers outvoted any number of tenants that had lost a node.
- [F24](bug-f24-slow-tenants-were-missed-too-late.md): tenants that seldom met a node were missed there too late.
- [F25](bug-f25-strangers-kept-a-load-balancer-from-being-followed.md): strangers at many addresses kept a load balancer from being followed.
- [F26](bug-f26-a-quiet-route-was-missed-too-late.md): a load balancer that had lost a quiet node was missed too late.
- [F33](bug-f33-a-gone-node-kept-an-earlier-loss-waiting.md): a node that stayed gone kept an earlier loss waiting for a dead host.
- [F34](bug-f34-an-outage-in-the-last-horizon.md): an outage just after a node was gone used up the last horizon of senders that roam.
- [F35](bug-f35-a-short-lived-pod-seems-to-know-one-node.md) **(open)**: a short-lived pod that met only one node is awaited as if it knew no other.
- [F36](bug-f36-short-outages-held-every-tenant-for-good.md): short outages in a row, which a tenant can feign, held every tenant for good.
- [F37](bug-f37-handing-on-losses-gave-up-a-sender.md): handing on old losses gave up a sender that a long failure kept waiting.
- [F38](bug-f38-restarts-among-feigned-outages.md) **(open)**: restarts among feigned outages kept a dead host from paging.
- [F39](bug-f39-a-short-horizon-lets-a-watermark-go-back.md) **(open)**: a new sign of an outage moves the watermark back if the retry horizon is under 14 s.
- [F43](bug-f43-a-second-restart-ended-a-run.md) **(open)**: a node that restarted twice in a row ended the wait for a sender, though other nodes went on restarting. It still does if it is then cut off itself.
- [F44](bug-f44-a-crash-loop-held-a-dead-host-again.md): one node in a crash loop held a dead host's page again, after the fix of F43.
- [F45](bug-f45-a-crash-loop-whose-ends-go-unseen.md) **(open)**: a crash loop whose ends all go unseen holds a dead host's page.
- [F15](bug-f15-series-not-tied-to-their-sender.md) **(open)**: series were not tied to the failing sender that held them. What is left is a request that names nobody.
- [F16](bug-f16-direct-writer-after-a-start.md): one direct writer hid an outage of the load balancer after a restart of the cluster.
- [H1](bug-h1-open-roll-silenced-others.md): an open roll silenced other hosts.
- [H2](bug-h2-ten-thousand-windows.md): nothing paged after 10,000 held windows.
- [H3](bug-h3-failed-window-silenced-a-rule.md): one failed window silenced a rule for the whole hold.
- [H4](bug-h4-early-passes-replayed-everything.md): every early pass replayed the whole hold.
- [H5](bug-h5-forgetting-ended-the-wait.md): forgetting ended the wait.
- [H6](bug-h6-caught-up-series-stayed-mute.md): a series that had caught up stayed mute.
- [H7](bug-h7-relapse-ended-the-wait.md): a relapse ended the wait.
- [H8](bug-h8-new-series-behind-a-waiting-sender.md): new series behind a waiting sender were given up.
- [H9](bug-h9-hold-outlasted-the-retention.md): a hold that outlasted the retention paged falsely.
- [H10](bug-h10-restarts-forgot-the-sign.md): restarts forgot the load balancer's sign.
- [H11](bug-h11-release-voided-the-next-outage.md): a release also voided the next outage.
- [H12](bug-h12-old-sign-cut-an-outage-short.md): an old sign cut a later outage of the load balancer short, and made one dead tenant hold all (H13).
- [H14](bug-h14-a-late-voucher-skipped-a-transition.md): a series that vouched late made an early pass skip a transition.
- [H15](bug-h15-a-sample-of-tenants-that-have-left.md): once all sampled tenants had left, an outage of the load balancer was missed.
- [H16](bug-h16-health-checks-that-stopped.md): health checks that stopped were no sign beside a direct writer, or across a restart.
- [H17](bug-h17-a-sender-that-is-always-late.md): a sender that was always a little too late paged for good.
- [H18](bug-h18-a-full-accept-queue.md): senders that a flood of connections kept out were not awaited.
- [H19](bug-h19-a-tenant-that-feigns-an-outage.md) **(open)**: a tenant with health checks of its own could hold every other for good.
- [H20](bug-h20-a-flood-of-connections-holds-all.md) **(open)**: a flood of connections holds every tenant's missing-data alerts while it lasts.
- [H21](bug-h21-late-senders-without-a-steady-age.md): a sender that was always late still paged, if its age wandered or it collected its points.
- [H22](bug-h22-another-agent-on-the-same-host.md): a stuck agent held the series of another agent on its host.
- [H23](bug-h23-an-irregular-series-waited-too-long.md): an irregular series waited longer than a horizon, and a scenario failed now and then.
- [H24](bug-h24-restarts-forgot-a-wait.md): restarts ended the wait for a tenant that had stopped with the health checks.
- [H25](bug-h25-a-released-wait-came-back.md): a wait came back an hour after its release.
- [H26](bug-h26-a-slow-irregular-series-was-given-up.md): a slow, irregular series was given up just after its sender had returned.
- [H27](bug-h27-a-strangers-checks-at-a-quiet-node.md) **(open)**: a stranger's health checks now and then make a quiet node seem deserted.
- [H28](bug-h28-pods-that-end-held-their-tenant-for-good.md) **(open)**: pods that checked a node and ended held their tenant for good.
- [H29](bug-h29-a-stranger-checks-through-the-balancer.md) **(open)**: a stranger who checks through the load balancer can make its route seem lost.
- [H30](bug-h30-a-tenant-with-many-routes-is-late.md) **(open)**: a tenant that checks and writes from over 4,096 addresses is minutes late, though nothing has failed.
- [P14](bug-p14-sender-keeps-to-a-cut-off-node.md) **(open)**: a sender that kept to a node which was cut off paged after one horizon. It still does if the node has ended, or seems to have.
- [The exceptions for failed nodes](exceptions-for-failed-nodes.md): what is left of X3 to X8, and why.
- [W4](bug-w4-refused-partner-of-a-join.md): a series that `max_series` refused was not awaited in a join.
- [W5](bug-w5-repeated-point-held-for-good.md): one point that was sent again and again held its tenant for good.
- [W7](bug-w7-new-series-in-a-backlog.md): new series in a backlog were given up while it was arriving.
- [W14](bug-w14-new-series-of-a-known-host.md): a new series of a known host was not awaited in that host's aggregate.
- [Y10](bug-y10-import-ended-a-wait.md): an import ended the wait for a sender whose node was lost.

### Rules and the pager

- [Random edits under holds, and the pager against Alertmanager](edits-and-holds.md): two tests of what the simulation leaves out.
- [N4](bug-n4-a-flapping-alert-never-pages.md): an alert that flapped never paged through a tenant's own pager.
- [N5](bug-n5-alerts-that-shared-a-group-page-again.md): alerts that shared a group paged as firing after they had resolved.
- [N6](bug-n6-external-labels-keep-alerts-firing.md): after a change of `external_labels`, firing alerts stayed firing for a week.
- [N10](bug-n10-no-time-zones-in-the-image.md): in the container image, a pager that named a time zone paged nobody.
- [N11](bug-n11-a-late-alert-falls-between-flushes.md): a late alert never paged if `group_interval` was over five minutes.
- [N12](bug-n12-a-late-alert-outlasts-its-silence.md): a late alert paged although a silence had covered all its life.
- [N13](bug-n13-a-silent-alertmanager-holds-up-pagers.md): a silent Alertmanager kept `TidemarkAlertsDelayed` from tenants' own pagers.
- [N14](bug-n14-nobody-reports-a-lost-partitions-groups.md): nobody told a tenant of a delay if all replicas of its groups were down.
- [N16](bug-n16-muted-only-at-first.md): a receiver that was down was not told of an alert that was muted only at first.
- [N17](bug-n17-a-deleted-tenants-alerts-go-on-firing.md): a deleted tenant's alerts fired for six hours if Alertmanager's clock was a little behind.
- [N18](bug-n18-our-own-alerts-are-forgotten.md): Tidemark's own alerts resolved early, outlived their cause, and paged twice.
- [N19](bug-n19-a-small-pager-fills-with-ended-alerts.md): a pager with little room was full although nothing fired.
- [N20](bug-n20-very-long-labels-never-arrive.md): an alert with very long labels never arrived.
- [N21](bug-n21-a-redirect-counts-as-notified.md): a redirect to a login counted as a notification.
- [N22](bug-n22-a-clean-stop-repeats-a-notification.md): a clean stop repeated a slow notification.
- [W1](bug-w1-groups-that-wait-stop-the-rest.md): groups that waited for another stopped all of the tenant's rules on their node.
- [W2](bug-w2-an-edit-in-a-hold-counts-series-twice.md): editing a recording rule during a hold counted its series twice.
- [W3](bug-w3-a-new-recorder-leaves-a-hole.md): a new or renamed recording group left a hole that its readers paged on.
- [W8](bug-w8-no-new-alert-pages-on-a-full-node.md): no new alert paged on a node that was short of memory.
- [W9](bug-w9-one-left-out-series-suspends-whole-rules.md): one series that was left out suspended whole rules.
- [W11](bug-w11-an-edit-in-a-hold-resolves-an-alert.md): editing a recording rule's labels during a hold resolved an alert early.
- [W12](bug-w12-a-new-label-loses-the-pages-of-a-hold.md): changing an alert's labels during a hold lost the pages of the hold.
- [W13](bug-w13-late-series-pass-a-limit.md): late series took an early result over `limit`, and caused a false page.
- [W16](bug-w16-the-benchmark-misses-a-firing-alert.md): the benchmark counted an alert that was firing as missed.
- [W17](bug-w17-a-moved-rule-leaves-its-old-series.md): a recording rule that was moved and relabelled counted its series twice for five minutes.
- [W18](bug-w18-a-rule-moved-in-a-hold-overlaps.md): a recording rule that was both moved and relabelled during a hold counted its series twice.
- [W19](bug-w19-an-edit-reaches-back-into-a-hold.md): an edit during a hold applied to the windows before it, and could lose their pages.
- [W20](bug-w20-a-muted-alert-does-not-page-anew.md): without `send_resolved`, a muted alert did not page anew after the rest of its group had ended.
- [W21](bug-w21-a-new-group-records-the-past.md): a new group recorded for the time before it was made.
- [W22](bug-w22-a-total-with-left-out-series-misses-a-breach.md) **(open)**: a total over series of which one was left out misses a breach.
- [W23](bug-w23-a-long-group-interval-outside.md) **(open)**: an outside Alertmanager with a long `group_interval` could miss a late alert. It still can if it hides its status.
- [W24](bug-w24-a-cut-off-node-reports-a-delay.md) **(open)**: a node that is cut off reports a delay that there is not.
- [W25](bug-w25-an-edit-without-a-kept-revision.md) **(open)**: before an upgrade is finalized, an edit can still reach back into a hold.
- [W26](bug-w26-a-leadership-that-is-handed-back.md): a slow notification came twice when a leadership was handed back.
- [W27](bug-w27-a-renamed-group-resolves-its-successor.md) **(open)**: the last page of a renamed group resolved the same alert of its successor. It still can by a request that has timed out.
- [W28](bug-w28-a-long-offset-cannot-be-taken-back.md): a long `query_offset` or negative `offset` could not be taken back.
- [W29](bug-w29-a-future-time-cannot-be-taken-back.md): an `@` in the future could not be taken back.
- [W30](bug-w30-a-rule-with-left-out-series-goes-on.md) **(open)**: a rule that reads left-out series goes on for the others, though promise R12 says that it stops.
- [W31](bug-w31-an-old-threshold-judges-a-new-expression.md): after a lost block, an old threshold judged what a new expression recorded.
- [W32](bug-w32-the-hole-of-a-lost-block-pages.md): the hole that a lost block left in a recorded series paged.
- [W33](bug-w33-a-namesake-cuts-a-long-turn-short.md): a renamed group's short page cut short one that a long `group_interval` needed.
- [W34](bug-w34-a-large-apply-stops-halfway.md): a large `tidemark rules apply` stopped halfway, with no fault.
- [W35](bug-w35-a-late-page-is-not-repeated.md): an Alertmanager that restarted lost a late page.
- [W36](bug-w36-a-costly-recorder-pages.md): a recording rule that was too costly made its readers page.
- [W37](bug-w37-every-gap-blames-max-series.md): the readers of a crashed recording rule blamed `max_series`.
- [W38](bug-w38-an-early-pass-judges-a-gap.md): an early pass judged the windows of a gap, and paged falsely.
- [W39](bug-w39-a-long-range-sees-an-old-hole.md): an alert with a range of over an hour paged for an old hole in a recorded series.
- [W40](bug-w40-a-restart-just-before-the-resolution.md): an Alertmanager that restarted just before a late page was resolved lost it.
- [W41](bug-w41-a-namesake-hides-an-unsilenced-spell.md): a renamed group's silenced page hid its successor's, in a tenant's own pager.
- [W42](bug-w42-an-offset-reaches-its-own-groups-gap.md): an early pass judged a gap of its own group through an offset.
- [W43](bug-w43-a-breach-ends-while-a-range-covers-a-hole.md) **(open)**: a breach never pages if it ends while the alert's range covers a hole.
- [W44](bug-w44-a-gap-is-forgotten.md): a gap was forgotten when its rule moved, and its readers paged for the hole.
- [W45](bug-w45-a-second-gap-replaces-the-first.md): a second gap replaced the first, and a reader with an offset of days paged for that.
- [W46](bug-w46-a-gap-goes-round-too-long-or-not-at-all.md): recording rules passed a gap on for a month, or dropped it after an hour.
- [W47](bug-w47-a-hole-is-taken-for-harmless.md): in two ways, a hole was taken not to be the reason for an alert though it was.
- [W48](bug-w48-left-out-series-blind-others-for-a-whole-range.md): series that were left out blinded the alerts of others for their whole range.
- [W49](bug-w49-a-gap-between-groups-that-read-each-other.md): a gap was dropped too soon between groups that read each other.
- [W50](bug-w50-dropped-gaps-take-the-room-of-rules.md): dropped gaps took the room of every tenant's rules, for good.
- [W51](bug-w51-a-gap-reaches-the-catalog-before-the-upgrade.md): a gap could be written to the catalog before the upgrade was finalized.
- [W52](bug-w52-counting-a-series-points-goes-wrong.md): counting the points in a gap made a false page, and kept back a real one.
- [W53](bug-w53-a-series-that-misses-the-end-of-a-gap.md): a series that missed the end of a gap could seem whole.
- [W54](bug-w54-an-overwritten-label-delays-a-resolution.md) **(open)**: an alert that overwrites a label resolves late while its range covers a hole.
- [W57](bug-w57-a-revived-catalog-forgets-a-gap.md): a revived catalog forgot the gap of a rule that had just moved, or that it never had.
- [W61](bug-w61-a-failing-recorder-ends-its-gap.md): a recording rule that failed ended its gap, and its readers paged for the series that had been left out.
- [W65](bug-w65-no-window-of-a-gap-to-count.md): an alert failed as its range left a gap whose recorder had become slower.
- [W66](bug-w66-no-series-is-whole-in-joined-gaps.md): after nine gaps, no series counted as whole for a long range.
- [W67](bug-w67-the-search-for-circles-delays-pages.md): the search for circles among thousands of recording rules delayed their tenant's pages.
- [W70](bug-w70-two-recorders-of-a-left-out-series.md): an alert went on with the wrong one of two values that were left out.
- [W71](bug-w71-a-testimony-for-a-receiver-of-alerts.md): a receiver that is no Alertmanager was posted a silence.
- [W72](bug-w72-a-silent-witness-delays-pages.md): a witness that did not answer delayed pages.
- [W81](bug-w81-a-failing-recorder-moves.md): a failing recorder moved, and its readers paged for the series that had been left out.
- [W82](bug-w82-endless-edits-hold-a-reader.md): before an upgrade was finalized, endless edits of a group held the readers of its alerts.
- [W83](bug-w83-a-merged-gap-takes-the-longest-interval.md): a merged gap held all its readers for the longest interval of its parts.
- [W84](bug-w84-a-mended-recorder-holds-its-readers.md): a failing recorder was mended or dropped, and its readers missed a breach.
- [W85](bug-w85-a-successor-without-series-holds-its-readers.md): a moved recorder that had no series held its readers, which missed a breach.
- [W86](bug-w86-an-early-total-pages-for-its-recorders-hole.md): a total beside a lost block paged for a hole that its recorder read.
- [W87](bug-w87-an-early-total-reads-an-older-view.md): a total beside a lost block could read less than was checked for it.
- [W88](bug-w88-later-pages-keep-an-earlier-one-waiting.md): pages that waited for a namesake kept each other waiting.
- [W89](bug-w89-a-question-uses-up-a-posts-time.md): a question for an Alertmanager's routes used up the time of the post that followed.
- [W106](bug-w106-a-long-interval-hides-a-late-page.md): a late page of a group with a long interval still outlasted its silence.
- [W107](bug-w107-questions-ahead-cut-a-late-page-short.md): the questions that are asked ahead for the routes could cut a late page short.
- [W108](bug-w108-a-resolution-outlasts-its-revision.md): the catalog forgot a deleted group while its resolution was on its way.
- [W109](bug-w109-a-wrong-clock-forgets-the-askers.md): a leader whose clock was ahead forgot who had asked for namesakes.
- [W115](bug-w115-a-question-ahead-holds-up-pages.md): the questions that are asked ahead for the routes held up other pages, and were asked every 10 s in a storm.
- [W116](bug-w116-questions-ahead-use-up-anothers.md): the questions about one late page used up those of another.
- [W117](bug-w117-a-jump-of-time-forgets-the-askers.md): a jump of the cluster's time made a new leader forget who had asked for namesakes.
- [W90](bug-w90-rules-wait-for-a-revived-catalog.md): rules waited for a revived catalog that failed again before a partition was back.
- [W91](bug-w91-a-reset-partition-repeats-old-pages.md) **(open)**: a partition that is reset repeats old pages.
- [W92](bug-w92-a-merged-gap-holds-for-its-whole-span.md) **(open)**: a merged gap holds the readers of each of its metrics for the holes of all, and they miss a breach.
- [W93](bug-w93-a-gap-that-no-survivor-has.md) **(open)**: an alert pages for a hole whose gap no survivor of a recovery has.
- [W94](bug-w94-two-deletions-even-out.md): a total beside a lost block paged when two deletions evened out.
- [W95](bug-w95-a-late-write-hides-a-deletion.md): a total beside a lost block paged for a deletion that a late write undid. The early totals were taken out for it.
- [W96](bug-w96-a-slow-successor-is-misjudged.md): readers paged before a slow successor had had its window, if it was edited or had a neighbour without series.
- [W97](bug-w97-a-recorder-that-has-gone-holds-a-reader.md): a recorder that had since gone held a reader that was behind, which missed a breach.
- [W98](bug-w98-a-waiting-window-asks-for-a-finished-group.md): a window that had waited asked for a group that was gone, and its rule failed.
- [W99](bug-w99-results-stand-still-under-an-old-catalog.md): a rule's results stood still under a leader that had not learnt of the finalization, and a reader missed a breach.
- [W111](bug-w111-a-later-recorder-holds-a-reader.md): a recorder that was made much later, and had gone, held a reader that was behind.
- [W112](bug-w112-a-pause-in-a-slow-successors-input.md): a pause in the input of a slow successor paged, once its group had been made faster.
- [W113](bug-w113-a-finished-revision-takes-its-interval.md) **(open)**: a reader that looks back misjudges a successor whose revision has been finished.
- [W114](bug-w114-a-slow-later-recorder-holds-a-reader.md): a slow recorder that was made too late, and had gone, held a reader that was behind.
- [W120](bug-w120-a-rule-that-has-gone-has-no-date.md) **(open)**: a slow rule that was added too late to an older group, and has gone, holds a reader.
- [W121](bug-w121-a-slow-successor-that-takes-nothing-over.md) **(open)**: a reader waits for a slow successor that takes nothing over.
- [W122](bug-w122-a-faster-interval-shortens-an-earlier-gap.md) **(open)**: making a recorder faster shortens its earlier gap.
- [W100](bug-w100-a-note-of-pages-outlasts-a-wrong-date.md): after a reset, a note from a wrong date kept a breach from paging. The notes were taken out for it.
- [W101](bug-w101-a-note-of-pages-vouches-for-an-owed-page.md): after a reset, a page that was still owed never came if some of its points were lost.

### Storage, backups and imports

- [D1](bug-d1-failed-sync.md): a failed sync, a restart and a reboot left a hole in the log.
- [D2](bug-d2-trim-without-descriptors.md): a node that was out of files exited when it trimmed its log.
- [D3](bug-d3-late-put.md): a late PUT set the bucket's catalog or dashboards back.
- [D4](bug-d4-late-upload.md): a backup that was killed and run again said success, and could not be restored.
- [D5](bug-d5-short-listing.md): a restore from the bucket succeeded with less, if a listing was short.
- [D6](bug-d6-commands-hang.md): one frozen node hung every backup, and one stalled answer hung a restore.
- [D7](bug-d7-sealing-stops-after-going-back.md): sealing stopped for good after a leader had gone back to an older list.
- [D8](bug-d8-refilled-from-a-wrong-bucket.md): a replica that was refilled from a node with the wrong bucket lacked its blocks.
- [D9](bug-d9-copy-that-is-seconds-old.md): a copy that was seconds old overwrote the newer dashboards in the bucket.
- [D10](bug-d10-lagging-listing.md): a restore from the bucket took an older list if the listing lagged.
- [D11](bug-d11-late-manifest.md): a killed backup's late manifest hid the run that came after it.
- [D12](bug-d12-late-put-with-a-clock-ahead.md): a former leader's late PUT set the bucket's copy back if its clock was ahead.
- [D13](bug-d13-a-copy-of-the-bucket.md): a node whose bucket was a copy of the right one sealed where no other looks.
- [D14](bug-d14-killed-restore.md): a restore that was killed left the limits lifted.
- [D15](bug-d15-lost-block-stops-a-group.md) **(open)**: a lost block still delays the alerts of its group that cannot be evaluated early.
- [D16](bug-d16-later-tenant-inherits-a-loss.md): a later tenant of a name inherited a deleted one's record of loss.
- [D17](bug-d17-verbatim-zero-bucket.md): a verbatim write could store a histogram that no query can show.
- [D18](bug-d18-blocks-from-before-going-back.md): blocks from before a leader went back stayed in the bucket, deleted points and all.
- [D19](bug-d19-copy-that-is-restarted-at-once.md): a copy that was restarted at once overwrote the newer dashboards in the bucket.
- [D20](bug-d20-put-from-before-a-recovery.md): a PUT that was delayed across a recovery hid what was saved after it.
- [D21](bug-d21-busy-copy-overwrites-the-catalog.md): a busy copy overwrote the newer rules and settings in the bucket.
- [D22](bug-d22-follower-that-never-saw-a-lost-block.md): a replica that never saw a lost block could not save its points.
- [D23](bug-d23-leader-stuck-behind-a-lost-block.md): a leader still sealed nothing if the block that it never saw was recent, or the only one.
- [D24](bug-d24-blocks-of-a-first-list-that-failed.md): the blocks of a partition's first seal stayed in the bucket for good if its proposal failed.
- [D25](bug-d25-salvage-forgets-the-predecessors.md): after two leaders had gone back, the earlier blocks stayed in the bucket.
- [D26](bug-d26-rescued-points-come-last.md): a rescued point gave way to a later one with its timestamp.
- [D58](bug-d58-a-rescue-after-an-upgrade-kept-the-later-value.md): after an upgrade it did so again, though a follower had all the points.
- [D27](bug-d27-majority-with-a-copy-of-the-bucket.md) **(open)**: a majority that is given a copy of the bucket seals into the copy.
- [D28](bug-d28-kept-catalog-is-overwritten.md): a catalog that was kept from before a recovery could be overwritten.
- [D29](bug-d29-uploads-under-an-unknown-id.md): a stale leader or a failed salvage left blocks that no deletion reached.
- [D30](bug-d30-damaged-block-stops-a-rescue.md): a damaged block kept a lost one from ever being given up.
- [D31](bug-d31-a-paused-replica-silences-the-others.md): one paused replica took the others' say about a block away.
- [D32](bug-d32-a-restart-loses-a-disputed-copy.md): a restart lost the only copy of a block that another replica's bucket lacked.
- [D33](bug-d33-a-dispute-ended-with-a-silence.md): the disputed copies of blocks were dropped as soon as the replica that lacked them fell silent.
- [D34](bug-d34-acknowledged-exemplars-were-dropped.md): an acknowledged request lost the exemplars that were not stored within a second.
- [D35](bug-d35-waiting-exemplars-took-uncounted-memory.md): exemplars that waited for their partition took memory that nobody counted.
- [D36](bug-d36-a-wrong-clock-dropped-exemplars.md): a node with a wrong clock acknowledged exemplars and dropped them.
- [D37](bug-d37-exemplars-behind-slow-commits.md) **(open)**: where commits were slow, a sender with exemplars was stuck though plain writes succeeded. It still is with over a MiB of them.
- [D38](bug-d38-exemplars-kept-a-request-out-of-a-full-node.md): the memory for its exemplars kept a request out of a full node.
- [D39](bug-d39-hung-transfers-took-every-place.md): transfers from a node whose reads hung kept a replica from being filled by a healthy one.
- [D40](bug-d40-an-old-point-hid-a-wrong-clock.md): a node with a wrong clock still dropped an exemplar that came with an old point.
- [D41](bug-d41-one-hung-transfer-shut-out-its-source.md): while transfers from one node hung, a single one from another kept all the rest of that node's waiting.
- [D42](bug-d42-exemplars-kept-up-a-doubt.md): exemplars that were too new made a node doubt its right clock, and refuse their sender for good.
- [D45](bug-d45-a-lagging-listing-stops-sealing.md): a listing that lagged made a leader take its bucket for a wrong one, and stop sealing.
- [D46](bug-d46-a-lagging-listing-hides-a-later-list.md): a listing that lagged hid the later list from a log that had gone back, which then deleted its blocks.
- [D55](bug-d55-a-saved-list-hid-the-later-one.md): such a log overwrote the only sign of the later list, by saving its own.
- [P63](bug-p63-an-unreadable-pointer-stops-sealing.md): an object `latest` that could never be read stopped its partition's sealing.
- [D59](bug-d59-a-block-in-doubt.md) **(open)**: after that, a block that the log may never have accepted was kept for good. It still is before cluster version 8, or if the bucket refuses what is missing.
- [D60](bug-d60-no-salvage-after-a-new-id.md): a recovered partition salvaged nothing if its listing lagged too.
- [D61](bug-d61-a-stale-leader-sets-the-pointer-back.md): a stale leader could set `latest` back, and so hide the later list.
- [D62](bug-d62-a-doubt-that-an-older-release-misread.md): the first fix of D59 made the last release keep deleted points after a rollback.
- [D63](bug-d63-no-salvage-of-blocks-that-are-still-listed.md): a recovered partition did not salvage blocks that a lagging listing still showed.
- [D64](bug-d64-a-block-of-a-former-id.md): a log that had gone back deleted a block which only a list of another ID named.
- [D65](bug-d65-a-rescue-of-old-blocks-keeps-the-later-value.md) **(open)**: a rescue of points from before cluster version 7 can keep the later of two values.
- [D66](bug-d66-sealing-again-after-a-recovery-deletes-the-next-block.md): a log that had gone back and sealed again deleted the next block.
- [D67](bug-d67-sealing-again-after-a-recovery-salvages-nothing.md): it also did not salvage blocks that a lagging listing still showed.
- [D68](bug-d68-milestones-that-end-too-soon.md): as an upgrade was finalized, an ID's milestones could end before its last list.
- [D69](bug-d69-an-unread-milestone-counts-as-absent.md): a milestone that could not be read counted as absent.
- [D70](bug-d70-a-refused-block-stops-sealing.md) **(open)**: in a bucket that refuses what is missing, a leader that lacked a block never sealed again.
- [D71](bug-d71-a-doubt-before-a-list-is-adopted-stops-sealing.md): a leader that left its ID in doubt before it had adopted its list could stop sealing.
- [D72](bug-d72-no-salvage-from-a-list-of-another-id.md) **(open)**: a recovered partition salvages nothing from a list of another ID.
- [D76](bug-d76-going-back-from-a-refused-block.md): after the fix of D70, a leader went back to deleted blocks from one that it merely might not read.
- [D77](bug-d77-a-refusal-hides-other-blocks.md): a refusal of a lost block hid the blocks that it was made of.
- [D78](bug-d78-going-back-to-blocks-that-a-stale-leader-deletes.md): a leader went back from a refused block to those that a stale leader then deleted.
- [D79](bug-d79-a-missing-milestone-is-taken-to-be-there.md): a restore took a missing milestone to be there, and passed the last list.
- [D56](bug-d56-a-healthy-bucket-counted-failures.md): a healthy new cluster counted failures of its bucket.
- [P66](bug-p66-requests-that-were-called-off-counted-as-failures.md): with S3, the requests that a node had called off itself counted as failures of the bucket.
- [P70](bug-p70-a-follower-did-not-count-a-bucket-that-hangs.md): after that fix, a node that leads nothing did not count a bucket that hangs.
- [D47](bug-d47-no-page-after-a-hold-on-a-crowded-machine.md): on a crowded machine, a breach in a hold with many edits never paged. The test was wrong: its sender repeated a request that had got 400.
- [S4](bug-s4-restore-stops-at-a-refusal.md): one tenant's rule made every full backup impossible to restore.
- [S5](bug-s5-one-lost-block.md): one lost block stopped all backups, the restore from the bucket, and its neighbours' deletions.
- [S7](bug-s7-old-backup-restores-nothing.md): a backup older than its retention restored nothing, and said that it succeeded.
- [S8](bug-s8-backup-from-another-cluster.md): a backup took partitions from another cluster, and said that it succeeded.
- [S9](bug-s9-only-replica-taken-down.md): on a single node, one flipped bit and a backup took the partition down.
- [S10](bug-s10-dropped-on-the-leaders-word.md): replicas dropped their copies on the leader's word that a block was in the bucket.
- [S12](bug-s12-copy-on-the-same-bucket.md): a copy of a cluster on the same bucket spoiled the restore from it.
- [S13](bug-s13-backup-across-a-reused-name.md): a restore gave a later tenant a deleted tenant's points and dashboards.
- [S14](bug-s14-block-damaged-before-its-snapshot.md): a block that was damaged before its first snapshot went into a backup that said success.
- [S16](bug-s16-restore-keeps-settings.md): a restore did not replace settings, and could refuse a deleted tenant.
- [S17](bug-s17-version-1-bucket.md): a version 1 bucket could give a later tenant a deleted one's points.
- [Y1](bug-y1-reused-series-number.md): an import stored one series' points under another's name.
- [Y2](bug-y2-unnamed-points.md): an import dropped points whose series the log does not name, in silence.
- [Y3](bug-y3-progress-of-another-tenant.md): an import passed over what it had copied into a tenant that was gone.
- [Y4](bug-y4-series-moved-during-import.md): series that Prometheus moved to a block during an import were lost.
- [Y5](bug-y5-deletions-in-the-log.md): an import brought back deleted points, and dropped ones that were sent again.
- [Y6](bug-y6-import-beyond-retention.md): an import left out all that was beyond the retention, and exited with 0.
- [Y7](bug-y7-export-hangs.md): one frozen node hung an export.

### Clocks

- [K1](bug-k1-pagers-by-a-wrong-clock.md): one node with a wrong clock dropped pages, ignored silences and deleted them.
- [K2](bug-k2-good-points-rejected.md): a node that was out of service for its clock answered 400 to good points.
- [K3](bug-k3-no-majority-against-a-clock.md): a wrong clock without a majority against it stopped alerts for hours, or paged falsely.
- [K4](bug-k4-suspended-machine.md): a machine that was suspended paged for the senders that could not reach it.
- [K5](bug-k5-step-expires-tokens.md): a step of the clock expired tokens at once.
- [K6](bug-k6-busy-intake-outvoted.md): after all clocks were corrected, the only busy intake refused writes for nine minutes.
- [K7](bug-k7-old-date-replays-rules.md): one start with an old date made rules evaluate all the time since.
- [K10](bug-k10-slow-clock-alone.md) **(open)**: a node whose clock is slow from its first start rejects the first good points.
- [K11](bug-k11-group-made-under-an-old-date.md): a rule group that was made under an old date caught up from that date.
- [K12](bug-k12-lines-without-timestamps.md): lines without timestamps confirmed an old date, and were stored under it.
- [K13](bug-k13-wrong-date-for-six-hours.md): a wrong date that stayed for six hours deleted data, whatever the senders said.
- [K14](bug-k14-small-leaps-add-up.md): repeated leaps of under 15 minutes were all believed.
- [K15](bug-k15-no-record-of-the-time.md): a wrong date deleted the history of a folder that had no record of the time.
- [K16](bug-k16-node-without-replicas.md): a node with only the query role went by a wrong clock.
- [K17](bug-k17-query-by-a-wrong-clock.md): a query that named no time was answered by a wrong clock.
- [K18](bug-k18-old-date-revives-tokens.md): a start with an old date revived expired tokens.
- [K19](bug-k19-wrong-date-that-nobody-contradicts.md) **(open)**: a wrong date that no sender contradicts is believed in the end, though it no longer drops points.
- [K20](bug-k20-hold-after-a-correction.md): a hold after a correction of the date lost its pages.
- [K21](bug-k21-pagers-wait-after-a-correction.md): pagers stood still for ten minutes after a wrong date was set right.
- [K22](bug-k22-one-agent-vouches-for-an-old-date.md): one agent that shared an old date made the node reject all the others.
- [K23](bug-k23-dated-by-a-time-in-doubt.md): rule groups and tokens were dated by a time that was in doubt.
- [K24](bug-k24-query-by-a-time-in-doubt.md): a query that named no time was answered by a time that was in doubt.
- [K25](bug-k25-deletion-dated-by-a-time-in-doubt.md): a deletion of rules was dated by a time that was in doubt.
- [K26](bug-k26-own-clock-before-finalizing.md): until an upgrade was finalized, a node with only the query role trusted a wrong clock.
- [K27](bug-k27-a-follower-never-learns-the-time.md): in a large cluster, a storage node that led nothing stayed in doubt about the time.
- [K28](bug-k28-restart-after-a-step-of-all-clocks.md): a node that was restarted after a step of all clocks did not become ready.
- [K29](bug-k29-short-answer-after-a-step.md): after a step of all clocks, a query that named no time missed the newest points.
- [K30](bug-k30-future-point-after-a-restart.md): after a restart of the whole cluster, a point from the future got 503.
- [K31](bug-k31-many-late-senders-hold-for-good.md): many senders that stayed behind held their tenant's alerts for good.
- [K32](bug-k32-a-run-of-failures-holds-for-good.md): a steady trickle of failed requests held a tenant's alerts for as long as it lasted.
- [K33](bug-k33-a-restart-forgets-points-of-a-step.md): a restart during the trial of a step made queries short again.
- [C9](bug-c9-a-silence-after-a-step-of-all-clocks.md) **(open)**: a silence that was made after a step of all clocks muted nothing. One that is slow to arrive still begins late.
- [C49](bug-c49-a-silence-whose-start-follows-its-headers.md): after a step, a silence was left pending if its client read the clock after sending the headers.
- [N15](bug-n15-date-set-back-in-the-pager.md): when a wrong date was set back, resolved alerts paged again and expired silences muted.
- [S3](bug-s3-wrong-date-deletes-history.md): a node that started once with a wrong date deleted its history.

### Tenants, strangers and overload

- [C1](bug-c1-rush-of-handshakes.md): with TLS, a fleet that reconnected never got in again.
- [C3](bug-c3-tls-not-in-keep-alive.md): with TLS, a node at its budget of connections failed writes with no fault.
- [C4](bug-c4-senders-that-ignore-retry-after.md): senders that ignored `Retry-After` never caught up.
- [C5](bug-c5-slow-replicas-taken-for-a-cut.md) **(open)**: answers were marked incomplete when all nodes were slow.
- [N23](bug-n23-a-mended-cut-is-not-waited-for.md) **(open)**: a read does not wait for a replica whose cut has just ended.
- [C6](bug-c6-starved-start.md) **(open)**: a cluster that starts on very little processor time refuses writes for most of a minute.
- [C53](bug-c53-dashboards-as-a-node-catches-up.md) **(open)**: dashboards are slow for some seconds while a node on the same cores catches up.
- [C57](bug-c57-late-pages-in-a-long-upgrade.md): `verify` took a rightful wait in a long run of restarts for a broken promise.
- [C7](bug-c7-kept-back-after-a-long-wait.md): a refusal was kept back from a sender that had already waited in the kernel.
- [K9](bug-k9-costly-key-exchange.md): a stranger at the peer port kept members from connecting.
- [N1](bug-n1-rocket-chat-templates.md): a Rocket.Chat receiver's templates ran in the node.
- [N2](bug-n2-opsgenie-expands-twice.md): an Opsgenie team's name was run as a template in the node.
- [N3](bug-n3-error-that-is-not-text.md): a receiver's odd URL crashed the node that survived an outage.
- [N7](bug-n7-window-shuts-after-a-start.md): forty seconds after a start, a backlog shut the window for writes.
- [N8](bug-n8-paced-for-time-never-had.md): after a start, the largest tenant's queries were paced for time that they never had.
- [N9](bug-n9-returning-tenant-paced.md): a large tenant that returned at its old rate was refused for minutes.
- [Q2](bug-q2-planning-at-every-level.md): one query for each core stopped every tenant's rules for 45 minutes.
- [Q11](bug-q11-sorting-cannot-pause.md): reading a series that was written out of order stopped all of a node's queries.
- [S1](bug-s1-long-labels-in-blocks.md): one tenant's long labels ran every leader out of memory.
- [S11](bug-s11-dense-series.md): one dense series took a snapshot past the node's memory.
- [X1](bug-x1-labels-counted-too-low.md): three writes took every replica over its memory.
- [X4](bug-x4-compressing-for-strangers.md): a stranger who loaded the UI's script froze every watermark.
- [X5](bug-x5-decoding-without-a-bound.md): a tenant's writes of 111 bytes froze every watermark.
- [X6](bug-x6-handshake-flood-holds-all.md) **(open)**: a flood of TLS handshakes holds every tenant's missing-data alerts.
- [X7](bug-x7-otlp-attributes-as-text.md): one OTLP request of 16 kB took a node over its memory.
- [X8](bug-x8-dropped-series-keep-memory.md): writes of 217 bytes each held 3 MB that nothing counted.
- [X9](bug-x9-stalled-upload-buffer.md): a stalled upload kept a buffer of 32 MiB, and was charged 16 KiB.
- [X10](bug-x10-deletion-forms.md): the bodies of unfinished deletions were not charged.
- [X11](bug-x11-withdrawn-secret.md): nodes went on sending to a peer that had only a withdrawn secret.
- [X13](bug-x13-dns-rebinding.md): a web page could administer a node without credentials.
- [X16](bug-x16-unseen-tenant-behind-a-flood.md): a sender that was stuck in another tenant's flood of handshakes was paged for.
- [X17](bug-x17-throttled-with-a-stranger.md): a sender that was throttled together with a stranger was paged for.
- [X18](bug-x18-ping-under-another-name.md): an agent's ping was refused under another name.
- [X19](bug-x19-a-crash-repeats-itself.md): work that crashed one node crashed the next, and the next start.
- [X20](bug-x20-a-resolution-from-a-clock-far-ahead.md): a deleted tenant's young alerts still fired for six hours if Alertmanager's clock was behind.
- [X21](bug-x21-create-database-under-another-name.md): an agent's CREATE DATABASE by GET was refused under another name.
- [X22](bug-x22-a-zone-that-only-some-nodes-know.md): a pager could be given a time zone that only some nodes know.
- [X23](bug-x23-first-rule-blamed-for-the-batch.md): a group's first rule was set aside for a later rule's crash.
- [X24](bug-x24-crashed-recording-rule-pages.md): a recording rule that crashed made its readers page.
- [X25](bug-x25-a-bystander-loses-its-windows.md): a healthy rule could lose its windows for a crash that was not its own.
- [X26](bug-x26-a-panic-keeps-a-lock.md): a panic that was recovered from could keep a lock for good.
- [X27](bug-x27-a-burst-holds-every-tenant.md): a stranger's short bursts of handshakes held every tenant.
- [X28](bug-x28-an-index-listing-keeps-its-lock.md): a panic in a listing or a search kept the index's lock.
- [X29](bug-x29-another-nodes-rule-crashes-again.md): a rule that crashed another node in its scan was never set aside.
- [X30](bug-x30-a-panic-in-a-scan-stopped-its-group.md): a rule whose scan panicked stopped its whole group.
- [X31](bug-x31-a-scan-that-is-set-aside-stops-its-group.md): a scan that every replica had set aside stopped its rule's group.
- [X32](bug-x32-a-panic-before-the-reading.md): a panic before the reading still stopped a rule's group.
- [X33](bug-x33-new-addresses-shut-out-an-old-one.md): handshakes from ever new addresses shut out one that came again.
- [X34](bug-x34-a-round-that-ends-early-buries-a-sender.md) **(open)**: a round of handshakes that ends early puts a flood before a sender.

### Queries, the UI and the commands

- [P4](bug-p4-resharding-locks-series-out.md): resharding a full tenant locked its healthy series out.
- [Q3](bug-q3-rules-fail-after-resharding.md): after a resharding, rules that had worked failed for as long as their windows.
- [Q4](bug-q4-pair-pages-for-one-half.md): a pair paged when only its preferred half lost a target.
- [Q5](bug-q5-pair-hides-points.md): a pair hid acknowledged points that were not the same scrape.
- [Q6](bug-q6-pair-has-no-rate.md): a pair had no `rate` for up to 20 s when its preferred half died.
- [Q7](bug-q7-pair-looks-like-a-reset.md) **(open)**: a rolling restart of a pair could look like a counter's reset.
- [Q8](bug-q8-pair-depends-on-the-range.md): a pair's answer depended on the range that was read, and on resharding.
- [Q9](bug-q9-slow-pair-counts-twice.md) **(open)**: a pair that scraped every five minutes counted twice.
- [Q10](bug-q10-one-sender-taken-for-a-pair.md) **(open)**: one sender was taken for a pair if its own series had the replica label.
- [Q12](bug-q12-restore-resets-a-pair.md): a restore gave a resharded tenant's pairs a counter's reset.
- [Q13](bug-q13-retry-in-one-batch.md): an export of deltas counted twice if its retry came in the same request.
- [Q14](bug-q14-four-senders.md): with four senders of a series, a graph disagreed with its steps.
- [Q15](bug-q15-restore-drops-a-half.md): a restore lost the points of a pair's other half.
- [Q16](bug-q16-backslash-after-an-unclosed-quote.md): two lines that were cut short could cost a third.
- [Q17](bug-q17-flaky-half-counts-extra.md) **(open)**: a preferred half that often missed a scrape made a pair count too many.
- [Q18](bug-q18-long-dashboards-were-refused.md): making long ranges exact refused dashboards that had been answered.
- [Q19](bug-q19-a-gap-among-three-senders.md): with three senders or more, a series had a gap that one of them did not have.
- [Q21](bug-q21-a-hidden-failure-was-not-told.md): an answer did not say that it had hidden one target's `up` of 0 behind another's 1.
- [Q22](bug-q22-a-slow-pair-pages-for-one-half.md): a pair with an interval of over ten minutes paged when only one half lost the target.
- [Q23](bug-q23-a-slow-pair-misses-a-page.md): a slow pair did not page for a scrape that both halves failed.
- [Q24](bug-q24-a-slow-half-starts-with-a-failure.md): a slow pair's failures were judged by the wrong half's interval.
- [Q26](bug-q26-halves-with-different-intervals.md) **(open)**: halves with different intervals paged when only the faster one lost the target.
- [Q27](bug-q27-a-flaky-half-was-taken-for-a-slow-one.md): a half that had missed scrapes was taken for a slower one, which delayed pages.
- [Q28](bug-q28-ended-series-took-a-pair-querys-memory.md): series that had ended up to an hour before made a query of pairs exceed its memory.
- [Q29](bug-q29-a-change-of-rhythm-was-taken-for-missed-scrapes.md): one short gap of a slow half made a false page last for several of its scrapes.
- [Q30](bug-q30-a-burst-on-disk-refused-a-query-of-pairs.md): a burst of series that had left memory still made a query of pairs exceed its memory.
- [S15](bug-s15-estimate-does-not-say-so.md): an estimate did not say so to anyone who read it.
- [U2](bug-u2-save-overwrites-another-tenant.md): picking another tenant during a Save overwrote that tenant's rules or pager.
- [U3](bug-u3-rules-listed-as-invalid-yaml.md): one valid rule made the tenant's list of rules invalid YAML.
- [U4](bug-u4-silence-mutes-everything.md): `silence add` read a list of matchers as one, and could mute every alert.
- [U5](bug-u5-rule-editor-changes-more.md): the rule editor changed what was not edited.
- [U7](bug-u7-receivers-page-hides-errors.md): the Receivers page hid its errors, and kept showing the old health.
- [U9](bug-u9-number-shows-an-old-value.md): a number panel showed an old value, in green, when the present one was infinite.
- [U11](bug-u11-deleting-from-no-tenant.md): deleting from a tenant that never existed reported success.
- [U12](bug-u12-draft-discarded-unasked.md): Back, or the tenant picker, discarded a dashboard's draft without asking.
- [U13](bug-u13-silence-form-misreads.md): the UI and `silence add` still misread some matchers as one that mutes every alert.
- [U14](bug-u14-stray-brace-in-a-silence.md): a stray brace or curly quotes made a silence mute every alert.
- [Q20](bug-q20-quotes-around-a-matcher.md): so did curly quotes or brackets around the whole matcher.
- [Q25](bug-q25-an-invisible-character-in-a-matcher.md): and an invisible character or a stray quotation mark in a value.
- [X14](bug-x14-empty-line-after-a-body.md): an empty line after a small write's body lost the connection's next write.
- [X15](bug-x15-unclosed-quote.md): one unclosed quote in line protocol lost all the lines after it.
- [Y8](bug-y8-estimate-invents-a-reset.md): an estimate invented a counter's reset.
- [Y9](bug-y9-deltas-of-one-series.md) **(open)**: deltas of two streams that became one series were acknowledged, and only one counted.
- [The exceptions about answers](exceptions-for-answers.md): X13, X16, X17 and X25 of the list of promises, and why some must stay.

### Checking the fixes

- [The promise check after the fixes](promise-check-after-the-fixes.md): every run of both checkers, and what broke.
- [The promise check at version 4](promise-check-at-version-4.md): the same with new seeds, after the fixes that came with cluster version 4.
- [The promise check at version 5](promise-check-at-version-5.md): the same once more, with the stand-in at its full size, pairs through outages and an upgrade under faults.
- [The promise check at version 6](promise-check-at-version-6.md): every story on one commit, the broad ones again after the last fixes, and the marks of a recovery.
- [The promise check at version 7](promise-check-at-version-7.md): every story after that version's last fix, and the early runs before the first.
- [The promise check at version 8](promise-check-at-version-8.md): every story after that version's fixes, and before them what the last check had left out.
- [The exceptions for senders](exceptions-for-senders.md): which of X1, X2, X9 to X12 and X15 are gone, and why the rest cannot go.
- [The other exceptions](exceptions-for-the-rest.md): X14, X18 to X24 and X26 to X29, and which have a fix left to try.
- [What the bug fixes cost in speed](cost-of-the-fixes.md): six runs of the stand-in, before and after, for each of five batches.
- [P16](bug-p16-a-lone-tenant-that-reaches-nothing.md) **(open)**: the senders of a lone tenant page if they reach no node.
- [P22](bug-p22-an-election-refused-writes.md): an election in the catalog refused writes for longer than it lasted.
- [P23](bug-p23-expired-points-in-an-election.md): expired points were returned while the catalog did not answer.
- [P24](bug-p24-growth-left-the-catalog-for-last.md): three nodes were `up` while the catalog was on one disk.
- [P25](bug-p25-deleting-from-no-tenant-in-an-outage.md): deleting a tenant that never existed reported success at the end of an outage.
- [P26](bug-p26-silence-dated-by-a-wrong-clock.md): a silence was dated by a clock that had yet to be compared, and muted nothing.
- [P27](bug-p27-up-before-the-growth-had-ended.md): three nodes were `up` while some partitions still needed the first.
- [P28](bug-p28-edit-after-503.md): an edit of a rule group that got 503 brought the group back after its deletion.
- [P29](bug-p29-revoking-no-token.md): revoking a token that never existed reported success.
- [P30](bug-p30-a-replaced-newcomer-was-promoted.md): a newcomer that had just been replaced was made a voter, and its partition never had a leader again.
- [P31](bug-p31-verify-restored-points-that-expire.md): `verify --items` failed a restore that rightly left out expired points.
- [P32](bug-p32-a-pairs-rate-dips.md) **(open)**: a pair's `rate` over a short range dips when one half takes over from the other.
- [Q40](bug-q40-a-pair-stretches-a-burst.md) **(open)**: a pair's `rate` stretches a burst further than one server's when a half takes over.
- [Q45](bug-q45-a-rate-began-at-a-point-that-was-left-out.md): a pair's `rate` could begin at a point that the merge had left out, and leap.
- [Q46](bug-q46-a-wrong-clock-hid-a-burst.md): a pair with a wrong clock could show a burst too briefly, or never.
- [Q47](bug-q47-an-expired-point-led-a-rate-in.md): an expired point could lead a pair's `rate` in.
- [Q48](bug-q48-a-burst-between-two-close-scrapes.md): a burst between two close scrapes of a pair was shown for less than an interval.
- [Q49](bug-q49-a-pair-shows-a-burst-for-longer.md) **(open)**: a pair shows a burst for longer than one server when a half takes over.
- [Q50](bug-q50-a-fast-clock-showed-a-burst-twice.md): a pair with a clock that is ahead could show a burst for longer than its window.
- [Q51](bug-q51-a-pair-shows-a-burst-lower.md) **(open)**: a pair can show a burst lower than one server when a half takes over.
- [Q52](bug-q52-a-bound-on-rates-put-ratios-off.md): a fix of P32, since undone, put the ratio of two rates of a pair off.
- [Q41](bug-q41-a-delta-after-a-deletion-got-400.md): a delta that took the place of a deleted one got 400, though it counted.
- [D57](bug-d57-a-snapshot-hid-a-deletion-from-origins.md): it still did if a snapshot had brought the deletion.
- [C8](bug-c8-a-stall-that-missed-the-rules.md): the stall of `lagging-partition` sometimes missed every series that a rule reads.
- [P33](bug-p33-a-delta-just-before-a-loss.md): the second checker failed a delta that was rightly refused just before a loss.
- [P34](bug-p34-an-election-marks-a-list-of-rules.md): a list of rules was marked incomplete if the catalog was silent for over a second.
- [P46](bug-p46-the-waits-of-a-marked-list-added-up.md): the waits of a marked list of rules added up to more than was promised.
- [P47](bug-p47-a-list-late-in-a-stall.md): a list of rules that began late in a short stall was marked.
- [P48](bug-p48-a-late-list-at-a-node-without-a-replica.md): a marked list of rules took up to six seconds at a node without a replica.
- [P49](bug-p49-a-list-from-a-minority-is-not-marked.md): a list of alerts that only a minority had answered for said that it was complete.
- [P60](bug-p60-lists-count-replicas-without-a-vote.md): lists of rules and alerts were marked for replicas that have no vote.
- [P61](bug-p61-newcomers-confirm-a-list.md): new replicas that had not caught up could confirm a list of alerts.
- [P62](bug-p62-former-voters-confirm-a-list.md): a deposed leader and a former voter could confirm a list of alerts.
- [P64](bug-p64-an-earlier-leader-vouches-for-a-former-voter.md): during an upgrade, the fix of P62 let an earlier build's leader vouch for a former voter.
- [P65](bug-p65-former-voters-outnumber-the-silent.md): with two former voters, such a leader still confirmed a list by the other count.
- [P67](bug-p67-a-list-from-newcomers-was-marked-late.md): every list that only new replicas answered took four seconds to be marked.
- [P68](bug-p68-a-list-waits-for-holders-without-a-replica.md): a list waited four seconds for holders that had no replica.
- [P69](bug-p69-a-starting-replica-confirms-a-list.md): a replica that had not caught up since its start could confirm a list of alerts.
- [P71](bug-p71-a-starting-newcomer-is-not-counted-as-silent.md): during an upgrade and a move, a starting replica that had forgotten its promotion let a minority confirm a list.
- [P72](bug-p72-an-earlier-builds-answer-confirms-a-list.md): during an upgrade, a replica of an earlier build still let a minority confirm a list.
- [P73](bug-p73-a-busy-earlier-build-marks-a-list.md): during an upgrade, a busy replica of an earlier build had a list marked needlessly.
- [P77](bug-p77-a-paused-intake-keeps-the-room-for-new-series.md): a paused intake kept the others from creating a tenant's series.
- [P78](bug-p78-a-starting-node-passed-for-an-earlier-release.md): during an upgrade, a starting node passed for an earlier release, and its old batch reached a later tenant.
- [P79](bug-p79-a-late-answer-vouched-for-a-starting-node.md): during an upgrade, a late answer vouched for a starting node, and its old batch reached a later tenant.
- [P50](bug-p50-a-settled-resharding-refuses-a-bad-request.md): a request with a bad point got one needless 503 as a resharding settled.
- [P35](bug-p35-an-isolated-node-had-a-relay.md): the story `grow` took a node for cut off that still had a relay.
- [P36](bug-p36-a-returning-quota-owner-trusts-an-old-count.md): a quota owner that took over again within a minute granted series beyond `max_series`.
- [P37](bug-p37-verify-deleted-a-series-of-a-full-tenant.md): `verify --delete` got a sender stuck on `max_series`, and waited for it in vain.
- [C16](bug-c16-a-story-that-read-only-marked-answers.md): the story `recover-reset` asked nothing of the answers after its restore.
- [C24](bug-c24-a-count-that-depended-on-the-tests-speed.md): a test of restored pairs counted one point more if it was slow.
- [C25](bug-c25-a-leftover-handshake-in-the-line.md): the tests of the throttle hung on a leftover handshake.
- [C26](bug-c26-a-slow-upload-left-a-true-gap.md): a slow upload left a true gap in the points of a test's host.
- [C27](bug-c27-prometheus-freed-itself.md): a test's stuck Prometheus freed itself after a minute.
- [C28](bug-c28-a-test-did-not-retry-its-rules.md): tests took a 503 for a refusal of their rules.
- [C29](bug-c29-a-bucket-swapped-under-a-call.md): a test swapped a bucket under a call that was still running.
- [C33](bug-c33-the-editor-completed-half-a-tree.md): on a busy machine, the query editor offered no completion.
- [C34](bug-c34-a-stop-on-slow-disks.md) **(open)**: on very slow disks, a rolling restart refuses writes.
- [C47](bug-c47-ready-a-round-trip-before-up.md): a test took a ready node for one that is already listed as up.
- [C48](bug-c48-fault-runs-starved-on-a-busy-host.md): on a busy host, the fault runs starved their own senders.
- [Running the tests again and again](steady-tests.md): the search for tests that fail by chance.
- [C20](bug-c20-a-test-that-killed-the-catalogs-only-replica.md): a test killed the catalog's only replica.
- [C21](bug-c21-a-test-that-slept-for-a-saved-catalog.md): a test slept two seconds for a saved catalog.
- [C22](bug-c22-a-test-that-restored-before-sealing-caught-up.md): a test restored from the bucket before sealing had caught up.
- [C23](bug-c23-a-test-emptied-a-folder-that-nodes-wrote-to.md): a test emptied a folder that nodes were writing to.
