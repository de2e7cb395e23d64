# The journal

Why Tidemark is as it is. Each key decision has a page: the problem and how we knew of it, the options with their numbers, why one won, and what went wrong.
This page is a guide by question, and says what won at the time. [The index](index.md) lists every page with its date, and says whether it is current, replaced or undone.

## Where to start

These five take half an hour, and the rest build on them.

1. [The shape](shape.md): why one program, with a Raft log for each partition and a store of its own.
2. [How long should an alert wait for its data?](late-data.md) The idea that Tidemark exists for, and why heartbeats are not enough.
3. [Reads that need no leader](leaderless-reads.md): how a query sees every acknowledged point, and still does not notice a stalled node.
4. [Decimal chunks against XOR](chunks.md): a short page, and typical of how we chose. Build both, measure, remove the loser.
5. [The log's simulation](simulation.md): the bugs that were left after every ordinary test had passed.

For what went wrong, begin with [the approaches that failed more than once](what-failed-more-than-once.md). Then read about [an optimisation that vanished at full size](cores.md#reading-requests-together-and-why-it-came-out),
[the lock that stopped the log](limits.md#the-lock-that-stopped-the-log), [nine ways to page falsely](alert-simulation.md#bugs-found),
[the fault tests that were changed after they failed](changed-fault-tests.md), and [the bug fixes](the-bug-fixes.md) that followed a search for broken promises.

**Figures.** Most were taken on a shared machine, to choose between two designs, so trust their ratios. The ones to quote are in [the benchmarks](../docs/benchmarks.md).
*The stand-in* is the load that `tidemark-lab bench` makes by default: 1,000 tenants, 5 million series, 300,000 points a second, 15,000 rules and 50 queries a second. Other terms are in [Words](../docs/words.md).

**Where the time goes.** [One table](where-the-time-goes.md) has it for all of Harborlight on 24 machines, beside the hardware's limit.

**Names.** Many things were [renamed](names.md) after most of these pages were written. [The key](names.md#the-key) leads from the old names to the new.

**Fine print.** [That folder](fine-print) has the constants and rare cases behind each page of the manual.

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
| [Is a point from the future the sender's fault?](judging-the-date.md) | All intakes' requests witness the date | A verdict for each sender; storing the point |
| [Who votes on the date?](who-votes-on-the-date.md) | Every clock, but no leap is made against the senders | Outvoting the majority; new fields in the ack |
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
| [And a real mix of them?](rules-that-keep-their-windows.md) | The same few nodes, outlines of windows, and one side of an `and` | Invalidating by tenant; reading a window with a reset in full |
| [And when a node fails, or 400,000 are loaded?](rules-after-a-failure.md) | One batch for early and missed windows; flows in the catalog | A query for each rule or window (before 215c2ab); parsing every group on every node |
| [Which alerts can fire while series are awaited?](alerts-that-no-late-point-can-undo.md) | Those in breach on the complete series, if more series could not undo that | A list of shapes, judged on the points that have come |
| [What is paged when points are missing through Tidemark's fault?](pages-that-read-a-hole.md) | Holding the page in the log, and reporting it | Taking the alert out of the result |
| [Which known limits of pages are faults?](what-is-left-of-pages.md) | Four were, and are mended | |
| [What was left of waiting by sources?](finishing-the-wait-by-sources.md) | Version 8's signs for five minutes after finalizing; awaiting senders that have no load balancer | Following sources before finalizing |
| [How does a team hear of the pages that are withheld?](notices-for-withheld-alerts.md) | One notice for each set of the rules' labels | One for each group, or for each source |
| [When is a silence believed?](waiting-by-sources.md) | When its source gets through. A whole source's silence is awaited and reported | Trusting silence unless there is a sign of trouble (8159ec6b) |
| [What did that make of the cost of losses?](recording-losses.md) | Skipping the losses since the newest outage, until no losses were kept | A walk for each class of tenants |
| [What if sites share a load balancer?](finding-sites.md) | An origin of three machines is followed as well as its common source | Taking it out of that source (c4324a21) |
| [One host, or a site of many?](one-host-or-many.md) | What metrics state, and then names | Names alone, mended five times |
| [What if a gateway falls behind?](queues-in-front.md) | Each intake infers the queue | Rough time while a node is slow |
| [What can still not be told apart?](the-assumptions-that-are-left.md) | Ten assumptions, each with its two histories | |
| [When has a slow node missed a sender?](slow-handshakes.md) | Only after a longer wait, for handshakes and for unread requests | After one second's wait for a handshake |
| [What if a sender fails unseen?](confirmation.md) | A gap is confirmed before it changes an alert | Keeping the alert as it is, while its rule goes on |
| [And what is recorded meanwhile?](short-records.md) | Each change of an alert audits the records | Remembering the gaps in memory (9ed40367) |
| [Should following every sender go?](following-senders-cheaply.md) | No: read fewer labels | [A sweep for overdue series](the-sweep-for-gaps.md) (375ddd35) |
| [How does a lost node cost its bystanders nothing?](reading-ahead.md) | Read each window on time, and keep the result unless a write comes late | An early pass for every rule |
| [Can the date alone expire a point?](running-time.md) | No: count the time that the cluster has run | A proven time, and a probation |
| [Who confirms a leap of the date?](each-source-confirms-a-leap.md) | Each source, for itself | The first sender that catches up |
| [What if a recording rule cannot finish?](owed-windows.md) | It owes the window, in a lane of its own | Committing a gap, of which [some are still stored](the-gaps-of-version-8.md) |
| [What is paged after a recovery?](one-report-after-a-recovery.md) | Hold the pages, and report them | Withholding the alerts; noting what has paged |
| [For how long is a late page shown?](a-committed-turn.md) | For its length or its destination's turn, which is asked in the background | Asking while sending |
| [What if a resolution arrives late?](mending-a-late-resolution.md) | Repeat the pages with its labels | One sender for each tenant |
| [Which silences mute a late alert?](muting-by-the-time-of-the-data.md) | Those of its data's time | Those in force as it arrives |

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
| [What may a restore replace?](restores-and-edits.md) | What has not changed since a baseline | A flag; the later time of saving |
| [What may be deleted after a recovery?](open-recoveries.md) | Nothing, until the operator has ended it | Ordering deletions against the lists that are set aside (9bd76629) |
| [What do rules record after a recovery?](rules-owe-the-lost-time.md) | They owe the lost time | Having the restore mend their records (27a33830, 9bd76629) |
| [What if a point gets a second value?](second-values.md) | Read back what may overlap, and answer 400 | A silent 2xx; reading every batch back |
| [And if the first is in an earlier period?](comparing-before-the-log.md) | Compare before the log | Logging each refusal |
| [What if two senders write one series?](one-writer.md) | Refuse the second | [Splitting the series](senders-that-take-turns.md) (0807bb1d) |
| [How do deltas add up, and retries not?](tallies-of-deltas.md) | Store the set of deltas as the point | A sum that the leader remembers |
| [Who commits a list of blocks?](one-head-in-the-bucket.md) | The bucket, by a conditional write, [also for old partitions](version-8-leaves-the-bucket.md) | The log, with a copy saved afterwards |
| [When is an object lost?](what-a-bucket-says.md) | Only on S3's own word | Any 404 |
| [Do senders' tokens outlast a restore?](restored-tokens.md) | They may write, and their other scopes wait | Restoring them whole; suspending them all |
| [Does a restored series count as active?](history-is-not-active.md) | No: history has its own share of memory | Forgetting it after each batch |
| [When is an import whole?](an-import-that-is-whole.md) | Pass over a point only if a block has it, and mark a stream's end | Reading the log from the end of the newest block |
| [What if a region is lost?](regions.md) | A standby pulls from taps on the replicas | Applying the first cluster's log; writing twice |

## Never answer short, and answer fast

| Question | What won | What lost |
|---|---|---|
| [How does a read see every write?](leaderless-reads.md) | Ask a majority of replicas | Ask the leader (a668157) |
| [What if a node stalls during a query?](hedging.md) | Ask another once it is silent | Always asking two (ad7a933) |
| [Can a small panel take one round trip?](one-round-trip.md) | Scan with the probe, and check afterwards | Trusting any node against which nothing is known; fixed thresholds |
| [Why were answers marked while a majority lived?](marked-with-a-majority.md) | A second node had stalled; wait for it, for four seconds at most | Giving up on any majority after 700 ms |
| [Where does PromQL run?](push-down.md) | On the nodes that have the points | All in one engine (80efd05) |
| [And joins, subqueries and native histograms?](joins.md) | Broadcast the small side; otherwise join on all the coordinator's cores | Everything on one core (before b7cc083); a shuffle |
| [Should a refreshed panel reuse its steps?](large-scans.md) | At first no, since it would gain a factor of 2.6 at most. [Later yes](dashboards-under-load.md#the-results-cache) | Computing every step again |
| [Why are large panels slow on a busy cluster?](dashboards-under-load.md) | They were paced for lack of history, and hedged again and again. Cores are now shared by series | A fixed share for any tenant (613b5d4); sharing windows between series (77dc814) |
| [What does a panel wait for?](waiting-for-cores.md) | The threads of larger panels, and hedges. Use fewer of both, and AVX2 | Long time slices; sharing windows again (c1ac886); no gzip |
| [Must a graph and a rule agree to the bit?](exact-answers.md) | Yes: Prometheus's own arithmetic, and exact sums | A cheaper formula for graphs (before ec94c9c) |
| [How are points compressed?](chunks.md) | As bit-packed decimals | XOR (c2daa27) |
| [How does a head store a scrape's time once?](shared-timelines.md) | Series share a timeline while their times agree | A copy in each series |
| [What do a target's series share in memory?](rows.md) | A row in the series table and one in the index, in [huge pages that last](huge-pages-that-last.md) | Shapes on the wire, and tiles |
| [And a block?](compact-blocks.md) | Rows refer to a target's times and labels | Zstandard on top (3a6aac5f) |
| [Where does the last hour live?](the-last-hour.md) | In files, read page by page | Mapped, or in memory (316fd7f) |
| [Where does history live?](history.md) | In shared blocks, sealed by position in the log | Files of each replica's own (ab3d8f4); sealing by timestamp; rarer snapshots |
| [How to delete from files that never change?](deleting.md) | A tombstone that ends the period | Sequence numbers on points; a new number or layout for a later tenant |
| [How to list labels among a million dead series?](label-listings.md) | A row for each label, and one live series as proof | Skipping through postings; a cache of each block's names |
| [How many indexes?](series-index.md) | One for each tenant and node | One for each partition (9c16ed8) |
| [What does a held tenant's panel cost?](panels-of-a-held-tenant.md) | Each replica checks it by its own outlook | Running it twice (3650af9d) |
| [How fast can a rate be?](vector-kernels.md) | Four passes without branches, with the same bits on every processor | Joining short chunks in merges (20059215) |
| [And a native histogram's?](histograms-in-columns.md) | A column of floats for each bucket | Prometheus's function at each step |
| [Must a rule search the index each time?](kept-selections.md) | No: keep the selection, and check it before each use | Keeping points too |
| [What is left to the coordinator?](the-coordinator.md) | More plans, narrowed joins, and merging on all cores | A compressor of our own (2e8a5e64) |
| [How is a large panel refreshed through any node?](standing-panels.md) | Replicas keep their steps | A home coordinator for each panel |
| [Which queries still lose?](reads-by-kind.md) | Sorted label values, and kept searches of files | Intersecting by bookmarks |
| [What does a rule cost on one partition?](a-rule-on-its-own-node.md) | A local scan, and later hedges | Leaving out the probe |

## Sharing a cluster

| Question | What won | What lost |
|---|---|---|
| [Who counts a tenant's series, and its share?](limits.md) | One keeper; no tenant holds more than is left free | A quota for each partition; gossip |
| [What goes first on a full node?](admission.md) | A window for each class, by how long work waits for a processor | A loop for each kind of work (until feb482b8); yielding after each turn (af68f01d) |
| [How is a node shared?](scheduler.md) | One kind of fair queue, and one measure of pressure | The ranks, windows and rests of the next rows (until e3b58b4) |
| [What of a backlog, or an overload that feeds itself?](backlogs-and-overload.md) | Wait before refusing; book each retry | A turnstile for requests (b3c6f6a); order of arrival at all times |
| [What work does trouble add?](calm-in-trouble.md) | Early passes that wait for news; a turn for groups that are behind; a budget for leaders | Looking less often; a short backlog as current |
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
| [How many partitions does a tenant get?](narrow-tenants.md) | One, and more as it grows | Eight; bundles of partitions |
| [What do 30,000 tenants cost?](thirty-thousand-tenants.md) | Look only at those that are due | Huge pages for the heap |
| [How does a heartbeat stay small?](bounded-heartbeats.md) | One fact for each common cause | [Stages](heartbeats-in-stages.md) (9bd76629) |
| [How does an overload end?](overloads-that-end.md) | A bound on each loop, [in the ruler too](what-waiting-costs-the-ruler.md) | Cheaper steps alone |
| [What does a flood get?](spare-capacity.md) | What is to spare. Dashboards keep a rate of starts | A window without memory |
| [How does a team contain a burst?](containing-a-burst.md) | Drop rules, a cap for each metric, and [budgets by label](series-budgets.md) | Counters in each shard |
| [How does it change its own settings?](self-service.md) | Its limits are kept apart, and the stricter is in force | One value that it may only lower |
| [How does it find what costs it?](query-insight-and-cost.md) | Two rings of recent queries on each node | A table for each tenant |
| [And the operator, what each tenant costs?](what-a-tenant-costs.md) | Hourly usage in the tenant's first partition | Series in a tenant of the cluster's own |
| [Must every node hold all rules?](rules-on-the-shelf.md) | On its disk, compressed | Text in each tenant's partition |

## Running a cluster

| Question | What won | What lost |
|---|---|---|
| [Where is what all nodes must know?](catalog.md) | In one log, with a whole copy on each node | Keeping leaders in it |
| [Who is a node, and where do replicas go?](membership.md) | The disk has the identity; replicas are spread | Refilling under the old identity; copysets |
| [Who founds a cluster?](founding.md) | Only an operator, with `tidemark init` | Empty nodes that deduce their past (until 8159ec6b) |
| [Which limits of storage can lose data?](judging-the-storage-limits.md) | Three could, and now refuse or keep the survivor's points | Hashing all blocks; a second volume for the chart; a version 9 without heads |
| [How does a tenant get more partitions?](widening.md) | From a timestamp that its partitions name | Moving data; fixed margins of time (aee6398) |
| [How do the nodes get even, and stay so?](even-nodes.md) | A large tenant is sized by its limit, and partitions and leaders are weighed from the first poll | Always 8 partitions; resharding by series alone |
| [How do nodes talk?](transport.md) | A small transport of our own | gRPC, which was not measured |
| [How to ask several replicas?](asking-replicas.md) | One rule for when to stop | Six hand-written loops (before 35fb4f8) |
| [Which nodes share partitions?](replica-sets.md) | A few sets, which form by affinity | Spreading over all nodes |
| [What does a node's death and return cost?](death-and-return.md) | Elect once its process has ended, and pace its return | A shorter timeout |
| [And a dark zone?](a-zone-at-full-load.md) | A leader keeps a group that has no majority without it | Handing over to the only peer |
| [How do old releases' data stay, and their bugs go?](full-stop.md) | Readers for good, and writers for two versions, [which move on](opening-version-10.md) | A gate for each fix |
| [For how long can a revoked token work?](token-lease.md) | For a lease of two minutes, from the catalog or any partition | Asking the catalog at each request |
| [How does the chart get larger disks?](a-chart-that-has-run.md) | It refuses, and prints two commands | A hook |

## Meeting users where they are

| Question | What won | What lost |
|---|---|---|
| [How to read OTLP and line protocol?](other-formats.md) | Walk the bytes in place | Generated types |
| [How does a pair of Prometheus servers count once?](pairs.md) | Store both halves, and merge them as they are read | Electing one; interleaving them |
| [Which of a pair's points does a query see?](one-whole-half.md) | One whole half for each window | One spliced timeline; always one half; an election |
| [Where does a pair's window begin and end?](edges-of-a-pair.md) | At the points of the most preferred half that is running | One whole half also across a takeover; other edges for short ranges only |
| [What does a rule do when a late half catches up?](a-late-half.md) | It reaches back to the other half, where the shard has noted points behind the watermark | Reaching back from every late point; one span of lateness for each half |
| [How do all series of a target get the same half?](a-targets-half.md) | Series that begin or end read `up`, from a peer if need be; a rule passes over a late half | A hidden copy of `up` that chooses for every series |
| [When has a half of a pair missed a scrape?](a-pair-keeps-its-pace.md) | When the pair has kept its pace since; a series' siblings stand in for `up` | Five kinds of proof; the union of the halves for every selector |
| [Must a query read both halves of a healthy pair?](a-healthy-pair-reads-one-half.md) | No: a steady preferred half has the answer by definition | A shortcut that must equal a full read; notes on writing |
| [How do filters narrow a read?](narrowing-reads.md) | Disjoint selectors, each a task | Rewriting the query; a new format |
| [What is the `increase` of a subquery of deltas?](subqueries-of-deltas.md) | Move the function to the stored points | Adding up the samples |
| [Who learns that series were rejected?](rejected-series.md) | A leased note in the catalog | The settings alone; a series; the first partition |
| [How does history come in and leave?](import-and-export.md) | Prometheus's files and remote read, in parts of two hours | Its read-only database; text |
| [Where does metric metadata live?](metadata.md) | In the tenant's first partition | The catalog; memory; series |
| [How does the UI keep from showing what is not so?](the-ui-shows-what-is-true.md) | Strict durations, saves that remember their tries, and the whole view in the address | |
| [How does a graph show what to trust?](web-ui.md) | Hatching beyond the watermark, dashes if incomplete | |
| [Where do dashboards live?](dashboards.md) | In the tenant's first partition, converted at import | The catalog; the bucket; the foreign format |
| [How do existing agents get in?](agents.md) | gRPC, Datadog's routes, and Prometheus's names for OTLP | A label with the name as it was sent |
| [Where do a Datadog host's tags go?](host-tags-are-a-join.md) | They are joined as series are read, and a renamed series [is ended by what is stored](ending-by-what-is-stored.md) | Adding them at the intake |
| [What of rules that move from Prometheus?](moved-rule-groups.md) | A group declares its external labels | Two ways of guessing them |
| [When does a pair's series begin and end?](one-half-speaks-for-a-target.md) | One half speaks for the target, and [siblings are found by their times](siblings-by-their-times.md) | Each series by itself |
| [How is a pair made cheap to read?](cheap-pairs.md) | One verdict for many steps | A choice at every step |
| [Why did ordinary pages not arrive?](pages-that-did-not-arrive.md) | Defences that are tried with ordinary cases | Defences drawn round a hostile one |
| [How does a team get its first page?](a-first-page.md) | The time of a host's last sample, against a mark | `up == 0` |
| [And keep everything as code?](everything-as-code.md) | A folder is the unit | A list of files |
| [How does it learn what would have paged?](replay-and-history.md) | A replay in the client, with the ruler's code | A job in the ruler |
| [How do people sign in?](sign-in-and-several-tenants.md) | The ID token is the bearer | A session cookie; a token of our own |

## Where the time went

These follow a measurement, and each led to several smaller decisions.

- [The baseline](baseline.md): the first whole cluster (8d60165), which all later figures are measured against.
- [Fewer cores](cores.md): a longer beat and reading ahead, and reading requests together, which came out again (cc260e8).
- [A surge of writes](peak-ingest.md): why readers felt it, and why the page cache was not to blame (8e9a76c).
- [From 6 nodes to 1,000](scale.md): what gives way first at each size.
- [Less work for each write](write-path.md): keeping a target's series together, and why there is no cache of requests and no HTTP/2.
- [Harborlight on 96 cores](harborlight.md): how two thirds of it did, and what stops the rest.
- [The first attempt at that](harborlight-at-half.md), which held half.
- [A lane for plain writes](the-lane.md): a second front door, and one intake that pauses without a stack. [Connections that wait](resting-connections.md) keep no goroutine.
- [The cost of a request](the-cost-of-a-request.md) at full size is misses of the cache. [A server of our own for gRPC](a-server-for-grpc.md).
- [Cheaper ingest](cheaper-ingest.md): a request without a second goroutine, serial numbers in the log, half as many snapshots, and one feedback loop fewer.
- [Sweeps](sweeps.md) of small writes, [cheaper decoding](cheaper-decoding.md), [cheaper rounds of the log](cheap-rounds.md), and [snapshots that hold up nobody](snapshots-without-a-stall.md).
- All of Harborlight on 24 machines: [the first run](where-the-time-goes.md), [the second](where-the-time-goes-again.md), [with real traffic](harborlight-with-real-traffic.md), [with narrow tenants](harborlight-with-narrow-tenants.md), [twice the load](twice-harborlight.md), and [once more](harborlight-once-more.md).
- What each release cost: [the figures of 0.3](figures-of-0.3.md), [the fixes of version 11](what-the-fixes-of-version-11-cost.md), [narrow tenants and rows](the-cost-after-narrow-tenants.md), and [the figures of 0.5](figures-of-0.5.md).
- [An attempt whose code was lost](an-attempt-that-was-lost.md), and what its notes taught.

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
- [A benchmark that checks every answer](benchmarking.md), and its own mistakes. [An irregular fleet](irregular-fleet.md) for it, held against real senders.
- [A wide benchmark of reads](read-benchmark.md), and where it found us slow.
- [Earlier benchmarks](earlier-benchmarks.md): the baseline, the rivals, five kinds of fault, floods and overload, each on the commit of its day.
- [Failed runs that had no cause](failures-without-a-cause.md): three that were traced, and those that were not.
- [A crash in the race detector](fake-time-and-races.md) that was not bad luck.
- [Rules against Prometheus's rule manager](rules-against-prometheus.md), and [the faster write path against a model](checking-the-faster-writes.md).
- [A shorter CI](shorter-ci.md), and then [one pool for it](one-pool-for-ci.md).

## Bugs

A search of commit 18c2b0d for broken [promises](../test/promises/PROMISES.md) found 176 bugs, and attacks on their fixes found more. **[Read the overview first](the-bug-fixes.md):** the common causes, and what was tried for each bug that was open at 8159ec6b.

[Each bug has a page](bugs/README.md): how it showed, its cause, the fix and its cost, and how the fix was attacked.
The [known issues](../docs/known-issues.md) are those that are still open, in whole or in part. [Each changed fault test](changed-tests/README.md) has a page too.

### Checking the fixes

- [The exceptions for failed nodes](exceptions-for-failed-nodes.md): what is left of X3 to X8, and why.
- [Random edits under holds, and the pager against Alertmanager](edits-and-holds.md): two tests of what the simulation leaves out.
- [The exceptions about answers](exceptions-for-answers.md): X13, X16, X17 and X25 of the list of promises, and why some must stay.
- [The promise check after the fixes](promise-check-after-the-fixes.md): every run of both checkers, and what broke.
- [The promise check at version 4](promise-check-at-version-4.md): the same with new seeds, after the fixes that came with cluster version 4.
- [The promise check at version 5](promise-check-at-version-5.md): the same once more, with the stand-in at its full size, pairs through outages and an upgrade under faults.
- [The promise check at version 6](promise-check-at-version-6.md): every story on one commit, the broad ones again after the last fixes, and the marks of a recovery.
- [The promise check at version 7](promise-check-at-version-7.md): every story after that version's last fix, and the early runs before the first.
- [The promise check at version 8](promise-check-at-version-8.md): every story after that version's fixes, and before them what the last check had left out.
- [The promise check at version 9](promise-check-at-version-9.md): real senders through ordinary outages, and half of the stories.
- [The promise check with real senders](promise-check-with-real-senders.md): those outages as stories that are kept, the other half, and the new admission controller.
- [The promise check with sweeps](promise-check-with-sweeps.md): the same outages after the work on speed, a crowd of small writes, and a team's own controls.
- [The promise check of 0.4](promise-check-of-0.4.md), with what [the first](the-first-fixes-of-0.4.md), [second](the-second-fixes-of-0.4.md), [third](the-third-fixes-of-0.4.md) and [fourth](the-fourth-fixes-of-0.4.md) batches of fixes broke, and [the leads that were left](leads-of-0.4.md).
- [The promise check at version 11](promise-check-at-version-11.md): 1,300 tenants held at once, a leap of the date, a slow machine, and gaps that no node can see.
- [The promise check of 0.5](promise-check-of-0.5.md): nearly every story with narrow tenants, real senders, a standby, and why seed 93008 failed.
- [The outside check of 0.5](outside-check-of-0.5.md): promises that no record had covered, and six new bugs. [Its leads](leads-of-0.5.md), with those of two more checks.
- [The first fixes of 0.6](the-first-fixes-of-0.6.md): what attacks on them found, what is now worse, and what they cost.
- The promise checks of [the lane](promise-check-of-the-lane.md), and of [narrow tenants](promise-check-of-narrow-tenants.md).
- [The exceptions for senders](exceptions-for-senders.md): which of X1, X2, X9 to X12 and X15 are gone, and why the rest cannot go.
- [The other exceptions](exceptions-for-the-rest.md): X14, X18 to X24 and X26 to X29, and which have a fix left to try.
- [What the bug fixes cost in speed](cost-of-the-fixes.md): six runs of the stand-in, before and after, for each of five batches.
- [Running the tests again and again](steady-tests.md): the search for tests that fail by chance.
