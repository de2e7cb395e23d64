# How does a team contain a burst without a person?

Date: 2027-01-08. Status: current, but subtracting dropped series from the count has been replaced by [forgetting them](bugs/t371-drop-rules-and-max-series.md).

**Decision.** A cap for each metric, decided by one node from counts of the shards' indexes. And drop rules in Prometheus's format, whose series stop counting at once. Neither adds a log entry.

## The problem

A target began to expose 30,000 series of one metric, in a tenant with room for 20,000. All of its Prometheus's data stopped. After `tenant reject`, the junk kept its room because it was still being sent, so the next innocent pod got the sender stuck again, and that pod's full disk did not page for six minutes.

## Counting a metric's series

| Option | Verdict |
|---|---|
| A counter for each metric in each shard | Every tenant would pay for it, in memory and in applying. Not built. |
| Divide the cap between the partitions | One target's series go to two of a tenant's eight partitions, so a metric of one target would get a quarter of its cap. Not built. |
| One quota request for each metric, as for `max_series` | A new pod has hundreds of metrics, and so hundreds of calls. Not built. |
| One request with all the new series, and a count from the index for the metrics that it names | Kept. A metric is counted at most once a second, and only while it has new series. |

## Giving the room back

A log entry that forgets the dropped series would be exact, but it is a new format, and applying it would run a tenant's patterns on the log's goroutine. Instead the quota owner subtracts them. A replica finds them by a scan in the background, and only while the tenant is over three quarters full. The price is that usage shows them until they have been idle for 20 minutes.

That would let a team raise its own limit, by dropping what its rules record. So recorded metrics are never let off, and nor is more than `max_series` in all.

## Which rules

We looked for a useful rule that changes labels and can never merge two series, and found none: even adding `env="prod"` merges a series that has it with one that does not. Without such rules the order does not matter. So all rules on the same labels are judged together, and one fixed table of 2 MiB remembers their verdicts for all tenants. Prometheus's own relabelling is the test's oracle.

A drop is acknowledged, and cannot be undone. So a request that has lost a series needs settings that are known to be current, and gets 503 while the catalog has no majority.

## What twenty rules cost

Three nodes shared two cores with their senders, and took 226,000 points a second. The rules were changed every 12 s, in three rounds. These are the nodes' nanoseconds for each point, less their idle time.

| Rules | At first (74ded09e) | Now |
|---|---|---|
| None | 4,057, 3,984, 4,065 | 4,316, 4,315, 4,299 |
| Twenty on the name | 4,615, 4,252, 4,244: +8% | 4,206, 4,200, 4,706: +1% |
| Twenty on five labels | 4,824, 4,735, 4,774: +18% | 4,740, 4,498, 4,910: +9% |
| The same, dropping a series or two of each request | 4,833, 5,300, 5,359: +28% | 4,597, 4,156, 4,951: +6% |

We had guessed that matching would be the cost. By the profile it was 5.7% of a node, and it still is, although a group is now asked only when one of its labels differs from the last series'. The rest had two causes. A request with a filter kept its decoded series while it waited, where others give them back. And each request that dropped something asked the catalog, which is the gap between the last two rows. A node now goes by a lease of half a second, and a change of the rules waits a second before it is confirmed. The three changes were measured together, and single runs differ by a tenth.

## A wrong refusal

An account counts the series that it has just admitted, which no shard may have yet. After a team dropped its junk, those still filled the cap for ten seconds, and a healthy series could get 400. An account now starts afresh when the rules change.
