# Fine print: querying

The constants and rare cases behind [the manual's page](../../docs/querying.md), whose headings these follow.

| Endpoint | Parameters |
|---|---|
| `query` | `query`, `time`, `lookback_delta`, `record_interval`, `limit`, `stats` |
| `query_range` | `query`, `start`, `end`, `step`, `resolution`, `lookback_delta`, `record_interval`, `limit`, `stats` |
| `series`, `labels`, `label/{name}/values` | `match[]`, `start`, `end`, `limit` |
| `status/tsdb` | `match[]`, `limit`. The metrics and labels with the most series, and those growing fastest. |
| `format_query`, `parse_query` | `query` |
| `query_exemplars` | `query`, `start`, `end`. Only the [newest exemplars](../../docs/sending.md#exemplars) are kept. |
| `status/buildinfo` | None |

All that read data also take `timeout` and `partial_response`. `series` lists exactly the series with a point in the
range. The label endpoints answer from the index, and like Prometheus's may include a series that has a gap there.
In `status/tsdb`, counts of distinct values are estimated from samples of 256 where nodes have some of the values in common, and are otherwise exact.

## Narrowing a read

`metadata` then has only the metrics that have such series, and `status/tsdb` lacks its tables of new series. Both also take `match[]`.
Filters of which only some require a pair's replica label get 400, since they would count a half beside its pair.
A route that cannot honour one of the three answers 400, as those of alerts and dashboards do. So does every read that has the header `X-Prom-Label-Policy`, and every write that has `extra_label`.

## How far an answer can be trusted

  If one replica is dead and a second has only just fallen silent, queries wait for the second until it has been silent for four seconds, since it has probably only stalled. They wait as long for replicas that have just been answering slowly, since those are probably only busy. If one has long been silent and a second has only just stopped, they wait up to three seconds for the first, whose cut may just have ended.
- An answer is incomplete in three rarer cases too. A majority may answer while none of them can serve the read, which takes ten seconds to find out. A partition's only replica may meet a damaged file.
  Or the node may not know the tenant, and be unable to ask the cluster; then no partitions are named.
- After `tidemark recover`, answers that reach back to it are [marked](../../docs/backup.md#what-a-recovery-marks) until an administrator accepts the loss.
  While some of a tenant's data is late, a query of up to 2,000 series that reaches beyond it may get the watermark of just those series, which can be later than the tenant's.
  It does if it has one selector that names an `instance`, `host` or `pod`, or if a sender is being turned away.

A late point or a deletion shows in the very next answer, also if that [reuses steps](../../docs/querying.md#refreshed-panels).

## PromQL

Every case of Prometheus's own PromQL test suite runs through a five-node cluster in `make test-packages`. All pass but
[those that need an experimental flag](../../internal/query/testdata/corpus-exceptions.txt), which are checked to be
answered as Prometheus answers them without it. Two things can differ from one Prometheus server:

## What is fast

If a query is slow, add the parameter `stats=all`. The answer then names the `path` that it took, which is one of these four, from the fastest to the slowest.

**`fused`**: each node reduces its own series in one loop on all its cores, and sends only the result. The coordinator, which is the node that
was asked, combines only groups. This covers any nesting of

- selectors, with `offset` and `@`; `rate`, `increase`, `delta`, `irate`, `idelta`, `changes`, `resets`, `deriv`,
  `predict_linear`, `integral`, `double_exponential_smoothing`, `timestamp` and the `*_over_time` functions, also over subqueries;
- `histogram_count`, `histogram_sum` and `histogram_avg` of native histograms or of their `rate` or `increase`, and whatever only counts such series or asks whether they exist;
- arithmetic and comparisons with a number or `time()`; `abs`, `ceil`, `floor`, `round`, `sqrt`, `exp`, the logarithms and the `clamp`s;
- `label_replace` and `label_join`, unless they set `__name__` or their patterns are very large;
- operators with a `scalar`, which are joins with one row;
- joins, `and` and `unless` between many series and a side that is small or seldom changes, such as `kube_pod_info`. That side is fetched first and sent to
  the nodes. Put the large side on the left of `and` and `unless`, and on the side that `group_left` or `group_right` names;
- `sum`, `avg`, `count`, `group`, `min`, `max`, `stddev`, `stdvar`, `topk`, `bottomk`, `limitk`, `absent`, and `count_values` of up to a few thousand values in a graph of 240 steps.

Anything below is `fused` too if it is applied to the result of an aggregation. It then runs on the coordinator, and costs by the number of groups.

**`gathered`**: single series travel to the coordinator and are combined there, so the query is bounded by that node's memory and link. It takes eight bytes for each series and step.

- `a / b` and other operators between two large sides, `or`, `quantile`, `limit_ratio`, and aggregations of these use all of the coordinator's cores. Joins of a few series take this path too, since it needs only one round of calls.
- So does `histogram_quantile` of classic buckets. Aggregate first where you can.
- A query for which the nodes send over 10,000 rows or groups is `gathered` too.
- If one side of a join `on` some labels is a bare selector, the other side's matchers on those labels narrow it too. PromQL's error for duplicates is still found.
- While a range includes a [resharding](../../docs/operating.md#resharding-a-tenant), the points of the windows that span it are joined on all of the coordinator's cores, in slices of the series that fit its memory. Those points are always raw. A refreshed panel pays for that once.

**`mixed`**: Prometheus's engine does the rest (`info`, `fill`, a `sort` that is not outermost, subqueries with `@` or with millions of points in their windows...), and is
handed the other parts ready made. A `sum` of the `rate`, `increase` or `irate` of one metric's native histograms is such a part, so the usual
`histogram_quantile(0.99, sum by (job) (rate(latency[5m])))` is computed on the nodes, and the engine sees only its quantiles.

**`raw`**: all the points travel to the engine. That is the path of any other use of native histograms, and of the floats in the same query.
It is ten or more times slower, and meets the
limit on memory at some tens of thousands of series for an hour.

From the second time that a selector finds 16 series or more on a node, the node [keeps them](../kept-selections.md), until five to ten minutes after their last use.

## Refreshed panels

A dashboard that refreshes asks nearly the same question again, so a node keeps its answers to large `fused` and `gathered` range queries. You need not configure this. When the same expression comes again with the same step, and with a start that is a whole number of steps later, only
the steps from about a minute before the last answer are computed. The nodes that compute them also say how far back any of the tenant's points has been written or deleted since. If that reaches an
older step, the whole range is computed again. So the answer is always the same as without the cache.

- A tenant that keeps writing late points, up to two hours late, still reuses the steps before those. During a backfill of anything older it reuses none.
- An answer is kept if its step is 15 minutes at most, it has no estimates, and it took 50,000 points or more, and four for each of its values. It stays for 15 minutes, within a 64th of `--memory`, of which a tenant may hold no more than it leaves free.
- A change of the tenant's settings starts its panels afresh. So does the dropping of its expired points.
- Each node has its own cache. Behind a load balancer a panel is fast once every node has seen it.
- The limits on series and points count only what was read.
- The header `Cache-Control: no-store` has everything computed. `stats=all` gives `samples.reusedSteps`.

## Where the time went

`stats=all` adds `data.stats`, with times in seconds: `timings` (`probeTime` for asking the replicas how current they must be, `execQueueTime` for
[its turn](querying.md#when-there-are-too-many), `fetchTime` for the nodes, `innerEvalTime` here), and `calls`, one for each call to a node:

| Field | |
|---|---|
| `node`, `partitions` | The node that was called, and for how many partitions. |
| `why` | `first`; `failover` (another node failed); `hedge: stalled` (another fell silent); `hedge: late` (another took too long). |
| `outcome` | `answered`, `cancelled` (another call answered first), or what went wrong. |
| `start`, `took` | From the start of the query, and until the answer. |
| `behind` | Waiting for replicas to apply their logs. |
| `queued`, `busy` | Waiting for cores, and on them, summed over all cores. |
| `series`, `points`, `bytes` | The series and points that it read, and the bytes that it sent. |

## Limits

| Name | Default | |
|---|---|---|
| `max_query_seconds` | 60 | The `timeout` parameter can only shorten it. Of a rule's time, only work counts, as if it had all of a node's cores. The work that a [resharding](../bugs/q3-rules-fail-after-resharding.md) adds does not count, up to 16 times the limit in all. |
| `regex_size` | 200,000 | Steps, once counted repetitions are written out. A negated class such as `[^/]` in a matcher counts as 1,000, and very long sequences and many capturing groups count extra. A list of 5,000 host names fits. All the `match[]` of a request share it. The rules of a group share five times as much. |

A rule that finds its tenant's share of `memory` taken starts again in a reserve, where rules that took under a second the last time go first. It fails only if it alone needs over an eighth of `--memory`.

A query whose client has gone, or whose time is up, stops on every node, even in the middle of matching one label value.
Only parsing cannot be stopped. The limits above keep it to about half a second, and a long or costly text waits for a core and counts towards `memory`.

## The sandbox

- The kernel holds the child to memory that is taken from the tenant's share of the limit `memory`, and so from `--memory`. A query
  that runs out starts again with up to four times as much. When there is no more, it gets 422, and the node logs `a query was stopped in its sandbox` with the tenant.
  A [rule is set aside](../../docs/rules.md#rules-that-cost-too-much).
- The child is killed when the time is up or the client goes, and exits with the node. Children for small queries are reused, and exit after a minute without work.
- A tenant has children for at most half the cores' worth of queries at once (two on a small node), and as many for its rules. Its others wait. No tenant waits for another's children, and all run at a lower priority than the node.
- `tidemark_query_sandbox_runs_total{outcome}` counts the runs. `crashed` is a bug worth reporting. `unavailable` means that no process could be started, or that something else killed it.

This needs neither root nor cgroups. Only Linux enforces the limit on memory. [The journal](../sandbox.md) has the costs and the alternatives.

## When there are too many

When a node is busy, queries wait in [its scheduler](../../docs/sharing.md#the-scheduler), and those that wait too long get 503. That happens at the node that was asked, before they have cost the other nodes anything.

- **All queries** start a few at a time while the processors are short. One tenant's are parsed on a quarter of the cores at most.
- **Large queries**, those whose shape took over 8 ms of processor time lately, also wait behind the same tenant's others of about their size, for up to 20 s.
  Two run at once on each node, or four of those under 64 ms, or eight of a kind that the node has not seen.
- A node runs 192 queries at once, or four for each core if that is more.

A node's cores are handed out a millisecond at a time, and within a tenant to the smallest query first. A query uses as many of them as are free, and at least a quarter. One with over 32 ms of work for a node also gives way to the machine's other threads, eight times in each millisecond.
A tenant that floods a node is [slowed down](sharing.md#floods), though never below a share that follows from its number of series. So a flood may use all of an idle machine, but on a busy one it gets only what writes and other queries leave.
