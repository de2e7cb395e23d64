# Fine print: the changelog

Every change of 0.1.0 and 0.2.0, the bug fixes of 0.3.0, and the longer lists of 0.5.0. [The changelog](../../CHANGELOG.md) has what most users notice.

## 0.5.0-dev

### Changed in 0.5.0

- [Get started](../../docs/hosts.md) and `tidemark starter` set up an agent, a dashboard and `HostDown`. The Hosts page and `tidemark hosts` list and retire hosts. A receiver has a form and a test.
- [`tidemark apply DIR` and `diff DIR`](../../docs/as-code.md) cover rules, dashboards, the pager and settings. `tidemark rules test` runs promtool's tests.
- A series takes a quarter less memory, because those of one target share what they have in common.
- Once finalized, `tidemark follow` makes a cluster [a standby of another](../../docs/regions.md), and `tidemark promote` has it take over.
- [Usage is kept by the hour](../../docs/usage.md#by-the-hour), with points read and processor seconds, rules included. `tidemark tenant usage --top 10` and the Tenants page rank by it, and the new scope `usage` may read it.
- The Alerts page folds the quiet rules and links runbooks. A team sees no tab that it cannot open, and imported tables keep their columns' names.
- The [Helm chart](../../docs/kubernetes.md) has a ServiceMonitor, and steps for growing the disks.
- [`series_budgets`](../../docs/teams.md#series-budgets) caps the series of each job, or of any label's value, with a dry run, `tidemark budgets` and a notice at 80%.
- Once finalized, a new tenant [starts on one partition](../../docs/operating.md#resharding-a-tenant), not 8, and widens as it grows. `max_alert_state_bytes` is for each partition, so raise it for a new tenant with very many alerts. `tidemark tenant set _default partitions=8` keeps the old width.
- A node keeps in memory only the rules of the tenants whose groups it may evaluate. Once finalized, new and edited groups are stored compressed, so [more fit](../../docs/rules.md#limits).
- [Rules with long windows or an `and`](../../docs/rules.md#what-keeps-a-rule-cheap), such as burn rates, read far fewer points. Nodes use up to a 32nd of `--memory` for that.
- Once finalized, a small panel takes one round trip between nodes, and not two.
- Once finalized, [a large panel is refreshed cheaply](../../docs/querying.md#refreshed-panels) through any node, and not only through one that has answered it before. Nodes use up to a 64th of `--memory` for that.
- A selector such as `pod=~"checkout-.*"` no longer looks at every value of a label that has many.
- `histogram_count`, `histogram_sum`, `histogram_avg`, `histogram_fraction` and the deviations of a sum of native histograms take less time. Once finalized, so does a quantile of each series, which also needs far less memory.
- Variables and narrow panels that recur are much quicker in a tenant with many series that have ended.
- The operator gets one [`TidemarkManyTenantsDelayed`](../../docs/on-call.md#tidemarkalertsdelayed) when many tenants wait for one cause. Route it, since it has no `tenant`.
- `tidemark-lab bench` runs [on many machines](../../docs/benchmarks.md#on-many-machines) by one timetable, and `bench merge` makes one report of where the time went.
- A gap that cluster version 8 left in a recorded metric no longer suspends the rules that read it. It holds the pages that it may cause, for two hours at most, as lost points do.
- After nodes are lost, an alerting rule without a result is read once and on time, and needs no early pass. `tidemark_rule_reads_ahead_total` counts those.
- While a slow intake holds all tenants, alerts whose own series are whole still page. Dashboards' checks for late series have a budget on each node.
- A single node whose flags name other nodes or a `--cluster-id` waits for a member, or for `tidemark init --grow`, unless it has last run alone on that machine (L380).
- The Helm chart has the value [`zones`](../../docs/kubernetes.md#zones). `tidemark status` warns if nodes name no zone or have no `--alertmanager`, and exits with 3 if the bucket has never worked.
- The Helm chart has no job that founds the cluster, since a tool could run that again. Run the `tidemark init` that the installation prints. `init` refuses a `--bucket` that has a cluster or cannot be listed, unless you add `--beside` (D562).
- Early passes and the checks for `TidemarkAlertsDelayed` have [a fixed part of each node](../../docs/sharing.md#early-passes-and-notices). While thousands of tenants are held, their early pages and notices can come later.
- A crowded node takes less processor time for each small write. `tidemark_intake_lane_requests_total` counts those that take the cheapest path.
- Small writes over gRPC take less processor time.
- An agent's connection takes a ninth of the memory between its writes, or a third with TLS, so a node [keeps more of them open](../../docs/sharing.md#connections).
- `tidemark_processor_seconds_total` says [what a node spends its processors on](../../docs/sharing.md#what-the-processors-are-spent-on).
- New tenants spell Datadog's names and tags as Datadog does, so `Env:Prod` is `env="prod"`. An older tenant asks for that with `datadog_normalize_names=true`.
- A [recovery](../../docs/backup.md#an-open-recovery) stays open until you set `loss_accepted_until`. Meanwhile recording rules and the alerts on their series wait, and deletions of series get 409. The setting is refused for a future time, and while points that are set aside have not been restored, unless you add `--discard`. Those points then leave the bucket.
- A restore no longer deletes or replaces any record, and `/api/v1/rules` no longer has `provisional_from`.
- Answers are marked until you set `loss_accepted_until` after `restore --from-bucket` into another cluster, and after a lost block is given up.
- A node whose machine is slow [is given less to do](../../docs/sharing.md#a-slow-machine), and `tidemark status` names it. Have HAProxy follow the new `/-/weight`, as `deploy/haproxy.cfg` does.
- In a lasting overload, a write that would wait over 2 s is refused at once, and not after 4 s.
- A write with an unknown token of the issued form gets 503, and not 401, from a cluster that has no confirmed token with the `write` scope.
- `tidemark init --from BACKUP` founds a cluster that takes no point before its tenants have their settings (T231).
- A restored tenant's rules [wait for its senders](../../docs/backup.md#the-wait-for-the-senders), so healthy hosts do not page. `tidemark release` ends the wait.
- Backups and the bucket hold tokens' hashes, and a restore [brings the tokens back](../../docs/backup.md#tokens). They may write at once, and do the rest after `tidemark token confirm`. The cluster's upgrade must be finalized.
- `PUT /api/v1/dashboards/{id}` answers 400 to a dashboard exported from Grafana, which was shown without panels. Convert it with **Import** in the UI. Those that are saved already now show their panels.
- A rule group can declare the [`external_labels`](../../docs/moving-from-prometheus.md#3-load-the-rules) of the Prometheus that it comes from, and then gives the same series and alerts.
- `tidemark rules` warns of vmalert's `%{NAME}` and `alertgroup`.
- `deploy/haproxy.cfg` ends the requests under way to a node that it drops, so that their senders try again at once.
- After a recovery, repeat the deletions that a backup has undone with `tidemark delete --after-restores`, before you accept the loss.

### Fixed in 0.5.0

- A promoted cluster resolves the alerts that the old cluster leaves firing as it yields (W1202).
- Many deletions in a large partition no longer fill a node's memory (W2200).
- Without a readable `up`, a change of label in an HA pair no longer counts twice in a rule over a very large metric, beside a lost block, or for a target that stamps its samples. One replica's failed scrape no longer hides such a target's series (W601).
- After a promotion, `follow` can give the old cluster's new address, so that it yields (W2400). `deploy/haproxy.cfg` no longer fails requests in a rolling restart (W2401). A node logs an `--external-url` that has never answered (W2402).
- Sums no longer count a series twice when a Datadog Agent flushes with new tags before it has announced them (W600), also while the catalog is full or has no majority, or an upgrade is not finalized (W2102, in part).
- A standby no longer misses deletions after the cluster that it follows has gone back (W1201), and what a rule recorded from a promotion's gap stays marked when the rule is edited or deleted (W1200), also at the old cluster during the cut (W2101).
- Alerts wait for the retries of gRPC requests that a busy node had not yet read when their connection was reset (W1000).
- Instant queries and rules now see a slow series that only one server of an HA pair sends with a target's labels, and a refreshed panel of it agrees with a new one (W500).
- A host that is a source by itself no longer pages for being the first to miss a write when most tenants are cut off (W150).
- Sums no longer count a series twice as a Datadog Agent's `expected_tags_duration` begins or ends (V301, V953), or as a label changes in a pair's large or stamped metric (T730). Where that cannot be ruled out, the answer has the warning `overlap:`.
- A Telegram message that is too long is cut, where it was replaced by an apology that named no alert. `tidemark pager` says when any service's message was cut.
- An alert that arrives while its receiver hangs still pages if it is then muted (T1492).
- A late alert no longer fires a second time at an Alertmanager if the log fails just as it is resolved (V1000).
- A late page that an outside Alertmanager mutes on only some routes is [sent again](../../docs/rules.md#alertmanager) after that mute, with the label `tidemark_resent` (T712).
- A pager judges punctual alerts by the [silences and time intervals of their data](../../docs/pager.md#late-alerts). A page can come `lateness_seconds` into a planned mute, and waits that long after any (T1302).
- A small node on a machine of many cores builds no more blocks at once than its memory holds, and a restore sends fewer series in a request.
- After a step of the clocks, a silence whose start lies within that step gets 503 until the cluster has followed. It began early or late (C9).
- A tenant's pager resolves an alert whose page and points a recovery has lost (A36).
- A rule whose alerts find no room in `max_alert_state_bytes` pages once under its own name, with [a summary](../../docs/rules.md#alerts) (A35).
- `changes`, `resets`, `increase`, `deriv` and their like, of a recorded count or a subquery, no longer page for points that are only late (V951).
- Confirmation covers ranges and offsets of recorded series, slow and irregular series, and a rule that is edited while it waits (U902, U513, U514, U512). A release ends it.
- While a replica is down, a leader no longer hands its partitions to the other one because that is slow.
- A flood no longer gets other tenants' writes refused, and small dashboards no longer queue for seconds on a node that is busy or slow.
- Rates of delta histograms, such as Datadog's distributions, are computed by the nodes that store them, about 40 times as fast (T349).
- A backlog whose oldest points come last, as from a restarted vmagent, no longer pages falsely or loses a page (V100).
- A host that dies while the only node that it knows is away pages once that is back (V101).
- An SDK's gap no longer pages after one node was paused or dark for under 45 s (T1322).
- Hundreds of groups that record one metric and alert on it no longer take turns (T377).
- A recorded metric no longer counts twice after a recovery that lost several edits of its group (U115).
- Where a Datadog host's series are stored with its tags, two that differ only in such a tag are no longer mixed, and a change of tags counts no late or retried point twice (U400).
- While a replica is down, the others keep their new blocks on disk as far as they have room, so a copy that is mounted in the bucket's place loses none (D27).
- A copy that runs beside its original no longer replaces the catalog in their bucket (U111). `tidemark status` names the tenants whose recovery is open, and accepting a loss for `_default` exits with 3 if a tenant's own value keeps one open (U113).
- After a node has paused for up to 6.5 s, pages about missing data come up to 3 s sooner.
- `backup` and `restore` wait while the bucket throttles them, and a backup aborts the uploads that it gives up.
- A pair answers as one half across a change of `scrape_interval` (T628), and for the old and new series of a changed label, on any node (U500, and part of T730). `avg_over_time` and its like read the target's `up` for a series that begins or ends, which makes them slower for such series.
- A query reads only one half of a pair while that scrapes evenly, so it costs about what one sender's does. Such a half is now shown even if the other has a shorter interval.
- `count_over_time` and `sum_over_time` of a pair are no longer a sample off across a takeover. A changed label is shown once also for targets that are slow, stamp their own samples or have no `instance`, and when it changes twice as a half fails (more of T730).
- Once the upgrade is finalized, a rule no longer compares two halves of a pair while one of them is partly late (A12).
- An answer is marked incomplete if a pair needs its target's `up` and no replica can read that (U515).
- An export, or an import from another cluster, has each scrape of a pair once (T1456).
- `==` and `!=` take two native histograms that differ only in empty buckets for equal.
- After a restart with clocks that are ahead, each tenant's rules go by its own senders' time, and its queries that name no time are marked from the first on. The reason is `date_leapt`. This needs the upgrade to be finalized.
- A step of the clocks no longer expires points up to 15 minutes early. Every stop of the cluster of over a minute now puts off expiry by its length.
- Rules that are held for long soon after the date was set back no longer skip the windows of that hold.
- Two streams that naming made one series no longer give a wrong rate in silence (A7, A10, T627, T732, Y640, U300).
- Of the series that a rule drops, only as many lose their room as new ones need, so the rest go on when the rule is lifted (T1420).
- Answers warn where equal deltas were taken for retries although no request is known to have failed (Y9, U301).
- A value or a delta that got 400 is no longer read after a block is lost or merged (T605, T750).
- Restored or imported series with no point in the last 20 minutes no longer count towards `max_series` or stay in memory, so they shut out no live sender, and a restore with much churn does not wait for half an hour at a time (T641, T402). The upgrade must be finalized.
- Datadog's host tags are joined as a query reads, so they no longer merge, rename or double series (T104, T1184, T1323, T1421).
- A matcher tries each value of a Datadog tag that has several (U401).
- A path under `/datadog` that is not served says what to do (U402).
- `restore --from-bucket` brings back no deleted point or record, and lacks no sealed point, after a recovery or a start from old disks (T1522 to T1525). A copy of a cluster cannot delete from its original's bucket (T1303, A53).
- A recovery keeps its unsealed points though another side of a fork held the same elections (D560).
- A recovered catalog takes the rejections that the bucket knows of (A11).
- Answers are marked for a tenant that a recovered catalog has forgotten (U100), for what a bucket had not sealed (U101), and for a block that was given up (U103). `loss_accepted_until` cannot hide later losses (U102).
- Rules record the time of a recovery only once it is restored (T233, T1348). A replay and a restored group end the series that they no longer give (T1520, T1521).
- Writes that wait for one slow leader no longer shut out a node's other writes, and leaders no longer pile up on a few nodes.
- A node's memory no longer grows without bound while most of a partition's disks are full.
- A recording rule whose series an earlier rule of its group records with another value shows an error.
- A deleted recording rule's series no longer lasts until a new, slow group of its metric begins. A rule that moves twice while it owes windows leaves no overlap or gap.
- A slow leader no longer takes healthy nodes for lost.
- Heartbeats no longer grow with the number of tenants in trouble, once the upgrade is finalized. A node that refuses most tenants holds the alerts of all, with the new reason `overload`.
- `import` takes the points of a write-ahead log that lie behind a backfilled block, and notices a remote read that breaks off behind a proxy.
- `import` passes over blocks that are marked for deletion or have no `meta.json`, and names them. It refuses a folder whose series would merge because their own label hides an external one, unless you give `--exported-labels`.
- `import` also refuses to let `--label` merge two series of a write-ahead log or a remote read (U312).
- A write that fails for an unknown cause gets 503, so that its sender keeps the points. It got 400.
- A restore no longer counts towards its tenants' usage.

## 0.3.0-dev

### As soon as the nodes are upgraded

Alerts and rules:

- An alert that no late point can undo, such as `max(x) > 0.9`, fires while other series are awaited.
- A team can end its own wait with `tidemark release`, or on the Alerts page.
- An edit or a deletion of a rule group loses none of its earlier windows (W25).
- A late alert's resolution waits for no reading of Alertmanager's status (W23). One that arrives after its request has timed out ends a later page for 5 s, and no longer for 80 s (W27).
- Tidemark no longer keeps `tidemark_witness` silences in outside Alertmanagers.
- A pager follows 307 and 308, honours `Retry-After`, takes Prometheus's largest batches, and keeps a templated address when a group is too large for its message.
- `rules apply` takes a `PrometheusRule`. In templates, `printf` takes `%%` before any text and `*` as a width, and a number in a pattern no longer counts as a repetition.

Writes and queries:

- A pair of Prometheus servers answers each window from one half that missed no scrape in it, so counts are exactly one server's (Q9, Q17, Q40). Across a takeover, a rate shows each rise for as long as one server does, and stretches none further (P32, Q310). This also applies to stored points.
- `extra_label` and `extra_filters[]` [narrow reads and deletions](../../docs/querying.md#narrowing-a-read), and `match[]` narrows `status/tsdb` and `metadata`.
- An answer whose range reaches beyond the retention has a warning that starts with `expired:`.
- `x > bool.5` compares with 0.5, as in Prometheus.
- A request may be compressed with deflate, lz4 or framed snappy. `max_labels_per_series` is 128 by default.
- A write with many labels is stored in parts, so a node of 1 GiB takes a Collector's default batch of 8,192 histograms.
- An OTLP resource's value beyond `max_label_bytes` is shortened, where it cost the resource all its points. OTLP's `Retry-After` is at most 3 s, so that an SDK still retries.
- InfluxDB's string fields get no 400, unless the request has nothing else. A byte order mark no longer becomes part of a metric's name.
- A request with many exemplars gets further with each retry where commits are slow (D37).

The cluster:

- Nodes that lose their disks never found a second cluster, and a new cluster is never swallowed by an old one (L12, L20, L45, L97, K8). `tidemark init` refuses nodes that a running cluster calls as its members, unless it gets `--beside`.
- A disk from before its cluster grew moves to `kept/`, and the node rejoins.
- Retention counts the time that the cluster has run, so [within limits](../../docs/guarantees.md#limits-of-a-wrong-date) a wrong date hides no point (K19), and points from the future [get 503](../../docs/limits.md#samples-from-the-future) with `clock_ahead` while no sender confirms the date (K10). After a long stop, points expire later, and an expired token gets 503 before its 401.
- A proxy's 404, a broken connection or an unmounted folder no longer passes for a lost block.
- A node that is not ready closes each connection after its answer, so that a TCP load balancer moves its senders.
- A flood of TLS handshakes no longer buries those from other addresses (X34).
- `deploy/alerts.yaml` gains `TidemarkOldDiskKept`, `TidemarkExternalURLMissing` and `TidemarkDeltasRepeated`. Its `TidemarkQueriesFailing` no longer counts the retries of rules.
- A node that is short of processor time does its work in [one order](../../docs/sharing.md#when-the-processors-are-short): live writes, current windows, dashboards, early passes and old windows. So it now refuses dashboards before it refuses writes. `tidemark_processor_delay_seconds` shows how short it is.
- A replica that has been away applies what it missed only as fast as the node can spare.
- Trouble makes less work. Early passes wait for news, leaders do not flee from one full node to another, and a small node [leads less](../../docs/operating.md#slow-and-small-nodes). With 30,000 tenants, a change of `_default` no longer stalls the nodes, and scrapes of `/metrics` share one survey of the tenants.
- `tidemark-lab bench` has the scenarios `zone`, `surge` and `rolling`, and says how soon each scenario was over. `--irregular` and `--format` vary its traffic, and `tidemark-lab reads` [checks and times every kind of query](../../docs/benchmarks.md#every-kind-of-query).
- `tidemark cluster --zones N` puts the local nodes into zones, and `make install PREFIX=DIR` installs the program.

The UI:

- It refuses unclear durations, saves once after a lost answer, runs the query that is shown, and puts the tenant and the picked series into links.
- It marks silenced alerts, counts a failing rule that fires, and tells late partitions from leaderless ones. It warns before you reject series, lose a draft or replace the cluster's Alertmanager.
- A dashboard's import keeps older value mappings and hidden variables with several values, and lists more of what it leaves out. A bad variable stops only the panels that use it.

### Once the upgrade is finalized

- Alerts [wait by sources](../../docs/watermark.md). A cut uplink or an expired token sets off no false page, and behind a load balancer a lost node no longer holds aggregates for as long as it is away.
- **If all hosts of a source die, their own alerts page only after `patience_seconds`,** two hours by default, with the annotation `tidemark_given_up`. Meanwhile `TidemarkSourceSilent` names them, and has their labels. `tidemark release SOURCE` ends that wait, and `tidemark node dead` that for a lost zone.
- An alert that may fire for lack of points which an OpenTelemetry SDK dropped in an outage, or which `recover` lost, [is held and reported](../../docs/on-call.md#when-samples-are-missing-for-good) with its labels (L374, W550, W551).
- An intake that is slow to read its requests goes on serving for 15 seconds, where it refused every write after 6.
- An earlier spell that late points reveal, after its alert has paged, is listed in `TidemarkEarlierBreach`.
- A rule no longer misses a burst as a late half of a pair catches up (Q515).
- An outside Alertmanager's `Retry-After` is honoured, for a minute at most.
- A recording rule [owes the window](../../docs/rules.md#deferred-evaluations) that it cannot finish, which only delays its readers' pages, and no other rule's (D15, W22, W30, W43, W54, W92, W93, W113, W120, W121, W122). `tidemark rules skip` and `rules apply --skip-owed` give such windows up. Holes from before still suspend their readers.
- Recorded series may take a tenant to twice `max_series`, and a full tenant still gets its `ALERTS`.
- `TidemarkSeriesRejected` fires while a tenant's new series are rejected, and the answers and rules that they could have changed have a warning.
- `recover` keeps every point that was sealed into the bucket, and brings back none that was deleted (D59, D70, D72, L70). Alerts that are over by then are [listed in `TidemarkRecovered`](../../docs/backup.md#what-pages-after-a-recovery), and not sent singly (W91, L56).
- OTLP deltas of one series and millisecond add up if they differ. One that repeats though no request has failed gets a warning (Y9).
- A new leader keeps the last reading of Alertmanager's status, and `alertmanager_wait_seconds` stands in for a hidden one (W23). The 5 s of W27 also hold for a rule that has moved to another partition.
- A pager gets an alert's own label `tenant` as it is. Alerts that fire already keep their labels.
- `pager apply` takes a pattern under `templates` that matches no file. `rules apply` takes the harmless group fields of Thanos and vmalert, and five times as many patterns in a group.
- `tidemark status` exits with 3 while a node beyond loopback has no `--external-url`.

## 0.2.0-dev

Supports cluster versions 1 to 8. The bugs that are still open are the [known issues](../../docs/known-issues.md).

### What to do when you upgrade

The sections below have the reasons.

Before you upgrade:

- If a pager's receiver relies on redirects, set `follow_redirects: true` in its `http_config`.
- If you read through a proxy from a node with neither `--admin-token` nor `--insecure`, give the proxy's name in `--external-url`.
- Have the load balancer set `X-Forwarded-For`.
- Give a node that began alone a `--join` that names the others. To start one afresh at the same address and bucket, give it `--expect 1`.
- See that `ha_replica_label` is a label that only the senders of a pair add.
- Route `TidemarkAlertsDelayed` to somebody who can act, since a wait for late data no longer ends on a timer.
- Let each node write [a folder outside its data folder](../../docs/operating.md#what-a-node-keeps-outside-its-folder), read an outside Alertmanager's `/api/v2/status`, and read and write its `/api/v2/silences`. Tell its users to expect a silence for `tidemark_witness` while a node is away.
- Plan to upgrade the nodes that have only the query role last.
- Let imports and exports finish. One that is interrupted begins again.
- Have scripts expect exit code 3 from `import`, `backup` and `restore`, and 1 from deleting a tenant, or its series, if it does not exist. Have them repeat a request that gets 503, also for settings, rules and the lists under `/admin`.

Once every node runs this release:

- Load the new alerts `TidemarkDiskUnconfirmed` and `TidemarkWorkCrashes`.
- Take a full backup, since earlier ones may hold damaged files or half an archive. Take it before you finalize, since earlier releases cannot restore a later one.
- [Finalize the upgrade](../../docs/upgrading.md). The changes that name a cluster version above 1 take effect only then, and many of them are bug fixes.
- Check the silences that were made from a list of matchers, since they may mute every alert.
- If your `--url` redirects, check the tenants that you deleted and the rules that you applied through it.
- Import again what came from a Prometheus with `memory-snapshot-on-shutdown`, after deleting the series that were mixed up.

From then on, after nodes were stopped some seconds apart, start the last two. And [a recovery](../../docs/backup.md#when-a-majority-is-gone-for-good) has new steps, so bring your own notes and scripts up to date:

- With several survivors, `tidemark recover` needs a `--report` from each.
- Give it the bucket's credentials, or `--without-bucket`.
- If it lists deletions that only the bucket knows of, choose among them with `--repeat-deletions`.
- If it has revived the catalog, check the retentions and set `retention_days` on `_default`. Until then no expired point is dropped.
- Set `loss_accepted_until` once you have restored what you can, also in any cluster that is restored from this one. Until then answers that reach back to the recovery are marked incomplete.

Before you change `--bucket`, bring back or remove every node that is down. The others keep their copies of blocks until you do.
- Restore what you can, and then set `loss_accepted_until`. Until then answers that reach back to the recovery are marked incomplete.

### Joining, replacing and recovering

- After the catalog is revived, a deleted rule group that never ran pages for its windows even if its partition first removes another. From cluster version 8 a partition's snapshot lists the groups that it has removed.
- Until an upgrade from 0.1.0 is finalized, editing or deleting a rule group gets 503 while the group is held, has no leader or is catching up. The change would apply to the windows that wait. A `DELETE` with `?force=true` gives those up.
- A copy of a cluster no longer removes the original's records of deletions from their bucket, unless it passes for a restart. Like blocks, those records stay while the bucket has `CLUSTER/shared`, and for the first 40 seconds of the catalog's leader's process.
- From cluster version 6, a node that began alone keeps the writes that it took after its machine was restored with its memory. So a copy of its disk that was taken while it ran alone now waits for the operator, unless its peers file has survived. A node that is alone and has taken writes reads that file before each write, so that a process which is restored without it keeps its writes too. The data folder has the new file `node/wrote-alone-end`.
- Such a process also keeps its writes if its folder for state is out of reach. For that, a single node that takes writes leaves a small file in that folder, and has the new file `node/state-mark`. A copy of a running disk waits for the operator if that folder was replaced between the copy and the growth, or if the copy or the growth was under a build that left no such file (L97, L100), or a crash left that file behind (L102).
- From cluster version 6, a replica whose snapshot is not written on the leader within 30 s takes one from another voter. The leader says so with a new message of a snapshot's transfer, `PENDING`.
- A node that has peers keeps [two small files outside its data folder](../../docs/operating.md#what-a-node-keeps-outside-its-folder). With them an empty or old folder waits for its cluster rather than serve alone or found another, and a rolled-back volume waits for the silent voters. Founders ask their bucket too. Install the new systemd unit, which has a place for those files.
- A founder with an empty disk also waits for the members that joined in its absence, if an emptied peer's peers file or the bucket names them, and while a founder of its `--join` waits. That file and the reply to a founder have new fields, which earlier releases ignore.
- Emptied founders recognise their former cluster even if `--join` has host names where the nodes advertise addresses.
- A node notes in its peers file which neighbours run while it cannot see their folders, as in other containers, and no longer takes those for emptied. The file also names the node's volume, and a neighbour whose volume is not mounted does not count as emptied either.
- Founders that are given other `--partitions` or `--replicas`, and a new address in `--join`, no longer join a cluster that once had two of their addresses.
- After `recover`, a replica that missed a merge takes its points from the merged blocks in the bucket. Deletions are also repeated for a replica that had been rebuilt elsewhere, and a third round of reports still keeps the newest data.
- A node that has put its data aside refills even if its disk is so full that it refuses writes.
- A replica whose snapshot cannot be read on the leader fetches it from another voter.
- `/admin/partitions` names the nodes that a partition is leaving in `moving_from`. A backup also asks those, and the ones in `moving_to`.
- A node that stalls while it sends a snapshot no longer takes its own replica for damaged.
- A newcomer that loses its disk while a single node grows can no longer leave a partition without a leader.
- A starting node waits for silent voters if its folder is a copy, or if no node in reach heard it to the end of its disk. So after nodes were stopped some seconds apart, start the last two. Load the new alert `TidemarkDiskUnconfirmed`.
- A replica whose log has forked from its leader's halts, and keeps its disk. From cluster version 3 a snapshot's manifest lists the log's terms, so that a snapshot hides no fork.
- `/admin/partitions` and `/admin/nodes` count a new replica only once it can stand in for the leader, and none of a moving partition whose replicas are all silent. A status report has a new field for that, which earlier releases ignore.
- A dead voter is demoted before its replacement is promoted. From cluster version 3 a single node grows to three in one joint change.
- `tidemark recover` keeps the newest replica of each group, and revives the catalog from a copy if it must. With several survivors, run it with `--report` on each first, also on those without storage, and give all the files to `--reports`.
- If `tidemark recover` revives a catalog from before a tenant's deletion, it learns that deletion from the partitions, and a later tenant of the name keeps its points.
- From cluster version 5, the catalog forgets no deletion that a replica lacks. A tenant that has made some thousands while a node is down gets 503 for more, until that node is started or removed.
- From cluster version 5, the bucket has a copy of each such deletion, and `tidemark recover` can repeat it. That command now needs the bucket's credentials, or `--without-bucket`. A node notes its bucket in the new file `node/bucket`.
- `tidemark recover` lists the deletions that only the bucket knows of, since a copy of the cluster may have made them. It then needs `--repeat-deletions` with `all`, `none` or their ids. A bucket that hangs holds up no deletion for more than 2 s.
- After `tidemark recover` has revived the catalog, no expired point is dropped until `retention_days` is set on `_default`. That needs cluster version 4, for a field of the catalog, as does a field of the partitions' snapshots that tells how far a deleted tenant had been widened. A tenant that the recovery makes gets the longest retention.
- If `tidemark recover` is run again with new reports before the nodes start, it compares a revived replica by what it was made from. It keeps that in the new file `node/origins`, and in the report.
- A cluster is founded only once every address of `--join` has answered. The Helm chart expects all its nodes, through a new ConfigMap.
- A single node whose peer address is not a loopback one lets others join only once it has a `--join` that names another node, and no `--expect 1`.
- After a hole in a recorded series, no alert fires or resolves for it through an `@`, a series that lay wholly in it, or recording rules in reverse order. Series that were left out at `max_series` hold another series' alert for an hour at most, if that depends only on its own.
- A hole in a recorded series is remembered when its rule is moved, relabelled or deleted, so that no alert pages for it. That needs cluster version 5, for a field of the rule state's Define and one of the catalog.
- Remembered holes take none of the catalog's room for rules, and none is written there before the upgrade is finalized. A series that was left out does not seem whole once its recorder's interval is longer.
- A node that ran alone on an old disk keeps that disk unless its cluster's catalog has a note of its last writes, so a clock that was set back no longer discards them. Those notes need cluster version 5. A disk from before that is kept for the operator if it has ever taken a write.
- With `--replicas 1`, the catalog's nodes can find any node's disk old, and a copied folder waits for them. A node whose progress file is ahead of its folder stops, and names the file.
- From cluster version 5, `tidemark recover` records itself in the log of each partition that it revives or resets. Answers that reach back to it are marked incomplete until the new setting `loss_accepted_until` or the retention ends that.
- From cluster version 6, a restore brings those marks into another cluster, by the new setting `restored_loss_at`. Backups of one tenant, and the documents in the bucket, have a field for that. A restore into an earlier cluster exits with 3 if it has such a mark to bring.
- A node whose disk was too slow to take over a partition is not made its leader for a minute, unless the leader must give it up.
- The sole survivor of a recovery confirms a change of `retention_days` without waiting for new nodes.
- A newcomer must answer at its `--advertise`. A copy of a running node's folder refuses to start, or stops as soon as a peer says that it is one, unless that peer has missed its move.
- A node whose snapshots all came too late, because they shared its limit, now fetches them in turn. It leaves a source that hangs, if the group has another leader.
- A discarded replica is deleted early if its successor does not fit beside it.
- A node that waits for its disk to be confirmed no longer counts a peer as gone once that one has returned with its volume.
- `/-/ready` waits for as long as any replica is catching up, and fails on a storage node that is cut off.
- A read error in the log or a manifest counts as damage, and the node refills itself. If one of its groups has no running majority without it, a node that cannot read its log keeps its disk, and tries it again every few seconds. Discarded replicas are deleted one by one as it does.
- From cluster version 3, a replaced disk takes its place back while a partition may need it, and the catalog refuses two drains that together leave too few nodes.
- A growing cluster copies the catalog first, and a new node is `syncing` until every group has its replicas and could do without the first node. It could show as `up` before that.
- `tidemark recover` repeats the deletions that the kept replica has missed. For that, from cluster version 3, the catalog keeps each deletion until every replica has it. A save of a dashboard that is repeated after another's is no conflict.

### Old copies of the catalog, and late calls

- No point is dropped or hidden by a retention that has been raised. Without the catalog's majority nothing is dropped. From cluster version 4 a query then learns the retention from the tenant's first partition, and so shows no point that has expired. A change of `retention_days`, and a write that only a raised retention admits, get 503 until most replicas of that partition have the change.
- A late copy of a call between nodes no longer brings deleted points or exemplars back, or undoes a later dashboard, posted alert or release. The leader asks the caller whether it still waits, with two new kinds of frame that are sent only to nodes which announce them.
- Exemplars that are too new no longer make a node doubt its clock (D42).
- A change whose client has hung up before the node reads it, as after a pause, is not made. Nor are points forwarded once their client has hung up, or closed its side of the connection.
- A request is bound to its token and to one generation of its tenant. A revoked token changes nothing in the catalog, and a deleted tenant's requests reach no later tenant of the name. Finalize the upgrade to get all of this: at cluster version 3, batches, calls to a tenant's stores and changes of the catalog carry the generation.
- Before that, an intake that has heard of a tenant's deletion no longer tries that tenant's write again until the name has a later tenant. It answers 503. And a leader asks the intake which tenant a batch is for, if it has deleted one of that name.
- An intake that is paused while a leader has a question about its batches no longer keeps other intakes from creating that tenant's series.
- `GET /admin/tenants`, `/admin/tenants/{id}`, `/admin/usage` and `/admin/tokens` answer 503 without the catalog's majority, where they answered from an old copy. Have scripts retry.
- A write gets 503, and not 400, for what the tenant's settings refuse, if the node cannot confirm those settings with the catalog.
- At cluster version 3, a change of `lateness_seconds`, `retry_horizon_seconds` or `ha_replica_label` gets 503 until the nodes of the tenant's partitions have it, and deleting a pager gets 503 until its partition has recorded that. Repeat the request.
- At cluster version 3, an edit or a deletion of a rule group gets 503 until the nodes of its partition have it. So does a group that is posted again before they have its deletion. Repeat the request. A partition's new leader first takes over such changes from the other replicas, also without the catalog.
- A deleted tenant's token sees neither the usage of a later tenant of the name nor what holds its watermark.
- An alert or a silence for a pager that has been deleted is no longer acknowledged. At cluster version 3, a group that was notified while its node could not reach the catalog is notified again by the next configuration.
- A later tenant of a name is not refused for the deleted one's series, and a new rule group starts although another tenant's deletion overtakes it.
- An intake that has missed a raise of `exemplar_bytes` no longer evicts exemplars by the old limit.
- `tidemark-lab verify` has the faults `late-calls` and `old-catalog`, and the fault endpoint has `cut_catalog`.
- A write that needs its settings confirmed, and `GET /api/v1/status/tenant`, wait out an election in the catalog before they refuse or mark.
- A change of the catalog that got 503 no longer takes effect after a later one. The catalog's leader asks each caller whether it still waits. Revoking a token that a node cannot look up gets 503.
- A request with a bad point no longer gets 503 because its tenant's resharding settles just then (P50).
- A node whose round trip to a leader takes over a second is no longer shut out by nearer nodes' changes. Those wait for that round trip (Z15).
- From cluster version 7, a write that is held up in the cluster while some of its points or exemplars are deleted gets 503, and does not bring them back. For that, forwarded batches and exemplars carry their age, and a snapshot names the tenants that have deleted series. A deletion takes a quarter of a second longer (Z19). Just after such a refusal the tenant's deletions take from 3 to 9 s, so that the retry gets through, and a deletion of series that cannot be made gets its 503 after 19 s in place of 10 (Z34). They do so for longer if the sender retries seldom (Z37). A large write at a paused node is dated from when it filled its socket, also with TLS (Z36).
- A new leader takes no exemplars until it knows that it has missed no change of `exemplar_bytes` (Z27).

### Late data

- Senders that keep to a node behind a firewall that rejects are still awaited after the other nodes have restarted (P14).
- A sender that uses several nodes is awaited through a run of failures even if the first node stays down, and other senders know only that one (F14).
- From cluster version 7, a sender whose tenant has a retry horizon of over 3 minutes is awaited through failures that are as far apart, and for all of a horizon of over an hour if its series are known (F14). And a leader that has never reached a lost node asks the others before it takes a firewall for that node's end (P14). A tick has the new field `long_horizons`, and `heartbeat.witness` is a new call.
- Strangers' checks from any number of addresses no longer keep a node from following a load balancer. A tenant that has more than 4,096 addresses which keep checking one node and writing to it now has its alerts about missing data wait for a few minutes, since the loss of one could go unseen (F25, H30).
- From cluster version 8, a sender is awaited for all of a retry horizon of over an hour, through any number of restarts in a row, and through outages of the load balancer among them (F14). Short outages in a row no longer keep the shards from forgetting series (F36). With frequent restarts among them, they keep a dead host from paging for as long as both go on (F38). And a node's end that a leader only presumed is taken back if a node which answers late knows of a firewall (P14). Ticks and snapshots of the watermark have new fields for these.
- From cluster version 8, a node that restarts twice in a row no longer ends the wait for a sender whose tries go on meeting the restarts of other nodes (F43).
- A host that dies in such a run pages a horizon after the last failure, even if that node stays down and other senders know only it (F33). An outage of the load balancer in that horizon extends it (F34).
- At cluster version 3, no timer ends a wait for late data while there is a sign of it: a lost node whose senders know no other, a split, or a load balancer that is down. Route `TidemarkAlertsDelayed`
  to somebody who can act. It has a new annotation, `remedy`. [On call](../../docs/on-call.md#how-the-waiting-works) says what waits, and how to end it.
- Ticks, heartbeats, outlooks and the watermarks' snapshots have [new fields](../../docs/formats/watermark.md) at version 3. A series then remembers that it has ended, and a backfill no longer counts as its last write.
- An outage of the load balancer is also noticed after a restart of the cluster, while it keeps crashing, and when only the senders' way to it is cut. So if most tenants stop at once on purpose, release them, even with `--external-url`.
- At version 3, a sender that is stuck or behind holds its tenant's aggregates and absences until it is mended, unless they name another sender's `host` or `instance`. They used to go on after one retry horizon.
- At version 3, an aggregate of one scraped target, such as `sum by (instance)`, waits during a fault as a wider one does, unless the fault is plainly another sender's.
- A host that dies just as another's sender gets stuck pages only once that is mended. So does a scraped series that falls silent later without a stale marker, unless `X-Forwarded-For` tells their senders apart. Have the load balancer set that header.
- At cluster version 4, a tenant's watermark stays behind a sender that is always late, or sends its points together, by up to the retry horizon. Such a sender, or one with a slow clock, used to page.
- A stuck sender no longer holds the series of another agent on its host, if the two have different addresses.
- While a node's accept queue stays full, every tenant's alerts about missing data wait. Limit the rate of connections in front of a port that strangers can reach.
- All alerts on a target wait while a failed request of that target alone is awaited.
- At cluster version 4, a node keeps [a file](../../docs/formats/data-folder.md), `balancer`, by which it misses its load balancer after a restart. Take an `--external-url` that has gone out of use off the nodes before you restart them.
- A node notices that the load balancer cannot reach it even while some senders write to it directly. If the health checks and writes from one address stop together, the tenants that wrote from there wait for one horizon. So they also do when one of several load balancers is taken away, and a run of such signs delays alerts by a few minutes at most. With checks at least every 3 s, a node that gets few writes notices in time too.
- Health checks that stop together with one tenant are a sign that the load balancer is down, even if other tenants go on writing. It then holds only that tenant. At cluster version 4 that wait outlasts restarts, and a partition keeps each tenant's last release for good.
- Alerts wait if the load balancer loses its way to one node, or a firewall splits the cluster by rejecting connections. A window whose points have expired during a hold is passed over.
- At cluster version 4, every series that stops with a lost node is awaited for as long as that node may only be cut off, or one node after another fails. So a host that loses power together with a node pages late, also behind a load balancer.
  If the node's process is seen to have ended, series that roam get one retry horizon, as before. To see that, a node keeps one more connection to each peer that it calls or is called by.
  A sender that knows only that node may now be as slow as 20 minutes. Ticks name the new version, and the watermarks' snapshots have two new fields.
- At version 4, a clean stop or a quick restart delays aggregates and alerts about missing data by a whole retry horizon, and not by 25 s.
- A point that is sent again and again holds its tenant for one retry horizon, and not for good.

### Rules and the pager

- During a move, former voters no longer pass for a majority in a list of rules or alerts. The answer of `alert.progress` has the new field `membership`, which earlier releases ignore. A list asks their nodes for it as a query does, and waits for a busy one.
- A replica that has not caught up since it started no longer counts towards the majority of a list of rules or alerts. So beside a dead node, lists are marked while a second one restarts. There, such a list no longer waits four seconds for a holder that has no replica. Nor does it if all holders run, but most have had none that has caught up for that long.
- Such a list is marked within a second once most voters have been silent for four, also while new replicas answer.
- A pager's new leader waits for a slow old one that has handed over to it, so a busy node's notification does not come twice.
- A late alert is left firing for as long as an outside Alertmanager's routes need, and is repeated meanwhile. Let the nodes read its `/api/v2/status`.
- That status is also read once a late alert that still fires has had its turn, so its resolution does not wait for a question that goes unanswered. No page waits for that reading. From cluster version 8 that also holds if it was never answered, and across a change of leader, unless an answer has since shown a longer turn. That is a new mark in the rule state. If the status has failed for over a minute, such an alert can now be resolved too soon for a long `group_interval` (W23).
- A slow resolution of a rule that has moved no longer ends its successor's alert if the catalog has forgotten the old group, nor, from cluster version 8, if the successor's leader changes meanwhile. For that the rule state says which partitions have asked for namesakes, which is a new format (W27).
- A node that is cut off no longer raises `TidemarkAlertsDelayed` at an outside Alertmanager while the others are on time. They tell it so by a silence there that matches nothing. Let the nodes read and write `/api/v2/silences`.
- From cluster version 4 the catalog gives up no earlier definition of a group for lack of room. Posting a group gets 503 while those fill the tenant's share, and `tidemark rules apply` waits for room.
- `recover` keeps the earlier definitions of groups, so an edit or deletion in a hold still does not reach back, and the hole of a recording rule that had just moved is not forgotten.
- An alert that a group got in a hold judges its windows though the group is then deleted and the catalog recovered. So does a group whose partition had no leader meanwhile. Before an upgrade is finalized, an edit of only the thresholds in a group of alerts does not reach back into a hold while its leader stays.
- While a group waits for a block that is lost or out of reach, its other rules are evaluated early. A recording rule that no rule reads fails for a lost block, and taking out the rule that needs one frees its group.
- The alerts that read a recording rule which is set aside no longer page for its hole, and early evaluation no longer judges a hole.
- A total or a join no longer misses a breach while a few series of an earlier rule of its group are [left out](../../docs/rules.md#series). Nor does it page for such series because their recording rule then fails. From cluster version 7 no other alert does either, for which a gap has a new field. The same holds if the rule is moved and its successor fails or begins late. Such readers are suspended for up to five minutes more.
- From cluster version 8 a recording rule keeps when it has had results, which is a new format of the rule state and a new request between nodes. The readers of a rule that moves in a gap then wait for its successor's first result, even if another rule records the same metric (W81), and no longer than that, even if the result is empty (W85). That holds for a successor that is slow, or has since been edited or deleted (W96, W97, W111, W112, W114), and for a window or a leader whose catalog is behind (W98, W99).
- From cluster version 8 a rule group keeps its last eight intervals, which is a new format of the rule state. An alert that looks back at a moved rule's gap then knows when an edited successor had its windows (most of W113). It also waits until the window that mended a gap, though the recorder has since been made faster (part of W122).
- An alert whose range or offset reaches [a hole of over an hour ago](../../docs/rules.md#deferred-evaluations) fires and resolves only if the hole cannot be the reason, and shows an error meanwhile. Its page can be late by its whole range.
- From cluster version 6 a recording rule remembers its earlier holes too, and the interval that each was made with, so no alert pages for one after a second hole or a longer interval. A hole is passed on between groups that read each other for as long as a range covers it. A gap in the rule state has four new fields.
- From cluster version 7 the hole of a recording rule that has left its group is not forgotten when its tenant has over 600 such holes, nor by a node whose copy of the catalog is behind, nor by a revived catalog. The catalog merges those for which it has no room, and the rule state keeps them too. Both are new formats, as is the list of partitions for whose holes rules wait after a revival. If the revived catalog fails again before those have had a leader, from cluster version 8 the rules ask those leaders themselves, by a new request between nodes, and go on (W90). They also wait for the partitions of a resharding that the revived catalog lacks, and from version 8 it gets back the holes of metrics whose names have over 512 bytes.
- A late page is no longer cut short because one question for an Alertmanager's routes failed. The question is repeated for a minute, so a resolution can be that much later. From cluster version 7, it goes through the same node as the alerts, with the new call `notify.status`.
- A late page is left firing for another turn if its Alertmanager has restarted. From cluster version 4, a tenant's own pager judges the late pages of a renamed group and its successor together.
- From cluster version 4, the last resolution of a renamed group, or of a rule that has moved, does not end the same alert of its successor. It waits while the successor's partition has no leader.
- From cluster version 7, the successor's page does not overtake such a resolution either. It waits for up to 15 seconds. The question for namesakes has two new fields.
- A recording rule finishes the windows that it wrote early by its old definition. That is kept in the rule state, so no recording rule writes early until the upgrade is finalized, and alerts on recorded series wait for holds until then. Rules that read recorded series no longer record early, and groups with a `limit` are not evaluated early.
- Once the upgrade is finalized, an edit or a deletion of a rule group takes effect at the time when it was made, and the catalog keeps the old definition for the windows before that. So an edit shows about 15 seconds later than it did, or after a hold or a backlog, and a rule that is changed in a hold pages only after it. A deleted rule's alerts still resolve at once.
- Once the upgrade is finalized, a pager's new leader waits up to 20 seconds for the notifications that the old one says it has under way.
- Where the catalog has no room for the old definition, an alerting rule whose labels are changed takes over the windows that are still to be made up. That needs the group to have been sent once since the upgrade was finalized.
- A node that is short of memory leaves out new `ALERTS` series, and recorded ones that no rule reads, where it used to keep their group waiting. A series that is left out no longer suspends the alerts of other series in rules such as `x > 5`.
- Once the upgrade is finalized, an alert keeps the external labels that it was first sent with. A pager then also keeps a group's `group_wait` running while its alert flaps, keeps alerts in the group that they shared, and mutes a late alert that was silenced all its life.
- A pager's receivers follow no redirects by default. If one relies on them, set `follow_redirects: true` in its `http_config` before you upgrade.
- An alert with over 64 KiB of labels is sent with shortened ones. One that fires during the upgrade pages again, and its old form lapses.
- A stopping node waits up to 10 seconds for its pagers' notifications. Any node raises `TidemarkAlertsDelayed` for groups none of whose replicas has answered for 5 minutes. The program has its own time zones.
- Once the upgrade is finalized, Tidemark's own alerts are kept in the rule state, last six hours without a repeat, and are resolved after a restart of all nodes.
- When a recording rule moves to another group, the series that it no longer gives are marked stale.

### Storage, backups and imports

- From cluster version 7, each list of blocks in the bucket has the time of its partition's latest recovery. So `restore --from-bucket` marks points that were sealed in the first seconds after one.
- A start writes the last batch of the write-ahead log again, so that a failed sync, a restart and a reboot leave no hole in it. A node that has no file descriptor to trim its log waits, and does not exit.
- `import` exits with 3 if any source has points beyond the retention, or a log has points without a series. It follows Prometheus's reuse of series numbers and its deletions; import again what came from a server with `memory-snapshot-on-shutdown`, after deleting the series that were mixed up. `import` and `export` give up a request that stalls.
- A tenant's status has a `uid`. Files of progress from earlier builds are ignored, so an interrupted import or export begins again.
- `restore` goes on past what is damaged, missing or refused, names it, and exits with 3 where it used to exit with 1 or 0. It also exits with 3 for points that are now beyond the retention, which is that of the cluster it loads into. It removes settings that the backup lacks, puts the limits back after a failure, and loads what rules wrote though the intake would refuse it, with the header `X-Tidemark-Verbatim`, which needs the admin scope. Scripts that call it should expect 3.
- `restore --from-bucket` gives a tenant with a reused name nothing that was saved at cluster version 1, unless `--trust-reused-names` is given.
- `backup` checks which cluster each archive is of, passes over a node that sends nothing for a minute, and exits with 3 if a block is lost or has no good copy. `DELETE /admin/partitions/{id}/blocks/{name}` gives such a block up. With several replicas that needs cluster version 4 and all of them up, since each first saves what it has of the block's points.
- From cluster version 3, a backup's files have a random tag in their names, and the bucket also has the catalog and the documents under `CLUSTER/versions/`. Earlier releases cannot restore such a backup.
- A replica adopts a block only once it has seen it in its own bucket, and that bucket has the claim of another replica. So a partition seals nothing while its leader is the only node with that bucket.
- A partition's only replica is no longer taken out of service for a damaged file.
- From cluster version 4, a replica adopts a block only once another replica has seen it in its bucket too, so a node whose bucket is a copy of the right one loses nothing.
- From cluster version 4, a replica keeps its copy of a block while another says that its bucket lacks it. So one node with the wrong bucket makes the others' disks grow too, until it is corrected.
- A node that is started with another `--bucket` than before keeps its copies of blocks while another replica is silent, until that one has seen an object that was written after the change, or has been removed. It remembers that across restarts in the new file `node/bucket-change`, which earlier releases ignore (D27).
- A replica that has no copy of such a block fetches one, and the copies stay while the node that lacked it is down, until it is back or removed.
- A write whose exemplars cannot be stored gets 503, where it used to succeed without them after a second. One request's exemplars are kept up to `exemplar_bytes`, and no longer only the last MiB.
- The messages of exemplars that wait to be stored count towards the memory for writes, but keep no request out of a full node for good.
- Exemplars are stored even if their commit takes over 3 s, as long as the request has time left. They no longer wait for points that are slow to commit (D37).
- The query editor offers its completions on a busy machine too, where it could stay silent until the next key.
- Transfers of snapshots that hang on one node no longer keep those from other nodes waiting.
- A node whose time is in doubt refuses a request if that time would have left out one of its exemplars.
- From cluster version 4, the blocks from before a leader had to seal again are deleted from the bucket like any others.
- From cluster version 4, a cluster that starts from old disks keeps the newer dashboards, silences, rules and settings in the bucket however soon it restarts or changes, and a request that the bucket carries out after a recovery sets nothing back. The objects under `CLUSTER/versions/` have new names.
- From cluster version 4, a restore lifts no limits, so one that is killed leaves none lifted. Its own requests are exempt instead, and the tenant's senders stay under the limits meanwhile.
- A restore that may not list its bucket loads the backup and exits with 3, where it used to fail.
- A catalog that is kept from before a recovery has a hash at the end of its name, so that a later one cannot replace it.
- A leader that never saw a block which the bucket has lost goes on sealing, and seals again what it has of that block's points.
- Each partition's folder in the bucket has an object `latest`, which earlier releases ignore. From cluster version 3, a backup also has its manifest as `manifest.N.json`.
- A bucket whose listing lags no longer stops sealing, or hides from a recovered partition what was sealed later. A leader reads the blocks that a listing lacks, and `latest`. If `latest` cannot be read, for whatever reason, its work on blocks waits. After one to eight minutes it gives the list a new ID and replaces the object. From cluster version 7, the list records that doubt, so that nothing later under the old ID is deleted, and missing blocks are salvaged once the listing shows a later list. A leader also looks for the next list by its name, and collects nothing while it sees a later one (D46, D55, D59, D60, D61, D62, P63).
- From cluster version 8, each list of blocks is saved with a few empty objects, its [milestones](../../docs/formats/block.md#milestones). A leader and a restore find the last list by them, even if `latest` was set back or cannot be read (D59, D61, D64, D68, D69). A restore that cannot read a milestone, and so may have missed that list, says so (D79).
- A recovered partition salvages deleted blocks that a lagging listing still shows. After a doubt, it finishes no deletion while it lacks a block that may yet be salvaged (D60, D63, D67). One that had yet to adopt its last list keeps what was sealed later too (D66), and goes on sealing after a doubt, or in a bucket that refuses what is missing if that list has replaced no block (D70, D71, D76, D77, D78).
- From cluster version 6, when a lost block is given up, the points of a follower that has all of them come first, so the first of two values for one time stands.
- From cluster version 7, the list records the periods of each new block, so the earliest value that any replica has kept stands even if none has all of the lost block (D26). Merges keep to that order, which can leave up to a tenth more blocks.
- From cluster version 3, a partition's only replica seals around a damaged page, and adds a block that records the loss. Give that block up once you have seen what is lost.

### Clocks

- Pagers, tokens, retention and resharding go by the cluster's time where a node's own is wrong, and no longer follow a step of the wall clock at once. See [clocks](../../docs/on-call.md#clocks).
- For six hours after a node or cluster starts over 15 minutes later than it last ran, and until most senders agree with it, nothing expires by the new date. Points that are past their retention may still be returned, and a token that expired meanwhile gets 503 in place of 401. The data folder has a new file, `time`, which older releases ignore.
- While a node's time is in doubt, points outside the accepted range of time get 503 in place of 400.
- Influx lines without a timestamp get 503 while a node's date is behind its logs. A node that has had only points from the future for 30 s answers them with 503, unless another intake's senders agree with its clock. So does one that was restarted, once backlogs have run past its clock, and one whose date is before 2026, which also dates no line.
- A change of `exemplar_bytes` gets 503 until the leaders of the tenant's partitions have it.
- From cluster version 4, a steady trickle of failed requests no longer holds a tenant's watermark at the first of them.
- After a step of all clocks, a restarted node takes up the time that the others keep, and becomes ready. A query that names no time is marked while it would miss points of the new time. The answer of `heartbeat.time` has more fields.
- From cluster version 4, the watermark follows a tenant that has many senders which stay behind. It used to stand still.
- A point is dropped only once its partition has run for the whole retention, so a wrong date destroys none early. After a stop of over 15 minutes, the space of expired points comes back later by as much, or by one retention at most. From cluster version 4 a partition's snapshot keeps those stops.
- A query that names no time goes by the cluster's time on a node whose clock is wrong. A node that gets no heartbeats asks the others for that time, with the new call `heartbeat.time`. So upgrade nodes that have only the query role last: until another node can tell them, their time is in doubt.
- A rule group that is over a year behind its watermark goes on from the present.
- A node whose time is in doubt answers 503 to a new token, and to a rule group that is posted or deleted, after waiting for up to 8 s. It marks the answer to a query that names no time as incomplete.
- While a node's time is in doubt, as just after its start, requests for silences and alerts wait for up to 8 seconds, and then get 503.
- A silence that is made with the UI or amtool just after all clocks were stepped forwards begins at once. It was pending until the nodes followed the step. That also holds if it has to wait at its node, and the UI's no longer name a start.
- An intake that half of the leaders ignore for its clock is not ready.
- A step of a node's clock forwards delays alerts by one retry horizon.
- A rule group that was set back by an old date goes on from where it was once the date is right. The rule state has new fields for that, from cluster version 3.
- `tidemark-lab verify` has the faults `wrong-date` and `wrong-date-and-kill`.
- `tidemark-lab verify --items` dates its items by a time that a step of the machine's clock does not move, and the scenario `lagging-partition` always stalls series that rules read.
- Watermarks follow an earlier date only once senders agree with it, or after 10 minutes without senders. Heartbeats and their acks have new fields for that, from cluster version 3. A cluster of several nodes has that protection once its upgrade is finalized.

### Tenants, strangers and overload

- A node that becomes a tenant's quota owner again no longer grants series beyond `max_series` by its old count (P36).
- A receiver's text is expanded once, in the sandbox. Rocket.Chat's `fields` and `actions` can now use template files. What an Opsgenie team's name expands to is no longer run as a template again.
- From cluster version 7, a large tenant that comes back late after a start is no longer taken for a flood by a node that holds none of its series (N9). For that, the balancer's polls carry the large tenants' shares.
- A receiver whose error is not valid text no longer crashes a node that has lost its majority, and its failure is shown.
- Sealing, merging and snapshots take bounded memory, whatever a tenant's labels and however dense a series. A large merge now needs temporary room on the disk, about as much as its block's index. No format has changed.
- New series with many labels of their own are judged by the memory that those take, so a node that is nearly full refuses them sooner.
- Only two writes for each core are decoded at once. OTLP attributes, pooled buffers and the forms of deletions count towards a node's memory. An OTLP request whose attributes are too long as text gets 413.
- Planning a query, and sorting a series that was written out of order, give way to other queries and stop at the timeout.
- The UI's files are compressed once, with gzip, and a `Range` header on them is ignored.
- With TLS, a fleet that reconnects at once gets in. A handshake that has not begun after 8 seconds is closed. Senders at other addresses get through a flood of handshakes from one, though every tenant's alerts about missing data still wait meanwhile. Agents are asked to take turns before the budget of connections is full.
- A sender that shares its address with a stranger's flood of handshakes is no longer paged for. Such a flood now delays every tenant's alerts about missing data for as long as it lasts, and a few dozen clients no longer do.
- Handshakes that a node can sign within a second are served in order however many they are, so that they hold no tenant's alerts.
- A rule, notification, seal, merge or snapshot that panics no longer stops the node, and one that ends the process all the same is set aside at the next start. The alert `TidemarkWorkCrashes` names the tenant.
- A rule whose scan panics on most replicas of a partition is set aside, and no longer stops its group. From cluster version 5, so is one whose scan has ended their processes.
- TLS handshakes from ever new addresses no longer shut out an address that comes again, such as a load balancer's.
- A deleted tenant's alerts are resolved as of their start, however far behind an Alertmanager's clock is. A pager's `location` must be a zone's usual name, and not one such as `posix/UTC` or `localtime`.
- Removing a cluster secret also closes the connections that a node has dialled with it. The peer port accepts only X25519 and its hybrid with ML-KEM, which every release offers.
- A node with neither `--admin-token` nor `--insecure` gives 403 to reads, and to a browser's changes, under a name that is not its own. **If you read from such a node through a proxy that passes on another name, give that name in `--external-url`.** Agents' writes are not affected.
- After a start, a backlog no longer shuts the window for writes, and the largest tenant's dashboards are not paced for time that they never had. A tenant that returns from a silence at its old rate is no longer paced as a flood.
- A node that is refusing far more senders than it can afford keeps each `overload` answer for up to 4 seconds, which slows senders that ignore `Retry-After`.
- Answers are no longer marked incomplete because all replicas are slow. If the network is cut just after replicas have been slow, the marked answer takes up to 4 seconds, where it took one.
- A write's 9 seconds now count from when it reached the machine, on Linux, and not from when the node got round to reading it.

### Queries, the UI and the commands

- A conditional save or deletion of a dashboard that a node has to repeat no longer gets 412 from a replica that has just been opened from a snapshot. Snapshots now have the latest such changes, in a form that earlier releases pass over.
- `/api/v1/rules` and `/api/v1/alerts` wait out an election in the catalog, for up to 6 s, where they were marked incomplete after one. In an outage, their marked answer comes within a second, or four at its start.
- `/api/v1/rules` and `/api/v1/alerts` are marked incomplete if only a minority of a group's partition answers. They wait up to 4 s for a majority first. New replicas count only once they vote. A leader names its voters in its answer, and other replicas say if they have no vote, in fields that earlier releases ignore.
- Resharding no longer locks a full tenant's series out. An intake asks their former partitions with the new call `limits.known`. It takes effect once the upgrade to cluster version 3 is finalized.
- After a resharding, `max_query_series` and `max_query_points` count as they did before it. From cluster version 3 on, windows that hold the resharding are read in slices, so they no longer run out of memory.
- The work that a resharding adds to a query no longer counts towards `max_query_seconds`, so such a query may run for up to 16 times that. A tenant's queries take turns for it, and try again with fewer partitions at once if they lack memory.
- OTLP deltas of one request that have the same labels and millisecond are added up, unless a whole export is repeated. Only the first counted.
- From cluster version 4 on, a write gets 400 with `conflicting_deltas` if a series already has another delta for the same millisecond. It was acknowledged, and did not count. Leaders tell the intake with a new outcome of a batch.
- From cluster version 6 on, an OTLP delta also gets that 400 if it has the same value as the first, but another start time or other nanoseconds. An intake sends a hash of those with each delta, and a leader remembers the newest, in up to about 10 MiB.
- An estimated answer has an entry in `infos`, and no longer shows a counter's values out of order.
- `tidemark silence add` takes lists of matchers. It and the `filter` parameter refuse a value with a stray quote. The command and the UI refuse single and curly quotes, an unquoted value with `=`, `~`, a brace, an invisible character or a quotation mark at either end, and an unquoted name with anything but letters, digits and `_.:/-`. Check the silences that were made from a list: they may mute every alert.
- `tidemark delete --yes` and `tidemark tenant delete --yes` exit with 1 if the tenant does not exist, which includes one that is already deleted.
- `GET /prometheus/config/v1/rules` is indented by two spaces, and is valid YAML whatever a rule's layout.
- A number panel shows an infinity, and puts "was" before a value that is not of the last step.
- Pairs are merged by new rules, which also apply to the points that are stored already. `up` is 0 only if no half reaches the target, a change of half leaves no gap and adds one point, and intervals of up to ten minutes count once.
- A pair's preferred half is not shown between two outages that are under a quarter of an hour apart, if the other missed nothing. Intervals of up to an hour count once, a half's failure is judged by both halves' intervals, and the answer about many senders no longer depends on the range.
- From cluster version 6 on, `rate`, `increase` and `delta` over three intervals or more no longer dip when one half of a pair takes over from the other. A scan's points say where that is.
- From cluster version 7 on, those three over up to 31 minutes stretch a burst no further than for one server when a pair changes halves, and neither dip nor go missing over two intervals. A scan's points come with each half's own around the change (Q40, P32, Q7). Such a query can take up to three times the memory for those series, and all reads of pairs are somewhat slower. An alert whose `for` is one interval short of its range pages falsely more often than before (Q49).
- A pair's `rate` and `increase` do not show a burst for a second time because one half's clock is ahead (Q50).
- From cluster version 7 on, `rate` and `increase` over up to 31 minutes show a burst at a change of half for at least as long as for one server (Q46, Q48). At every version, a pair is merged without its expired points (Q47).
- From cluster version 7 on, `rate` and `increase` over more than 31 minutes also show a burst between two close scrapes of a pair for as long as for one server (Q48).
- A query of pairs takes no memory for a burst of series that ended before its range and has left memory. One short gap between a slower half's scrapes is no longer taken for its interval.
- From cluster version 3 on, a selector that requires the replica label reads the halves of a pair apart, and pairs are merged across a resharding, with a new kind of scan task.
- A write gets 400, though it is stored, if it has different values at one time for series that differ only in an `ha_replica_label` which does not begin with `__`. Change that setting to a label that only the senders add.
- An answer has an entry in `infos` that begins with `merged:` if it has read such series as one. A scan's reply has a new field for that.
- A restore loads both halves of a pair, and a backup of one tenant holds both, with the label that is named by the byte 255. Restore those with this release, into a cluster that runs it.
- `tidemark delete` and `tidemark tenant delete` delete nothing if the cluster cannot say whether the tenant exists. Repeat them.

### Other changes

- A request whose URL is over 8 KiB is the last on its connection. Idle connections kept such URLs in memory that was not counted.
- On busy cores a large panel starts fewer threads and is hedged less, so it slows small ones far less.
- `rate` and `sum` are faster on x86-64, and `quantile` uses all of a node's cores. At cluster version 2, `label_replace` runs on the nodes that hold the series.
- While a node is dead, a stall of up to four seconds in another no longer marks answers incomplete.
- A query that meets a node whose memory is full reads another replica, where it got a 503.
- At cluster version 2, the state in a partition's snapshot is compressed: on disk, on its way to a new replica, and in backups.
- A node with an old copy of the catalog, as after a restart, no longer acknowledges a write to a tenant that has been deleted. No query found those points until a later tenant of the name did.
- A node whose clock is behind no longer lists a pager's resolved alert for that much longer.
- A pair's series whose target stamps its own points, at uneven times, no longer loses a point at a change of half. Reading a pair is a quarter faster.
- At cluster version 2, the text of all tenants' rules and pagers is [bounded](../../docs/rules.md#limits), so that the catalog always fits a node's memory and can be sent to a node that joins.
- A tenant that is created with a `max_series` of over 8 million gets a partition for each million. One whose limit is raised later is resharded as soon as it starts to grow.
- Replicas and leaders are evened out by their series within a minute, and a new leader of the catalog no longer undoes that.
- A node that has handed over its partitions for lack of processor time gets them back after a minute, and not after five seconds.
- A restore from the bucket no longer gives a deleted tenant's points, dashboards or silences to a later tenant of the name, nor brings back a dashboard that was deleted as a leader changed. Both need cluster version 2.
- A recovery from a replica that was behind no longer overwrites the newer settings, rules and dashboards in the bucket.
- At cluster version 2, the log names a known series by its serial number, and no longer by its ID. An agent's point takes a quarter of the bytes there, and on its way to the followers.
- At cluster version 2, an alert on a recorded series that had a gap while its tenant was held no longer waits for the whole hold, if the series is an aggregate `by` labels that the alert keeps.
- A cut link is routed round as quickly in a cluster that has lost many members.
- A small write takes less processor time.
- An overloaded node no longer spends a third of its time on the watermarks of senders that are behind. A write waits up to 4 seconds to start, where it waited 5, or 3 after a refusal.
- At cluster version 2, a node parses only the rule groups that it evaluates, and does so behind the dashboards. Groups that were stored earlier gain this when they are next changed.
- A rule group reads the windows that it has missed in one query. At cluster version 2, it also needs only one for evaluating its rules early.
- Saving a catalog of 400,000 rules takes a node a quarter of the processor time, and 23 MB where it took 600.
- A node checks each file's checksum as it sends it for a backup. If that is wrong, the backup goes to another replica, and this one is repaired. **Take a full backup again, since incremental ones rely on what 0.1.0 copied unchecked.**
- A block that the bucket has lost is put back, if a replica has it on its disk or in its cache.
- `tidemark_bucket_failures_total` no longer counts the requests that a node has called off itself, and now counts a follower's failed reads of the others' claims.
- An import or export that is given another's `--progress-file` no longer passes over the hours that are listed there. One that 0.1.0 began starts again.
- A node that began alone and has lost its disk learns from its bucket that it has peers, and waits for them. **To start afresh at the same address and bucket, give it `--expect 1`.** A node with peers and no `--join` warns of that.
- A backup turns to another replica even if the first fails after more than five minutes of sending.
- The writes that a frozen node holds up end sooner.
- Deleting series without pause no longer keeps blocks from being merged, which made queries slower for as long as it went on.
- After a short gap in both halves of a pair, one half's scrape is no longer mistaken for the other's and left out.
- Alerts that an Alertmanager or its proxy refuses, as with a 413, are sent again in smaller requests, and no longer hold up the tenant's later pages.
- An alert that an Alertmanager always answers with a 5xx, or hangs up on, no longer holds up the tenant's later pages.
- A notification that a pager's receiver keeps refusing is sent shorter, so one alert no longer keeps its group from paging.
- A tenant can no longer take a node over its memory with a pager's Jira fields, a long payload, a receiver's headers, a silence of thousands of matchers, or long labels on many routes. Nor can it hold processors with a huge private key, or with long lists of matchers or time intervals.
- A few TLS connections that sent a body in tiny records could stop a node's heartbeats, and so everyone's alerts.
- A pager's errors no longer repeat an answer of Slack, Telegram, WeChat or Rocket.Chat, and a changed template file can no longer send a `<secret>` to a new host.
- Folded text (`>`) with an indented line no longer gains a line break each time that a pager's configuration is applied.
- Tidemark's own alerts outlast an outage of an hour, or of six once the upgrade is finalized, where they resolved after 5 or 10 minutes. A resolution of one is sent until it is taken, also by a new leader.
- A pager's webhooks get an `Idempotency-Key`, and its mails a `Message-Id`, that stay the same when a new leader sends the notification again.
- An election no longer makes a tenant's pager send `TidemarkRuleSetAside` or `TidemarkAlertsDelayed` again, and then resolve it while it still fires.
- `TidemarkRuleSetAside` no longer resolves when its group's replica moves, nor `TidemarkAlertsDelayed` when no replica answers for a moment.
- Replaced blocks leave the bucket even while deletions keep coming.
- A node that was paused no longer slows the queries of the tenant that it was serving at that moment.
- Alerts that clients post to pagers are paced on a busy node, so a flood of them no longer delays other tenants' pages.
- The pagers' notification logs are bounded for all tenants together. Beyond the bound, a route's new alerts share one group.
- A tenant whose neighbours have filled the memory for pagers keeps an eighth of an equal share, where it had 16 KiB.
- A cached panel no longer shows points that expired while `retention_days` was lowered for a short time.
- A node passes on two of a tenant's deletions at a time, so that a flood of them does not keep all its replicas busy.
- A query that panics no longer leaves its shard locked.
- A series that is deleted and written again over 400 times between two snapshots no longer runs its replicas' nodes out of memory.
- A series with millions of points in one request is refused alone. Other tenants' writes to the same partition could get its 400 too.
- A native histogram whose zero threshold is NaN is refused, and one that is already stored is read with a threshold of 0. Each `sum(rate(...))` of one took a core until the node was restarted.
- A backup to S3 no longer succeeds with half an archive when a node fails while sending it. **Test any such backup that 0.1.0 took by restoring it, or take a full one again.**
- An incremental backup no longer relies on an earlier one whose name has been given to another, which made it impossible to restore.
- After `recover --reset`, the partition's dashboards and silences stay in the bucket, where they were overwritten within ten seconds.
- A command no longer reports success when a proxy's redirect, such as from `http` to `https`, has turned its change into a GET. **If your `--url` redirects, check the tenants that you deleted and the rules that you applied through it.**
- `tidemark rules delete` and `apply` no longer delete a whole namespace in place of a group that is named `.`.
- `tidemark delete` refuses an empty `--start` or `--end`, which it took for no bound. Without `--yes` it now fails if its list would be incomplete.
- An import or export that carries on after an interruption copies again any two hours that were not over when it first copied them.
- While a tenant is held, an alert no longer resolves early because a series has ended, even for one scrape, if the one that replaces it may be late.
- While a tenant is held, `histogram_quantile` of a recorded histogram no longer pages from only some of its buckets.
- A rule waits for a negative offset that is written as an expression, such as `offset (-5m)`. One with `step()` or `range()` in a duration is not evaluated early.
- When a changed group records a series by another rule than before, the series no longer ends for one window.
- While a tenant is held, an alert no longer resolves early because a recorded series has ended. It waits for the tenant's watermark, since the replacement may be late.
- A rule waits for a negative offset on `@ end()` or `@ start()` inside a subquery that has an offset of its own.
- An aggregate of a join `on (__name__, ...)` fails as in Prometheus if two results of the join have the same labels. It used to answer.
- The bucket's cache counts a small block by its size, and not as 1 MiB, so many small blocks no longer push each other out.
- A full tenant that deletes its series can write again within seconds. Their labels could count against it for five more minutes.

## 0.1.0

Supports cluster version 1. This is the first release, and it does not read the data of earlier builds.

- Takes Prometheus remote write, OTLP and InfluxDB's line protocol, and acknowledges a point once a majority of its replicas has synced it.
- Serves Prometheus's query API, and says in every answer whether it is complete.
- Evaluates Prometheus's rules behind a watermark, so that late data pages nobody. Pages go to each tenant's own receivers, or to an Alertmanager.
- Replicates, balances and heals by itself. Sealed blocks stay on the nodes, or go to a bucket.
- Has limits, tokens and usage figures for each tenant, deletion, backups, import and export, and a UI.
- Is upgraded one node at a time, and can go back until `tidemark upgrade finalize`.
