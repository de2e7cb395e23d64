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

## Decisions

| Date | Page | Status |
|---|---|---|
| 2027-01-01 | [Simulating the way from agent to page](alert-simulation.md) | current |
| 2027-01-01 | [Six ways to ask several replicas, and then one](asking-replicas.md) | current |
| 2027-01-01 | [Backlogs, overload and who is to blame for a page](backlogs-and-overload.md) | partly replaced |
| 2027-01-01 | [A backup is files, a restore is writes](backups.md) | partly replaced |
| 2027-01-01 | [From a request to a log entry](batching.md) | partly replaced |
| 2027-01-01 | [A benchmark that checks every answer](benchmarking.md) | current |
| 2027-01-01 | [Templates that can't take a node down](bounded-templates.md) | current |
| 2027-01-01 | [A catalog that nothing waits for](catalog.md) | partly replaced |
| 2027-01-01 | [Cheaper ingest](cheaper-ingest.md) | current |
| 2027-01-01 | [Decimal chunks against XOR](chunks.md) | partly replaced |
| 2027-01-01 | [Which clock to believe](clocks.md) | partly replaced |
| 2027-01-01 | [Whose connection is closed?](connections.md) | current |
| 2027-01-01 | [Fewer cores at the stand-in](cores.md) | partly replaced |
| 2027-01-01 | [What a small rule costs](cost-of-a-rule.md) | current |
| 2027-01-01 | [What if a link is cut?](cut-links.md) | current |
| 2027-01-01 | [Dashboards under load](dashboards-under-load.md) | partly replaced |
| 2027-01-01 | [Where dashboards live, and whose format they have](dashboards.md) | current |
| 2027-01-01 | [How to delete from files that never change?](deleting.md) | current |
| 2027-01-01 | [Even nodes from the start](even-nodes.md) | partly replaced |
| 2027-01-01 | [A graph and a rule get the same bits](exact-answers.md) | current |
| 2027-01-01 | [A crash in the race detector that was not bad luck](fake-time-and-races.md) | current |
| 2027-01-01 | [Disks that forget, and replicas that start over](forgetful-disks.md) | partly replaced |
| 2027-01-01 | [Hedging on silence](hedging.md) | partly replaced |
| 2027-01-01 | [Where does history live?](history.md) | partly replaced |
| 2027-01-01 | [Weigh a request before parsing it](hostile-requests.md) | partly replaced |
| 2027-01-01 | [Bringing history in, and letting it leave](import-and-export.md) | partly replaced |
| 2027-01-01 | [Joins, subqueries and native histograms on the nodes](joins.md) | partly replaced |
| 2027-01-01 | [How to list labels among a million dead series?](label-listings.md) | current |
| 2027-01-01 | [Large scans, and what a results cache could gain](large-scans.md) | partly replaced |
| 2027-01-01 | [How long should an alert wait for its data?](late-data.md) | partly replaced |
| 2027-01-01 | [Reads that need no leader](leaderless-reads.md) | partly replaced |
| 2027-01-01 | [Limits and fair shares before the log](limits.md) | partly replaced |
| 2027-01-01 | [What if the load balancer is down?](load-balancer-down.md) | replaced |
| 2027-01-01 | [One host for 512 logs](log-host.md) | partly replaced |
| 2027-01-01 | [Ten minutes of overload, and a simpler queue](long-overloads.md) | partly replaced |
| 2027-01-01 | [Answers that were marked while a majority lived](marked-with-a-majority.md) | current |
| 2027-01-01 | [Who is a node, and where replicas go](membership.md) | partly replaced |
| 2027-01-01 | [Where metric metadata lives](metadata.md) | current |
| 2027-01-01 | [Calling things what the field calls them](names.md) | current |
| 2027-01-01 | [OTLP and line protocol](other-formats.md) | partly replaced |
| 2027-01-01 | [More writes than it can take, and a limit on memory that holds](overload.md) | replaced |
| 2027-01-01 | [A pager for each of 30,000 teams](pager.md) | current |
| 2027-01-01 | [Paging for a breach that is already over](paging-after-an-outage.md) | partly replaced |
| 2027-01-01 | [How does a pair of Prometheus servers count once?](pairs.md) | partly replaced |
| 2027-01-01 | [What a surge of writes does to readers](peak-ingest.md) | partly replaced |
| 2027-01-01 | [PromQL where the data is](push-down.md) | partly replaced |
| 2027-01-01 | [Large queries give way](query-floods.md) | replaced |
| 2027-01-01 | [A refusal must bring the data back](refusing.md) | current |
| 2027-01-01 | [Regular expressions, and other long work on few series](regular-expressions.md) | current |
| 2027-01-01 | [A point that comes twice is dropped when it is read](repeated-points.md) | partly replaced |
| 2027-01-01 | [What a tenant's rules may cost](rule-limits.md) | partly replaced |
| 2027-01-01 | [What rules cost when a node fails, and when they are loaded](rules-after-a-failure.md) | partly replaced |
| 2027-01-01 | [Whose fault is a rule's error?](rules-short-of-room.md) | current |
| 2027-01-01 | [Rules that read rules](rules-that-read-rules.md) | partly replaced |
| 2027-01-01 | [A sandbox for Prometheus's engine](sandbox.md) | current |
| 2027-01-01 | [One scheduler and one budget for memory](scheduler.md) | partly replaced |
| 2027-01-01 | [Scheduling 400,000 rules](scheduling-rules.md) | partly replaced |
| 2027-01-01 | [One index for a node, and an archive for the rest](series-index.md) | partly replaced |
| 2027-01-01 | [How does a sender get past the series limit?](series-limit.md) | current |
| 2027-01-01 | [Why should one sender's trouble delay every alert?](series-watermarks.md) | partly replaced |
| 2027-01-01 | [One program, one Raft log for each partition](shape.md) | partly replaced |
| 2027-01-01 | [The log's simulation, and what it found](simulation.md) | current |
| 2027-01-01 | [A leader on a bad link](slow-links.md) | current |
| 2027-01-01 | [Stopping a node so that nobody notices](stopping.md) | partly replaced |
| 2027-01-01 | [Where the last hour lives](the-last-hour.md) | partly replaced |
| 2027-01-01 | [A transport of our own](transport.md) | current |
| 2027-01-01 | [Requests that a starved node has not read](unread-requests.md) | partly replaced |
| 2027-01-01 | [What if a node cannot read its data?](unreadable-data.md) | current |
| 2027-01-01 | [How does a cluster move to a new release?](upgrades.md) | current |
| 2027-01-01 | [Where to keep usage that one can bill from](usage.md) | current |
| 2027-01-01 | [What a panel waits for](waiting-for-cores.md) | partly replaced |
| 2027-01-01 | [Which of the watermark's cases are needed?](watermark-cases.md) | partly replaced |
| 2027-01-01 | [Watermarks outside the model](watermarks.md) | partly replaced |
| 2027-01-01 | [A UI that shows how far to trust it](web-ui.md) | current |
| 2027-01-01 | [Widening a tenant without moving data](widening.md) | partly replaced |
| 2027-01-01 | [Less work for each write](write-path.md) | partly replaced |
| 2027-01-08 | [For how long is a late page shown?](a-committed-turn.md) | current |
| 2027-01-08 | [What does a rule do when a late half catches up?](a-late-half.md) | current |
| 2027-01-08 | [One admission controller](admission.md) | partly replaced |
| 2027-01-08 | [Letting in the agents that teams already run](agents.md) | partly replaced |
| 2027-01-08 | [Which alerts can fire while some of their series are awaited?](alerts-that-no-late-point-can-undo.md) | current |
| 2027-01-08 | [Trouble makes less work](calm-in-trouble.md) | current |
| 2027-01-08 | [Making pairs cheap to read](cheap-pairs.md) | partly replaced |
| 2027-01-08 | [Cheaper rounds of the log](cheap-rounds.md) | current |
| 2027-01-08 | [Cheaper decoding](cheaper-decoding.md) | partly replaced |
| 2027-01-08 | [A target's times and labels, once in a block](compact-blocks.md) | current |
| 2027-01-08 | [How does a team contain a burst without a person?](containing-a-burst.md) | partly replaced |
| 2027-01-08 | [A node's death and return](death-and-return.md) | current |
| 2027-01-08 | [Where does a pair's window begin and end?](edges-of-a-pair.md) | current |
| 2027-01-08 | [Finishing the wait by sources](finishing-the-wait-by-sources.md) | current |
| 2027-01-08 | [Who founds a cluster?](founding.md) | current |
| 2027-01-08 | [How do we keep every release's data, and drop its bugs?](full-stop.md) | current |
| 2027-01-08 | [Native histograms in columns](histograms-in-columns.md) | current |
| 2027-01-08 | [An irregular fleet for the benchmark](irregular-fleet.md) | current |
| 2027-01-08 | [The cluster judges its date, and not each sender](judging-the-date.md) | current |
| 2027-01-08 | [Keeping a rule's selection](kept-selections.md) | partly replaced |
| 2027-01-08 | [What undoes a resolution that arrives after its request was given up?](mending-a-late-resolution.md) | current |
| 2027-01-08 | [How do `extra_label` and `extra_filters[]` narrow a read?](narrowing-reads.md) | current |
| 2027-01-08 | [How does a team hear of the pages that are withheld?](notices-for-withheld-alerts.md) | partly replaced |
| 2027-01-08 | [Who commits a list of blocks: the log, or the bucket?](one-head-in-the-bucket.md) | partly replaced |
| 2027-01-08 | [What is paged after a recovery?](one-report-after-a-recovery.md) | partly replaced |
| 2027-01-08 | [Which of a pair's points does a query see?](one-whole-half.md) | partly replaced |
| 2027-01-08 | [What becomes of a window that a recording rule cannot finish?](owed-windows.md) | partly replaced |
| 2027-01-08 | [Pages that did not arrive, and files that were refused](pages-that-did-not-arrive.md) | current |
| 2027-01-08 | [What is paged when points are missing through Tidemark's fault?](pages-that-read-a-hole.md) | current |
| 2027-01-08 | [Panels of a held tenant](panels-of-a-held-tenant.md) | current |
| 2027-01-08 | [How does a team find what costs it?](query-insight-and-cost.md) | current |
| 2027-01-08 | [A wide benchmark of reads](read-benchmark.md) | current |
| 2027-01-08 | [Recording a loss must not cost tenants times history](recording-losses.md) | replaced |
| 2027-01-08 | [Who learns that series were rejected?](rejected-series.md) | current |
| 2027-01-08 | [How does a team learn what paged, or would have?](replay-and-history.md) | current |
| 2027-01-08 | [Replicas in a few sets of nodes](replica-sets.md) | current |
| 2027-01-08 | [The date alone decides nothing for good](running-time.md) | partly replaced |
| 2027-01-08 | [Telling a sender that its value was not kept](second-values.md) | partly replaced |
| 2027-01-08 | [How does a team change its settings without raising its own limits?](self-service.md) | current |
| 2027-01-08 | [Timelines in place of tiles](shared-timelines.md) | partly replaced |
| 2027-01-08 | [A shorter CI](shorter-ci.md) | partly replaced |
| 2027-01-08 | [How do people sign in, and read several tenants?](sign-in-and-several-tenants.md) | current |
| 2027-01-08 | [A snapshot that holds up nobody](snapshots-without-a-stall.md) | current |
| 2027-01-08 | [What is the `increase` of a subquery of deltas?](subqueries-of-deltas.md) | current |
| 2027-01-08 | [Serving small writes in sweeps](sweeps.md) | partly replaced |
| 2027-01-08 | [Deltas that add up, and retries that do not](tallies-of-deltas.md) | current |
| 2027-01-08 | [The coordinator's part of a query](the-coordinator.md) | current |
| 2027-01-08 | [How does the UI keep from showing what is not so?](the-ui-shows-what-is-true.md) | current |
| 2027-01-08 | [What 30,000 tenants cost, in health and without a zone](thirty-thousand-tenants.md) | current |
| 2027-01-08 | [Rates in vector instructions](vector-kernels.md) | current |
| 2027-01-08 | [Waiting by sources](waiting-by-sources.md) | partly replaced |
| 2027-01-08 | [Whose word says that an object is gone, and which bucket is meant?](what-a-bucket-says.md) | current |
| 2027-01-08 | [Which known limits of pages are faults?](what-is-left-of-pages.md) | current |
| 2027-01-09 | [Finding sites](finding-sites.md) | current |
| 2027-01-09 | [How can thousands of tenants be held without feeding the overload?](heartbeats-in-stages.md) | replaced |
| 2027-01-09 | [Muting by the time of the data](muting-by-the-time-of-the-data.md) | current |
| 2027-01-09 | [When does a pair's series begin and end?](one-half-speaks-for-a-target.md) | partly replaced |
| 2027-01-09 | [One host, or a site of many?](one-host-or-many.md) | current |
| 2027-01-09 | [Opening version 10, and deleting the writers of version 8](opening-version-10.md) | current |
| 2027-01-09 | [Queues in front of Tidemark](queues-in-front.md) | current |
| 2027-01-09 | [Restores and later edits](restores-and-edits.md) | current |
| 2027-01-09 | [Comparing rules with Prometheus's rule manager](rules-against-prometheus.md) | current |
| 2027-01-09 | [Senders that take turns](senders-that-take-turns.md) | undone |
| 2027-01-09 | [The assumptions that are left](the-assumptions-that-are-left.md) | current |
| 2027-01-09 | [A bound on revocation that does not stop partitions](token-lease.md) | current |
| 2027-01-09 | [Who votes on the date](who-votes-on-the-date.md) | partly replaced |
| 2027-01-10 | [How can a read be kept from forgetting its budget?](a-budget-is-a-parameter.md) | current |
| 2027-01-10 | [A chart that has run](a-chart-that-has-run.md) | current |
| 2027-01-10 | [A first page: "host is down" for a host that dies with its agent](a-first-page.md) | current |
| 2027-01-10 | [A healthy pair is its preferred server](a-healthy-pair-is-one-server.md) | current |
| 2027-01-10 | [Must a query read both halves of a healthy pair?](a-healthy-pair-reads-one-half.md) | current |
| 2027-01-10 | [A source with a name is always awaited](a-name-is-believed.md) | current |
| 2027-01-10 | [A storm of notifications needs few plans](a-pagers-storm.md) | current |
| 2027-01-10 | [When has a half of a pair missed a scrape?](a-pair-keeps-its-pace.md) | partly replaced |
| 2027-01-10 | [A target that is reloaded with other labels](a-reloaded-target.md) | current |
| 2027-01-10 | [A restore awaits each site](a-restore-awaits-each-site.md) | current |
| 2027-01-10 | [What does a rule cost once its tenant has one partition?](a-rule-on-its-own-node.md) | current |
| 2027-01-10 | [A server of our own for gRPC's port](a-server-for-grpc.md) | current |
| 2027-01-10 | [A target's labels are read once](a-target-is-read-once.md) | current |
| 2027-01-10 | [How do all series of a target get the same half?](a-targets-half.md) | partly replaced |
| 2027-01-10 | [Why were dashboards slow while a zone was dark?](a-zone-at-full-load.md) | current |
| 2027-01-10 | [What may a backlog take, and why does a flood's rate sink?](after-an-outage.md) | current |
| 2027-01-10 | [An import that exits with 0 has each point once](an-import-that-is-whole.md) | current |
| 2027-01-10 | [How does a heartbeat stay small when every tenant is in trouble?](bounded-heartbeats.md) | current |
| 2027-01-10 | [Comparing old points before the log](comparing-before-the-log.md) | current |
| 2027-01-10 | [A gap is confirmed before it changes an alert](confirmation.md) | partly replaced |
| 2027-01-10 | [Copying beside the rounds, a slice at a time](copying-beside-the-rounds.md) | current |
| 2027-01-10 | [Who may confirm a leap of the date?](each-source-confirms-a-leap.md) | current |
| 2027-01-10 | [Where does a series end when its host's tags rename it?](ending-by-what-is-stored.md) | current |
| 2027-01-10 | [Everything as code](everything-as-code.md) | current |
| 2027-01-10 | [A recorder that waits says what it has kept back](feeds.md) | current |
| 2027-01-10 | [Fencing by epochs](fencing-by-epochs.md) | current |
| 2027-01-10 | [What does following every sender cost, and should it go?](following-senders-cheaply.md) | current |
| 2027-01-10 | [History is not active](history-is-not-active.md) | current |
| 2027-01-10 | [Host tags are a join](host-tags-are-a-join.md) | current |
| 2027-01-10 | [Huge pages that last](huge-pages-that-last.md) | current |
| 2027-01-10 | [A late page that was muted throughout is kept from an outside Alertmanager](late-pages-that-were-muted.md) | current |
| 2027-01-10 | [One host that is a minute late changes no page and no record](late-samples.md) | current |
| 2027-01-10 | [A moved rule group says so](moved-rule-groups.md) | current |
| 2027-01-10 | [How many partitions should a tenant have?](narrow-tenants.md) | current |
| 2027-01-10 | [One pool for CI, filled by measured load](one-pool-for-ci.md) | current |
| 2027-01-10 | [Can a small panel take one round trip?](one-round-trip.md) | current |
| 2027-01-10 | [One source of a host's tags](one-source-of-host-tags.md) | current |
| 2027-01-10 | [A series has one writer](one-writer.md) | replaced |
| 2027-01-10 | [A recovery is a state with an end](open-recoveries.md) | current |
| 2027-01-10 | [Every outgoing call goes by HTTP/1.1](outgoing-calls.md) | current |
| 2027-01-10 | [How does an overload end by itself, and a slow machine slow nobody else?](overloads-that-end.md) | partly replaced |
| 2027-01-10 | [How does the loss of one node cost its bystanders nothing?](reading-ahead.md) | partly replaced |
| 2027-01-10 | [Which kinds of query still lose to the peer?](reads-by-kind.md) | partly replaced |
| 2027-01-10 | [Why are a narrow tenant's large panels slower, and what do reads cost at full size?](reads-of-a-narrow-tenant.md) | current |
| 2027-01-10 | [A standby cluster that can take over](regions.md) | partly replaced |
| 2027-01-10 | [Connections that wait](resting-connections.md) | current |
| 2027-01-10 | [A restored cluster takes its senders' tokens, and waits for those senders](restored-tokens.md) | current |
| 2027-01-10 | [Rights that have ended](rights-that-have-ended.md) | current |
| 2027-01-10 | [When may a resharding begin?](room-for-resharding.md) | current |
| 2027-01-10 | [What bounds the memory that a node cannot refuse by itself?](room-for-tenants-and-absent-followers.md) | current |
| 2027-01-10 | [Rows in memory, and no shapes on the wire](rows.md) | current |
| 2027-01-10 | [Must every node hold all rules?](rules-on-the-shelf.md) | current |
| 2027-01-10 | [Rules owe the lost time](rules-owe-the-lost-time.md) | current |
| 2027-01-10 | [What do real rules cost?](rules-that-keep-their-windows.md) | current |
| 2027-01-10 | [A second writer is stored apart](second-writers-apart.md) | current |
| 2027-01-10 | [Series budgets by label](series-budgets.md) | current |
| 2027-01-10 | [What may a recording rule write while a gap that it read is unconfirmed?](short-records.md) | partly replaced |
| 2027-01-10 | [How does a series of a large metric find the one that it replaces?](siblings-by-their-times.md) | current |
| 2027-01-10 | [When has a slow node missed a sender?](slow-handshakes.md) | current |
| 2027-01-10 | [How long a notification may take](slow-receivers.md) | current |
| 2027-01-10 | [What does a flood get, and what do dashboards keep?](spare-capacity.md) | current |
| 2027-01-10 | [How is a large panel refreshed cheaply through any node?](standing-panels.md) | current |
| 2027-01-10 | [The cost of a request](the-cost-of-a-request.md) | current |
| 2027-01-10 | [What becomes of the gaps that version 8 left in recorded series?](the-gaps-of-version-8.md) | current |
| 2027-01-10 | [A lane for plain writes](the-lane.md) | current |
| 2027-01-10 | [An oracle for mutes](the-oracle-of-mutes.md) | current |
| 2027-01-10 | [Can overdue series take the place of following every sender?](the-sweep-for-gaps.md) | undone |
| 2027-01-10 | [Version 8 leaves the bucket's protocol](version-8-leaves-the-bucket.md) | current |
| 2027-01-10 | [How does the work for held tenants give way on a full node?](waiting-gives-way.md) | current |
| 2027-01-10 | [A look blames late samples only for what nothing else explains](what-a-look-may-blame.md) | current |
| 2027-01-10 | [What a copy and a takeover keep](what-a-takeover-keeps.md) | current |
| 2027-01-10 | [What each tenant costs](what-a-tenant-costs.md) | current |
| 2027-01-10 | [What may waiting cost the ruler, and who is told?](what-waiting-costs-the-ruler.md) | current |
| 2027-01-10 | [What can vouch for a disk when its whole machine may have been rolled back?](witnesses-of-a-disk.md) | current |

## Records of runs, checks and reviews

| Date | Page | Status |
|---|---|---|
| 2027-01-01 | [The baseline](baseline.md) | current |
| 2027-01-01 | [Fault tests that were changed after they failed](changed-fault-tests.md) | current |
| 2027-01-01 | [Checking the promises of the pager, dashboards, history and the rest](checking-the-promises.md) | replaced |
| 2027-01-01 | [Early watermarks on crowded cores](crowded-cores.md) | current |
| 2027-01-01 | [Earlier benchmarks](earlier-benchmarks.md) | replaced |
| 2027-01-01 | [Fault testing: how the promises are checked, and what the checks found](fault-testing.md) | current |
| 2027-01-01 | [A fifth attack: on the defences that were rewritten](fifth-attack.md) | current |
| 2027-01-01 | [Pages that are held up, and a second reading of the pager](fourth-attack.md) | current |
| 2027-01-01 | [Half of Harborlight on 96 cores](harborlight-at-half.md) | replaced |
| 2027-01-01 | [Harborlight on 96 cores](harborlight.md) | replaced |
| 2027-01-01 | [Hours of faults](long-runs.md) | current |
| 2027-01-01 | [Measuring how late pages are](measuring-page-delay.md) | partly replaced |
| 2027-01-01 | [A newcomer follows the docs](newcomer.md) | current |
| 2027-01-01 | [What grows with the cluster](scale.md) | current |
| 2027-01-01 | [Attacking the safety fixes afresh](second-attack.md) | partly replaced |
| 2027-01-01 | [Taking stock](taking-stock.md) | current |
| 2027-01-01 | [Attacking the new surface](third-attack.md) | current |
| 2027-01-02 | [What the bug fixes cost in speed](cost-of-the-fixes.md) | current |
| 2027-01-02 | [Random edits under holds, and the pager against Alertmanager](edits-and-holds.md) | current |
| 2027-01-02 | [The exceptions about answers](exceptions-for-answers.md) | current |
| 2027-01-02 | [The exceptions for failed nodes](exceptions-for-failed-nodes.md) | current |
| 2027-01-02 | [The exceptions for senders](exceptions-for-senders.md) | current |
| 2027-01-02 | [The other exceptions](exceptions-for-the-rest.md) | current |
| 2027-01-02 | [Failed runs that had no cause](failures-without-a-cause.md) | current |
| 2027-01-02 | [The promise check after the fixes](promise-check-after-the-fixes.md) | replaced |
| 2027-01-02 | [The promise check at version 4](promise-check-at-version-4.md) | replaced |
| 2027-01-02 | [The promise check at version 5](promise-check-at-version-5.md) | replaced |
| 2027-01-02 | [The promise check at version 6](promise-check-at-version-6.md) | replaced |
| 2027-01-02 | [Running the tests again and again](steady-tests.md) | current |
| 2027-01-02 | [The bug fixes: what was wrong, and what still is](the-bug-fixes.md) | partly replaced |
| 2027-01-03 | [The promise check at version 7](promise-check-at-version-7.md) | replaced |
| 2027-01-03 | [The promise check at version 8](promise-check-at-version-8.md) | replaced |
| 2027-01-08 | [A first attempt at cheaper writes and reads, whose code was lost](an-attempt-that-was-lost.md) | undone |
| 2027-01-08 | [Checking the faster write path against a model](checking-the-faster-writes.md) | current |
| 2027-01-08 | [The figures of 0.3](figures-of-0.3.md) | replaced |
| 2027-01-08 | [Which limits of storage can lose data?](judging-the-storage-limits.md) | current |
| 2027-01-08 | [The promise check at version 9](promise-check-at-version-9.md) | replaced |
| 2027-01-08 | [The promise check with real senders](promise-check-with-real-senders.md) | replaced |
| 2027-01-08 | [The promise check with sweeps](promise-check-with-sweeps.md) | replaced |
| 2027-01-09 | [Leads that the tests of 0.4 left](leads-of-0.4.md) | current |
| 2027-01-09 | [Checking the promises during the fixes of 0.4](promise-check-of-0.4.md) | replaced |
| 2027-01-09 | [The first fixes of 0.4, and what they cost](the-first-fixes-of-0.4.md) | current |
| 2027-01-09 | [The fourth fixes of 0.4, and what is left](the-fourth-fixes-of-0.4.md) | current |
| 2027-01-09 | [The second fixes of 0.4, and what they cost](the-second-fixes-of-0.4.md) | current |
| 2027-01-09 | [The third fixes of 0.4, and what they cost](the-third-fixes-of-0.4.md) | current |
| 2027-01-10 | [A newcomer's walk through the manual](a-newcomers-walk.md) | current |
| 2027-01-10 | [The figures of 0.5](figures-of-0.5.md) | current |
| 2027-01-10 | [Does Harborlight hold through a dark zone on the final design, and does twice the load?](harborlight-once-more.md) | current |
| 2027-01-10 | [Does Harborlight hold through each failure, now that tenants are narrow?](harborlight-with-narrow-tenants.md) | current |
| 2027-01-10 | [Does Harborlight hold with irregular senders and real rules?](harborlight-with-real-traffic.md) | replaced |
| 2027-01-10 | [Leads of the outside checks of 0.5](leads-of-0.5.md) | current |
| 2027-01-10 | [The outside check of 0.5](outside-check-of-0.5.md) | current |
| 2027-01-10 | [The outside check of the first fixes of 0.6](outside-check-of-the-first-fixes-of-0.6.md) | current |
| 2027-01-10 | [The promise check at version 11](promise-check-at-version-11.md) | replaced |
| 2027-01-10 | [The promise check of 0.5](promise-check-of-0.5.md) | current |
| 2027-01-10 | [The promise check of narrow tenants](promise-check-of-narrow-tenants.md) | current |
| 2027-01-10 | [The promise check of the lane](promise-check-of-the-lane.md) | current |
| 2027-01-10 | [What do narrow tenants, rows and the cheaper request save together?](the-cost-after-narrow-tenants.md) | current |
| 2027-01-10 | [The first fixes of 0.6](the-first-fixes-of-0.6.md) | current |
| 2027-01-10 | [The second fixes of 0.6](the-second-fixes-of-0.6.md) | current |
| 2027-01-10 | [What stops twice Harborlight, and does real traffic now survive a dark zone?](twice-harborlight.md) | partly replaced |
| 2027-01-10 | [Approaches that failed more than once](what-failed-more-than-once.md) | current |
| 2027-01-10 | [What the fixes of version 11 cost](what-the-fixes-of-version-11-cost.md) | current |
| 2027-01-10 | [Does Harborlight hold with a zone dark, now that its first bottlenecks are mended?](where-the-time-goes-again.md) | replaced |
| 2027-01-10 | [Where does the time go when all of Harborlight runs on 24 machines?](where-the-time-goes.md) | partly replaced |
