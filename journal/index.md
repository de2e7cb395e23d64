# Every page of the journal

[The guide](README.md) says where to start. [Bugs](bugs/README.md) and [changed fault tests](changed-tests/README.md) have their own lists.

Each page has its date and status under its title. The date is that of the page's first commit. The rest of the page is left as it was written, so its "now" is of that time.

| The line under the title | Means |
|---|---|
| `Date: 2027-01-10. Status: current.` | A decision that still stands |
| `Status: current, but ...` | The part that it names has been replaced, and it links to the replacement |
| `Status: replaced by ...` | The linked design has taken its place |
| `Status: undone in COMMIT.` | It was built and taken out again |
| `Date: 2027-01-10. Kind: record. Status: ...` | A record of runs, a check or a review. It is true of the commits that it names, and counts as replaced once the same has been done again |

<!-- `make docs` writes the rest from the journal's pages. -->

- [A chart that has run](a-chart-that-has-run.md)
- [For how long is a late page shown?](a-committed-turn.md)
- [A first page: "host is down" for a host that dies with its agent](a-first-page.md)
- [Must a query read both halves of a healthy pair?](a-healthy-pair-reads-one-half.md)
- [What does a rule do when a late half catches up?](a-late-half.md)
- [When has a half of a pair missed a scrape?](a-pair-keeps-its-pace.md)
- [What does a rule cost once its tenant has one partition?](a-rule-on-its-own-node.md)
- [A server of our own for gRPC's port](a-server-for-grpc.md)
- [How do all series of a target get the same half?](a-targets-half.md)
- [Why were dashboards slow while a zone was dark?](a-zone-at-full-load.md)
- [One admission controller](admission.md)
- [Letting in the agents that teams already run](agents.md)
- [Simulating the way from agent to page](alert-simulation.md)
- [Which alerts can fire while some of their series are awaited?](alerts-that-no-late-point-can-undo.md)
- [A first attempt at cheaper writes and reads, whose code was lost](an-attempt-that-was-lost.md)
- [An import that exits with 0 has each point once](an-import-that-is-whole.md)
- [Six ways to ask several replicas, and then one](asking-replicas.md)
- [Backlogs, overload and who is to blame for a page](backlogs-and-overload.md)
- [A backup is files, a restore is writes](backups.md)
- [The baseline](baseline.md)
- [From a request to a log entry](batching.md)
- [A benchmark that checks every answer](benchmarking.md)
- [How does a heartbeat stay small when every tenant is in trouble?](bounded-heartbeats.md)
- [Templates that can't take a node down](bounded-templates.md)
- [Trouble makes less work](calm-in-trouble.md)
- [A catalog that nothing waits for](catalog.md)
- [Fault tests that were changed after they failed](changed-fault-tests.md)
- [Making pairs cheap to read](cheap-pairs.md)
- [Cheaper rounds of the log](cheap-rounds.md)
- [Cheaper decoding](cheaper-decoding.md)
- [Cheaper ingest](cheaper-ingest.md)
- [Checking the faster write path against a model](checking-the-faster-writes.md)
- [Checking the promises of the pager, dashboards, history and the rest](checking-the-promises.md)
- [Decimal chunks against XOR](chunks.md)
- [Which clock to believe](clocks.md)
- [A target's times and labels, once in a block](compact-blocks.md)
- [Comparing old points before the log](comparing-before-the-log.md)
- [A gap is confirmed before it changes an alert](confirmation.md)
- [Whose connection is closed?](connections.md)
- [How does a team contain a burst without a person?](containing-a-burst.md)
- [Fewer cores at the stand-in](cores.md)
- [What a small rule costs](cost-of-a-rule.md)
- [What the bug fixes cost in speed](cost-of-the-fixes.md)
- [Early watermarks on crowded cores](crowded-cores.md)
- [What if a link is cut?](cut-links.md)
- [Dashboards under load](dashboards-under-load.md)
- [Where dashboards live, and whose format they have](dashboards.md)
- [A node's death and return](death-and-return.md)
- [How to delete from files that never change?](deleting.md)
- [Who may confirm a leap of the date?](each-source-confirms-a-leap.md)
- [Earlier benchmarks](earlier-benchmarks.md)
- [Where does a pair's window begin and end?](edges-of-a-pair.md)
- [Random edits under holds, and the pager against Alertmanager](edits-and-holds.md)
- [Where does a series end when its host's tags rename it?](ending-by-what-is-stored.md)
- [Even nodes from the start](even-nodes.md)
- [Everything as code](everything-as-code.md)
- [A graph and a rule get the same bits](exact-answers.md)
- [The exceptions about answers](exceptions-for-answers.md)
- [The exceptions for failed nodes](exceptions-for-failed-nodes.md)
- [The exceptions for senders](exceptions-for-senders.md)
- [The other exceptions](exceptions-for-the-rest.md)
- [Failed runs that had no cause](failures-without-a-cause.md)
- [A crash in the race detector that was not bad luck](fake-time-and-races.md)
- [Fault testing: how the promises are checked, and what the checks found](fault-testing.md)
- [A fifth attack: on the defences that were rewritten](fifth-attack.md)
- [The figures of 0.3](figures-of-0.3.md)
- [Finding sites](finding-sites.md)
- [Finishing the wait by sources](finishing-the-wait-by-sources.md)
- [What does following every sender cost, and should it go?](following-senders-cheaply.md)
- [Disks that forget, and replicas that start over](forgetful-disks.md)
- [Who founds a cluster?](founding.md)
- [Pages that are held up, and a second reading of the pager](fourth-attack.md)
- [How do we keep every release's data, and drop its bugs?](full-stop.md)
- [Half of Harborlight on 96 cores](harborlight-at-half.md)
- [Does Harborlight hold through a dark zone on the final design, and does twice the load?](harborlight-once-more.md)
- [Does Harborlight hold through each failure, now that tenants are narrow?](harborlight-with-narrow-tenants.md)
- [Does Harborlight hold with irregular senders and real rules?](harborlight-with-real-traffic.md)
- [Harborlight on 96 cores](harborlight.md)
- [How can thousands of tenants be held without feeding the overload?](heartbeats-in-stages.md)
- [Hedging on silence](hedging.md)
- [Native histograms in columns](histograms-in-columns.md)
- [History is not active](history-is-not-active.md)
- [Where does history live?](history.md)
- [Host tags are a join](host-tags-are-a-join.md)
- [Weigh a request before parsing it](hostile-requests.md)
- [Huge pages that last](huge-pages-that-last.md)
- [Bringing history in, and letting it leave](import-and-export.md)
- [An irregular fleet for the benchmark](irregular-fleet.md)
- [Joins, subqueries and native histograms on the nodes](joins.md)
- [The cluster judges its date, and not each sender](judging-the-date.md)
- [Which limits of storage can lose data?](judging-the-storage-limits.md)
- [Keeping a rule's selection](kept-selections.md)
- [How to list labels among a million dead series?](label-listings.md)
- [Large scans, and what a results cache could gain](large-scans.md)
- [How long should an alert wait for its data?](late-data.md)
- [Reads that need no leader](leaderless-reads.md)
- [Leads that the tests of 0.4 left](leads-of-0.4.md)
- [Limits and fair shares before the log](limits.md)
- [What if the load balancer is down?](load-balancer-down.md)
- [One host for 512 logs](log-host.md)
- [Ten minutes of overload, and a simpler queue](long-overloads.md)
- [Hours of faults](long-runs.md)
- [Answers that were marked while a majority lived](marked-with-a-majority.md)
- [Measuring how late pages are](measuring-page-delay.md)
- [Who is a node, and where replicas go](membership.md)
- [What undoes a resolution that arrives after its request was given up?](mending-a-late-resolution.md)
- [Where metric metadata lives](metadata.md)
- [A moved rule group says so](moved-rule-groups.md)
- [Muting by the time of the data](muting-by-the-time-of-the-data.md)
- [Calling things what the field calls them](names.md)
- [How many partitions should a tenant have?](narrow-tenants.md)
- [How do `extra_label` and `extra_filters[]` narrow a read?](narrowing-reads.md)
- [A newcomer follows the docs](newcomer.md)
- [How does a team hear of the pages that are withheld?](notices-for-withheld-alerts.md)
- [When does a pair's series begin and end?](one-half-speaks-for-a-target.md)
- [Who commits a list of blocks: the log, or the bucket?](one-head-in-the-bucket.md)
- [One host, or a site of many?](one-host-or-many.md)
- [One pool for CI, filled by measured load](one-pool-for-ci.md)
- [What is paged after a recovery?](one-report-after-a-recovery.md)
- [Can a small panel take one round trip?](one-round-trip.md)
- [Which of a pair's points does a query see?](one-whole-half.md)
- [A series has one writer](one-writer.md)
- [A recovery is a state with an end](open-recoveries.md)
- [Opening version 10, and deleting the writers of version 8](opening-version-10.md)
- [OTLP and line protocol](other-formats.md)
- [More writes than it can take, and a limit on memory that holds](overload.md)
- [How does an overload end by itself, and a slow machine slow nobody else?](overloads-that-end.md)
- [What becomes of a window that a recording rule cannot finish?](owed-windows.md)
- [A pager for each of 30,000 teams](pager.md)
- [Pages that did not arrive, and files that were refused](pages-that-did-not-arrive.md)
- [What is paged when points are missing through Tidemark's fault?](pages-that-read-a-hole.md)
- [Paging for a breach that is already over](paging-after-an-outage.md)
- [How does a pair of Prometheus servers count once?](pairs.md)
- [Panels of a held tenant](panels-of-a-held-tenant.md)
- [What a surge of writes does to readers](peak-ingest.md)
- [The promise check after the fixes](promise-check-after-the-fixes.md)
- [The promise check at version 11](promise-check-at-version-11.md)
- [The promise check at version 4](promise-check-at-version-4.md)
- [The promise check at version 5](promise-check-at-version-5.md)
- [The promise check at version 6](promise-check-at-version-6.md)
- [The promise check at version 7](promise-check-at-version-7.md)
- [The promise check at version 8](promise-check-at-version-8.md)
- [The promise check at version 9](promise-check-at-version-9.md)
- [Checking the promises during the fixes of 0.4](promise-check-of-0.4.md)
- [The promise check of narrow tenants](promise-check-of-narrow-tenants.md)
- [The promise check of the lane](promise-check-of-the-lane.md)
- [The promise check with real senders](promise-check-with-real-senders.md)
- [The promise check with sweeps](promise-check-with-sweeps.md)
- [PromQL where the data is](push-down.md)
- [Large queries give way](query-floods.md)
- [How does a team find what costs it?](query-insight-and-cost.md)
- [Queues in front of Tidemark](queues-in-front.md)
- [A wide benchmark of reads](read-benchmark.md)
- [How does the loss of one node cost its bystanders nothing?](reading-ahead.md)
- [Which kinds of query still lose to the peer?](reads-by-kind.md)
- [Recording a loss must not cost tenants times history](recording-losses.md)
- [A refusal must bring the data back](refusing.md)
- [A standby cluster that can take over](regions.md)
- [Regular expressions, and other long work on few series](regular-expressions.md)
- [Who learns that series were rejected?](rejected-series.md)
- [A point that comes twice is dropped when it is read](repeated-points.md)
- [How does a team learn what paged, or would have?](replay-and-history.md)
- [Replicas in a few sets of nodes](replica-sets.md)
- [Connections that wait](resting-connections.md)
- [A restored cluster takes its senders' tokens, and waits for those senders](restored-tokens.md)
- [Restores and later edits](restores-and-edits.md)
- [Rows in memory, and no shapes on the wire](rows.md)
- [What a tenant's rules may cost](rule-limits.md)
- [What rules cost when a node fails, and when they are loaded](rules-after-a-failure.md)
- [Comparing rules with Prometheus's rule manager](rules-against-prometheus.md)
- [Must every node hold all rules?](rules-on-the-shelf.md)
- [Rules owe the lost time](rules-owe-the-lost-time.md)
- [Whose fault is a rule's error?](rules-short-of-room.md)
- [What do real rules cost?](rules-that-keep-their-windows.md)
- [Rules that read rules](rules-that-read-rules.md)
- [The date alone decides nothing for good](running-time.md)
- [A sandbox for Prometheus's engine](sandbox.md)
- [What grows with the cluster](scale.md)
- [One scheduler and one budget for memory](scheduler.md)
- [Scheduling 400,000 rules](scheduling-rules.md)
- [Attacking the safety fixes afresh](second-attack.md)
- [Telling a sender that its value was not kept](second-values.md)
- [How does a team change its settings without raising its own limits?](self-service.md)
- [Senders that take turns](senders-that-take-turns.md)
- [Series budgets by label](series-budgets.md)
- [One index for a node, and an archive for the rest](series-index.md)
- [How does a sender get past the series limit?](series-limit.md)
- [Why should one sender's trouble delay every alert?](series-watermarks.md)
- [One program, one Raft log for each partition](shape.md)
- [Timelines in place of tiles](shared-timelines.md)
- [What may a recording rule write while a gap that it read is unconfirmed?](short-records.md)
- [A shorter CI](shorter-ci.md)
- [How does a series of a large metric find the one that it replaces?](siblings-by-their-times.md)
- [How do people sign in, and read several tenants?](sign-in-and-several-tenants.md)
- [The log's simulation, and what it found](simulation.md)
- [A leader on a bad link](slow-links.md)
- [A snapshot that holds up nobody](snapshots-without-a-stall.md)
- [What does a flood get, and what do dashboards keep?](spare-capacity.md)
- [How is a large panel refreshed cheaply through any node?](standing-panels.md)
- [Running the tests again and again](steady-tests.md)
- [Stopping a node so that nobody notices](stopping.md)
- [What is the `increase` of a subquery of deltas?](subqueries-of-deltas.md)
- [Serving small writes in sweeps](sweeps.md)
- [Taking stock](taking-stock.md)
- [Deltas that add up, and retries that do not](tallies-of-deltas.md)
- [The assumptions that are left](the-assumptions-that-are-left.md)
- [The bug fixes: what was wrong, and what still is](the-bug-fixes.md)
- [The coordinator's part of a query](the-coordinator.md)
- [What do narrow tenants, rows and the cheaper request save together?](the-cost-after-narrow-tenants.md)
- [The cost of a request](the-cost-of-a-request.md)
- [The first fixes of 0.4, and what they cost](the-first-fixes-of-0.4.md)
- [The fourth fixes of 0.4, and what is left](the-fourth-fixes-of-0.4.md)
- [What becomes of the gaps that version 8 left in recorded series?](the-gaps-of-version-8.md)
- [A lane for plain writes](the-lane.md)
- [Where the last hour lives](the-last-hour.md)
- [The second fixes of 0.4, and what they cost](the-second-fixes-of-0.4.md)
- [Can overdue series take the place of following every sender?](the-sweep-for-gaps.md)
- [The third fixes of 0.4, and what they cost](the-third-fixes-of-0.4.md)
- [How does the UI keep from showing what is not so?](the-ui-shows-what-is-true.md)
- [Attacking the new surface](third-attack.md)
- [What 30,000 tenants cost, in health and without a zone](thirty-thousand-tenants.md)
- [A bound on revocation that does not stop partitions](token-lease.md)
- [A transport of our own](transport.md)
- [What stops twice Harborlight, and does real traffic now survive a dark zone?](twice-harborlight.md)
- [Requests that a starved node has not read](unread-requests.md)
- [What if a node cannot read its data?](unreadable-data.md)
- [How does a cluster move to a new release?](upgrades.md)
- [Where to keep usage that one can bill from](usage.md)
- [Rates in vector instructions](vector-kernels.md)
- [Version 8 leaves the bucket's protocol](version-8-leaves-the-bucket.md)
- [Waiting by sources](waiting-by-sources.md)
- [What a panel waits for](waiting-for-cores.md)
- [Which of the watermark's cases are needed?](watermark-cases.md)
- [Watermarks outside the model](watermarks.md)
- [A UI that shows how far to trust it](web-ui.md)
- [Whose word says that an object is gone, and which bucket is meant?](what-a-bucket-says.md)
- [What each tenant costs](what-a-tenant-costs.md)
- [Which known limits of pages are faults?](what-is-left-of-pages.md)
- [What the fixes of version 11 cost](what-the-fixes-of-version-11-cost.md)
- [What may waiting cost the ruler, and who is told?](what-waiting-costs-the-ruler.md)
- [Does Harborlight hold with a zone dark, now that its first bottlenecks are mended?](where-the-time-goes-again.md)
- [Where does the time go when all of Harborlight runs on 24 machines?](where-the-time-goes.md)
- [Who votes on the date](who-votes-on-the-date.md)
- [Widening a tenant without moving data](widening.md)
- [Less work for each write](write-path.md)
