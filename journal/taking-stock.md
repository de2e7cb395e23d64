# Taking stock

Date: 2027-01-01. Kind: record. Status: current.

We set out to carry more load with fewer mechanisms. This page says whether the code became simpler between b60e70b and 59cad96, and what its next maintainer should do first.
**It did not.** One scheduler replaced several, but the product grew by three quarters, and its constants and feedback loops grew with it.

The reader had written none of the code, and read about half of it: the paths of a write, a query and a page, the watermark, storage, backups and most of the log.
The decoders, the query kernels and planner, `ruler/rules`, the catalog, `rpc`, the file formats, most HTTP handlers and the commands were only counted and searched.

## Counts

| | b60e70b | 59cad96 |
|---|---|---|
| Lines | 48,360 | 84,775 |
| Comment lines to a line of code | 0.11 | 0.13 |
| Longest function, in lines | 55 | 70 (`cmd/tidemark/serve.go`); ten are over 55 |
| Tuned constants | 548 | 984 |
| Feedback loops | 24, and 27 or more as counted here | 41 |
| Places where a write can wait or be refused | 19, and about 24 as counted here | 24 |
| Ways to sense a shortage of processor time | 4 | 2 |

The first four rows come from this command, in a checkout of each commit. It leaves out tests, the lab, and 10,136 generated lines.
A tuned constant is a line of a `const` declaration with a number or a duration in it, so some sizes and field numbers count too. An earlier count gave 540 for b60e70b.

    find cmd internal -name '*.go' ! -name '*_test.go' ! -name '*.pb.go' ! -path 'internal/lab/*' | xargs awk '
      /^[ \t]*\/\// { comments++; next }
      /[^ \t]/      { code++ }
      /^func .*[{(]$/ { start = FNR }
      /^}/ && start { if (FNR - start >= longest) longest = FNR - start + 1; start = 0 }
      /^const \($/  { block = 1 }
      /^\)/         { block = 0 }
      (block || /^\t*const /) && /= .*[0-9]|= .*time\./ && !/iota|"|0x/ { tuned++ }
      END { print NR, comments / code, longest, tuned }'

The last three rows are counted by hand, and listed below. No list was kept of the earlier 24 and 19, so we looked in b60e70b for the forerunner of each item instead.

### Where the growth is

| Packages, by their present names | b60e70b | 59cad96 |
|---|---|---|
| `shard`, `blockstore`, `bucket`, `compactor`, `deletion` | 5,985 | 12,761 |
| `query` | 8,032 | 12,849 |
| `cmd`, `cli`, `client`, `backup`, `transfer`, `localcluster` | 2,343 | 6,375 |
| `api` | 3,385 | 6,914 |
| `pager` | 0 | 3,223 |
| `ruler` | 3,629 | 6,806 |
| `partition` | 1,936 | 4,491 |
| `cluster`, `server` | 4,541 | 6,756 |
| `intake`, `scheduler`, `budget` | 5,403 | 7,503 |
| `watermark`, `heartbeat` | 3,806 | 5,655 |
| `multiraft`, `rpc` | 7,603 | 8,771 |
| The rest | 1,697 | 2,671 |

Of the 36,400 new lines, about 18,000 are in files that exist only for a new feature. The pager has 4,600, and history in blocks and a bucket 3,800. Pages ahead of the watermark have 1,900, and import and export 1,500.
Dashboards, exemplars, usage, pairs and upgrades have 2,300 together, and deleting and the new kinds of backup 800 each. The sandbox, relays, the results cache and some smaller features have 2,600.
The other half includes those features' commands and routes, joins, defences against hostile tenants, and [statements that were unpacked](names.md). We did not measure these apart.

### Feedback loops

A loop is code that measures the running system, and changes a limit, a pace or a route by what it finds. Timeouts, fixed limits and plain backoff are left out. A star marks the 14 without a forerunner.

| What is sensed | What is changed | Where, under `internal/` |
|---|---|---|
| Pressure, and the bytes finished | The window of writes | `scheduler/writes.go` |
| Pressure | How many queries and rule groups may start | `scheduler/queries.go` |
| A tenant's recent and usual usage, and pressure | Its pace and its place in the queue | `scheduler/usage.go` |
| A recent refusal, or a long queue | How long claims wait, and whether the newest goes first | `scheduler/dispatch.go` |
| ★ An idle queue of writes | Its window, for 40 s | `scheduler/dispatch.go` |
| ★ Pressure, and the retries booked | `Retry-After` | `scheduler/writes.go` |
| A tenant's rate of refusals | The delay of each | `intake/limits/limiter.go` |
| Its points at all intakes | This intake's token bucket | `intake/limits/limiter.go` |
| Free memory | The size of each pool | `budget/budget.go` |
| Free memory, and who is growing | Who may create series | `budget/series.go` |
| The process's memory | The garbage collector's pace | `server/footprint` |
| ★ Connections, and the accept queue | Keep-alives and evictions | `api/conntrack/limits.go` |
| ★ An address's wasted handshakes | Its rate of handshakes | `api/conntrack/handshakes.go` |
| The rate of requests | The flush interval | `intake/forward/policy.go` |
| When in the interval they arrive | Whether they wait for it | `intake/forward/policy.go` |
| The number of leaders | How flushes are staggered | `intake/forward/policy.go` |
| A leader's timeouts | The time that it is given | `intake/forward/call.go` |
| Proposals, and their overlaps | How long the log lingers | `multiraft/flush.go` |
| The WAL's size, and unsaved memory | When snapshots are taken | `multiraft/core/compaction.go` |
| A disk that is slow or full | Who leads, and who is sent entries | `multiraft/core/health.go` |
| Late ticks | Who leads | `multiraft/core/health.go` |
| Round trips | Who leads | `multiraft/core/latency.go` |
| ★ A silent link | Its relay | `rpc/path.go` |
| The cost of a query's shape | Its queue, its spread and its hedges | `query/costs.go` |
| Silent or late calls | Hedges, within a budget | `query/fanout/hedge.go` |
| Slow probes, and lost races | Which replicas are read | `query/probe/probe.go` |
| A query that lacks memory | Its reserve, or its partitions at a time | `query/engine.go` |
| ★ How late a tenant writes | Which cached steps are tried | `query/reuse.go` |
| ★ A failing bucket | Whether reads wait for it | `blockstore/cache.go` |
| ★ The time of an early pass | The rest after it | `ruler/early.go` |
| ★ A rule over its limits | How long it is set aside | `ruler/setaside.go` |
| ★ The time of a pager's template | Its lane and its rest | `pager/receiver/sandbox.go` |
| ★ An Alertmanager out of reach | Its relay | `ruler/notify/relay.go` |
| A stream's steady age | Whether it holds the watermark | `watermark/late_stream.go` |
| Whether series change intakes | Whether a roll call awaits them | `watermark/rollcall.go` |
| Senders' and peers' clocks | The intake's time | `heartbeat/clock.go` |
| ★ The number of refused tenants | How coarsely holds are rounded | `heartbeat/tracker.go` |
| ★ Probes, and tenants falling silent | A freeze of all watermarks | `heartbeat/ingress` |
| Each partition's series | Where its replicas are | `cluster/balancer/policy.go` |
| A tenant's series | Its shard size | `cluster/balancer/policy.go` |
| ★ The time to save the catalog | The pause before the next save | `server/follow.go` |

### Where a write can wait or be refused

Each bound or wait that a valid write can meet counts once, from its connection to its answer.

- **Before the intake, 4:** the limit on connections★, TLS handshakes★, a node that is starting, and the lookup of a token.
- **At the intake, 13:** creating the tenant, `max_stored_bytes`★, the rate of points, the check for overload, backfill's memory, the pool of bodies, the scheduler's queue, the pool of writes,
  the first heartbeat, the limits on series, a resharding, storing exemplars★, and the delay of a refusal.
- **On the way and at the leader, 7:** the forwarder's flush and retries, memory for new series, the pool of proposals, the queue for creating series, the log's pending bytes, its linger, and a full WAL or disk.

The four with a star are new, and [the scheduler](scheduler.md#what-there-is-now) removed four.
A shortage of processor time is sensed by the scheduler's pressure, and by the log's late ticks. That page counts one way, because it leaves out the log.

## Bugs that the reading found

All were open at 59cad96. We reproduced the first, and only read the others.

1. **One tenant could get other tenants' valid writes a 400.** One series with 3.4 million points fits in a request, but its batch is over the 32 MiB of a log entry.
   `intake/forward/handler.go` then answered every batch of that entry as malformed, and senders drop such points. With default limits and one partition, two such requests cost the neighbours six writes. **Fixed:** such a series is now a batch by itself, which the leader refuses alone. The failure of a whole entry can now always be retried.
2. **`recover --reset` destroys the bucket's copy of the partition's dashboards and silences.** `backup/documents.go` saved the empty partition over it within 10 s. **Fixed:** a leader [removes only what it has seen deleted](backups.md#three-ways-to-lose-the-last-copy).
3. **`TidemarkRuleSetAside` can page twice, and resolve while it still fires.** One failed try, as in an election, moves it to the pager in memory, and the logged one lets it lapse. `pager/unlogged.go` also remembers that move by tenant, and not by alert.
   **Fixed:** that alert now goes only through the log, since a new leader could not know in whose memory it was. `TidemarkAlertsDelayed` had the same fault, and also moved between nodes' memories when one returned.
   A node now goes on telling every pager that took it, and adds another only when all have missed two repeats. We rejected always telling the log too, which needs no state but pages again after each outage.
   Reading on found two more false resolutions, both reproduced and fixed: of the first alert when the leader's replica moved away, and of the second when no replica said how far a group was.
4. **A batch that an Alertmanager always refuses blocks its tenant's later pages** from that partition. `ruler/notify/dispatcher.go` bounds a batch by its count and not its bytes, so a proxy's 413 could do it.
   **Fixed:** a batch is bounded in bytes, a refused one is halved, and an alert that is refused alone goes without its annotations, or else waits behind the others. A deleted tenant's resolutions had the same fault.
   Only 400, 403, 413 and 422 count as refusals, because halving at every failure would multiply the requests to an Alertmanager that is overloaded.
5. **An incremental backup trusts an earlier archive by its name.** If names are used again, `backup/incremental.go` could report success for a backup that cannot be restored. **Fixed:** it compares checksums with that backup's manifest.
   Looking for more, we found and fixed a worse one: a backup to S3 took an archive that a failing node had cut short for a whole one.

A second reader then took the decoders, the limits, the catalog, most of `rpc`, the partition's small stores and the HTTP handlers, and reproduced these:

- **One tenant could stop every query on a node, until its restart.** Prometheus's validation accepts a native histogram whose zero threshold is NaN, and its arithmetic then loops for ever. Most queries meet that in a sandbox, which is killed, but `sum(rate(...))` runs in the node.
  On two cores, after two such queries, one core spun and another tenant's query got 503. **Fixed:** the intake refuses such a histogram, and one that is already stored is read with a threshold of 0.
- **The catalog can outgrow the 256 MiB of a call.** Seven tenants with 30 MiB of rule text each are within their default limits, and their catalog of 280 MiB cannot be fetched. **Fixed** later: [the tenants share a bounded room](catalog.md#how-large-it-may-be).
- **Bucket indexes near 2³¹ make Prometheus's arithmetic panic**, and so does a label of over 16 MiB, which needs `max_label_bytes` lifted. In our runs that failed only the tenant's own queries, so we left it.

Another reader took import and export, remote read, the commands, and the fan-out, scans and sandboxes of queries. They found nothing in what a node runs, and reproduced these in the commands:

- **A change could be reported as made when it was not.** Go's client follows a 301 or 302 with a GET, so behind a proxy that redirects to `https`, `tenant delete --yes` read the tenant and said that it was deleted. **Fixed:** a redirect that changes the method is an error.
- **Deleting a rule group named `.` deleted its whole namespace**, because the node redirects to the cleaned path. **Fixed:** the command escapes the dots.
- **`delete --start "$UNSET" --yes` deleted from the beginning of time.** **Fixed:** an empty bound is refused.
- **The preview of a deletion dropped the `incomplete:` warning**, and could say that no series matches. **Fixed:** it asks for a whole answer.
- **A copy that carried on could leave a gap.** A part was noted as done although its span had not ended, so the points that came later in it were never copied. **Fixed:** such a part is not noted.
- **A `--progress-file` does not say whose it is.** A different copy that is given the same file passes over the first one's parts. **Fixed** later: each line begins with a hash of what is copied and where to. A header would have needed a refusal, and a rule for files without one.

A reading of the shard, its file formats, the bucket and the cache of blocks found one more:

- **Deleting one series again and again could crash a node.** Each deletion leaves a forgotten incarnation in the series table until the next snapshot, all under one hash. At the 417th, the hash table doubled its directory until memory ran out, while the entry was being applied.
  We reproduced that on a shard, and not on a cluster. By our estimate a tenant can get about 360 deletions through in the five minutes between snapshots, so it takes a late snapshot or a replica that is catching up.
  **Fixed:** a new incarnation takes the forgotten one's place in the hash table. No lookup gives another result, so entries are applied as before.

### In the rules

One more reader took `ruler/rules`, the query planner, pipeline and kernels, and the newest changes to `shard/index` and `shard/table`. Only the rules had bugs. Each was shown by a test that failed, and is fixed.

- **An alert could resolve early when a join's partner was replaced.** In `x > on (service) group_left limit`, the old `limit` gets a stale marker on time, and the first point of the new one is late.
  A series counted as complete for three quarters of an interval after its marker. It now waits like an unseen one from the marker on.
  Treating every such join as an aggregate would also have worked, but would have delayed its pages in every hold.
- **`histogram_quantile` was not taken for an aggregate.** The buckets of a new recorded histogram are written early one by one, so a quantile of some of them could page. On recorded series it now waits for the tenant's watermark, as `sum` does.
- **Durations that are expressions were taken for zero,** which is how the parser leaves them. So a group did not wait for `offset (-5m)`, and read data that had yet to arrive. A replay also gave `step()` and `range()` in a duration other values than a window does.
- **A retired rule's stale markers could hide the points of the rule that took over its series.** They were written with the window's first flush, and of two points at one time the first stays. They now wait for the group's last rule of that metric.

That reader left three suspicions. A failing test proved each, and they are fixed.

- **The early resolution remained for a recorded partner.** A recorded series now counts as complete only up to its first stale marker in the hold, even if it comes back. That delayed the alerts on such a series until their group got there, which [proved far too long](watermark-cases.md#a-late-page-that-no-test-saw), and now goes only for rules that drop some of its labels. Keeping all joins with recorded series from being evaluated early would have delayed them in every hold.
- **A subquery's offset was set against that of an `@ end()` inside it,** which the engine does not do. `(x @ end() offset -5m)[5m:] offset 10m` read five minutes ahead and waited for none.
- **`count(a + on (__name__, host) b)` answered where Prometheus finds two results alike.** A one-to-one join checked only that its keys were distinct. If the operator drops a part of the key, it now checks the results' labels, and leaves a clash to Prometheus's engine.
- **A series that was stale for just one scrape left no gap,** so its late replacement was not awaited. The time from a stale marker to the next point is now always a gap, whoever's sender has failed.
- **A full tenant could stay full for five minutes after it had deleted everything.** A test of the cluster failed about one time in ten, when a snapshot fell between its write and its deletion. The snapshot's file of labels went on counting until the next one. It no longer counts while its tenant has a tombstone.

## What to simplify, most useful first

The savings are estimates, and come to about 1,300 lines. So the size is in the features, and tidying will not bring it back down.

| | What is wrong | What to do | Lines |
|---|---|---|---|
| 1 | `scheduler.Queue` is two queues in one type. `favoursUsual` changes its order, its window and its room, and `dispatch.go` cannot be explained on a page. | Give writes their own policy. Measure whether the wider window after a start is needed. **[Done](long-overloads.md)**, but the wider window stays, and was not measured apart. | 80 |
| 2 | Work still takes turns outside the scheduler: `api/rulesapi/admission.go`, `api/rest/limiter.go`, `pager/receiver/sandbox.go`, and `groupParser` in `ruler/tenant_groups.go`. | Use a `scheduler.Queue` for each. **Done** for the rules, in the API and in the ruler. | 200 |
| 3 | `partition/metadata`, `dashboard`, `exemplars`, `usage` and `pager/remote.go` each find the tenant's first partition, call its replicas, and catch up before a read. Each has its own timeouts. | One client for that partition. **Done:** `partition/remote`. Five delays before a hedge became one, of 200 ms. | 300, and it saved 68 |
| 4 | `watermark/trouble.go`, `loss.go` and `Outlook.Series` are the hardest code to follow. A trouble has 17 fields, and its cases correct each other. | Write the cases as a table first. Remove those that the simulation does not miss. **The tables are written,** and the code follows them. [No case could go](watermark-cases.md). | It grew by 115 |
| 5 | "Hold no more than you leave free" is written in `budget`, `scheduler/dispatch.go`, `partition/set.go`, `pager/remote.go`, `ruler/quota.go`, `ruler/node_quota.go` and `cluster/catalog/change.go`. The shares are set in several packages, and add up to nearly twice `--memory`. | Put every share in `budget`. **Done** for the rule and the large shares. Their sum is as it was. | 100 |
| 6 | `backup/store.go` is a second `bucket`. `backup/resend.go` and `retry.go` repeat `transfer/cluster.go`. | Keep one of each. **Done** for the bucket and the retry, which also let a copy of over five minutes be tried again. The two senders stay, as one reads shards and the other Prometheus's series. | 170 |
| 7 | A peer's health is kept seven times: in `multiraft/core`, `rpc`, `intake/forward`, `intake/limits`, `query/probe`, `heartbeat` and `cluster/balancer`. | Let `intake/forward` and `intake/limits` ask `rpc`. **Not done:** `rpc` knows after some seconds whether a peer answers a ping. Those two must know at once that it has failed their own call, which an overloaded node can do while it answers pings. | 80 |
| 8 | `ruler/watchdog.go`, `ruler/setaside.go` and `ruler/serieslimit` each raise, repeat and resolve an alert of Tidemark's own. | One announcer. **Done:** [`ruler/announce`](fourth-attack.md#tidemarks-own-alerts). | 120, and it saved none |
| 9 | Four loops decide when a write is flushed, in `intake/forward/policy.go` and `multiraft/flush.go`. | Measure what each still gains. | 100 |
| 10 | Nine packages compute their own backoff, and eight their own wake-up channel. `ruler/queue.go` repeats the heap of `scheduler/heap.go`. Eight packages declare a `Network`. | A backoff library, and one of each of the others. **Done** for the channel, which is `wakeup.Signal`, and for five of the `Network`s, which were `rpc.Caller` again. **Not** for backoff: each is one line of `min` and `max`, and configuring a library takes more. The heap is now `scheduler/indexheap`. | 150, and those two saved 28 |
| 11 | `blockstore/cache.go` shares fetches by hand. | `singleflight`. **Not done:** it does not tell a caller whether it has begun a fetch or joined one. Either those who join would hold the 64 places, or fetches would queue without a bound. | 40 |

The large parts that are written by hand, which are the decoders, `rpc` and `transfer/promdir`, each give a reason. We would keep them.

### Words

| Word | Its meanings in the code |
|---|---|
| window | A rule group's evaluation; the scheduler's bound on work; the time that a block covers; the range of a PromQL function |
| hold | Of a watermark; of a page's resolution; of memory |
| sender | An agent; an intake's source of heartbeats; a node that sends a snapshot |
| half | One of a pair of Prometheus servers, of which there may be more than two |
| claim | A place in a queue; a node's right to delete from the bucket; a rule's request for state |
| scheduler | The node's; the ruler's, which the node's also admits |
| replica | Of a partition; one of a pair, in `ha_replica_label` |
| epoch, generation, incarnation | Each counts the lives of two or three different things |

Private words that a newcomer must learn: *pressed*, *favoured* and *resuming* in the scheduler, which have since gone; *brief place* and *crowded* in queries; *outruns* and *overtakes* in the ruler; *witness*, *struck*, *relapse* and *doubt* in the watermark; and *judge* in `heartbeat/ingress`.
The snapshot of a roll still calls its fields `Tail`, `Early` and `Stale`. The renaming also spoilt a few comments, such as "The numClasses" in `intake/forward/message.go` and "of *tally" in `intake/limits/limiter.go`.

**Since then** the watermark's private words, *judge* and those fields have plain names, and the comments are mended. A doubt is a *lagging series*, a judge an *observer*, and `Layout.Handovers` is `FormerPartitions`.
A group that was outrun is *far behind*. A chunk's epoch is its *base time*, a node's incarnation its *boot ID*, and a shard's generation a `periodHead`. A shard *reserves* memory, a resolution is *delayed*, and a rule *requests* state.
`window` keeps its four meanings, since each is the field's own, and [Words](../docs/words.md) says where. `heartbeat.Sender`, `blockstore.Claim` and a pager's `Epoch` were not renamed.

### What else a second tidying found

- **Long functions.** Six were split, for about 40 more lines. Three are still over 55: `summarize`, `gather` and the forwarder's `dispatch`.
- **Dead and repeated code.** `deadcode` finds nothing that neither a program nor a test reaches. A search for runs of seven like lines finds imports, declarations and boilerplate, and no logic worth sharing.
- **`rpc`, read whole,** had one bug. A node chose its three candidates for a relay among all the peers that it had ever called, former members too. So after many replacements, a cut link could stay cut for long enough to freeze every watermark. That is fixed.
  Its promise that messages arrive in order was also untrue across a reconnection. Nothing relies on that, and the comment now says so.
- **CI** now installs its packages, lints, simulates and builds the raced binary side by side, and prints the time of each stage. We could not time it. The three stages that keep real time still run alone, so 15 minutes is unlikely.
