# Telling a sender that its value was not kept

Date: 2027-01-08. Status: current, but for points that reach into an earlier period, reading back has been replaced by [comparing before the log](comparing-before-the-log.md).

## The problem

Of two values for one series and millisecond the first stays, which is what makes a retry harmless. But the second got 2xx too. Ordinary input met that: two OpenTelemetry libraries in one process counted 1 for a true 101, two InfluxDB points 200 µs apart summed to 10 for 35, and two buckets or two clusters' Thanos blocks became one series.

**The invariant:** a request gets 2xx only if a query returns each of its values, and gets a conflict only if one of them lost to another.

## The options

| Option | Why not |
|---|---|
| Compare in the intake | It sees one request. |
| Compare in the leader, before it proposes | Two requests race between the check and the log, and a new leader does not know what the old one had under way. |
| Compare as the entry is applied | The first value may be in a file, and one loop applies all of a node's logs. |
| Read every batch back, as deltas were | Right, but it costs every write what the last row below costs a retry. |
| Read back only what may overlap | Chosen. |

Only the last was built. The others fell by argument, or by its numbers.

Appending compares each point with its series' newest timestamp. A lifetime had that to 65 s, so the series table got the missing 16 bits, in an array beside its records. A series that is not plainly in order is named in the entry's result, and the leader reads it back before it answers.
The log has by then settled any race, and a later leader finds the same. Nothing new is stored, so it also works before an upgrade is finalized.

`BenchmarkReadBack` has 100,000 series, in scrapes of 50. The machine was crowded. The first two rows are four runs each, in turn, and the last is three.

| For each point | ns |
|---|---|
| Appending, with the check taken out | 85 to 100 |
| Appending | 98 to 107 |
| Appending twice, and reading back, as for a retry | 1,164 to 1,434 |

## What real senders do

- **Stale markers** give way silently. Prometheus sends one beside a point when a series passes between targets. A value that comes after a stale marker gets 400, since it is lost.
- **An import overlaps remote write.** A histogram from a block has another reset hint and more empty buckets than the one that was sent, so those are not compared. Nor are a NaN's bits.
- **The halves of a pair** are separate series, and never meet.
- **Rules** record a window again after a failover, and are not told.
- **Lines without timestamps** in one request have one time. InfluxDB keeps the last of them. Here they get 400, since spreading them over milliseconds would invent times.

## Series with a past

A batch has no labels, and only the indexes know a series' earlier incarnations. Deltas used to search all of the tenant's series for any point over ten minutes old, which was measured at 5 ms for 50,000. For every batch of a backlog or an import, that is too much.
So a shard lists once when the tenant's forgotten series ended, at 8 bytes each, and keeps the list until it next forgets any. Only a batch that reaches into such a series, or that a tombstone names, pays for the search.

At first, blocks that only the bucket has were read only for deltas, so that late data would not get 503 while the bucket is down. That gave wrong answers to writes, which were [A1](bugs/a1-a-second-value-is-acknowledged.md) and [T260](bugs/t260-a-refused-value-is-taken-for-the-first.md).

## Wrong guesses

- We first left all blocks' indexes out of that list, since index files stay for three hours. The oracle, `TestWhatIsAcknowledgedIsWhatIsRead`, failed for 13 of 60 seeds, and passed once the list had the local blocks too. By reading, a purge drops those files early. The errors went both ways: a second value got 2xx, and then the retry of the first got 400.
- A dense series is read back in halves, but a read decoded all of the series' head whatever its span. A long head would have been halved down to single points, and decoded for each. We found that by reading.

## Labels that keep series apart

`otel_scope_name` follows Prometheus's convention. The scope's version is left out, or each upgrade of a library would rename its series. The bucket is `influx_bucket`, because Telegraf's plugins have their own `db` and `bucket`.

Adding a label only where two scopes collide would have renamed nothing, but a series' name would then depend on what else its request had. So the labels are a tenant's setting. The catalog marks the tenants that exist as it reaches version 9, and their default is off.
They get 400 where they used to lose values in silence. A restore carries the setting over.

## Limits and odd input

- A Java class path is a resource attribute of over 4 KiB. A higher `max_label_bytes` would put it on every series, where each 16 bytes beyond 4 KiB count as a point. So it is cut, and ends with a hash. Such series were refused before, so none is renamed.
- By its source, the Python SDK drops an export at once if `Retry-After` reaches beyond its 10 s, and tries six times at most. With 3 s it tries until the ninth second, and with 1 s only until the fifth.
- Telegraf sends `uptime_format` in every flush. Strings now get 400 only if a request has nothing else.
- We sent 93 variants of a file of line protocol and one of OTLP's JSON, as people might save them. None that kept the content was misread. Those that the formats forbid got 400, with a line and column or the series.
- A Collector's default batch is 8,192 points. As histograms with 35 resource attributes that was 2.6 MB, and got 413 for decoding to over 128 MiB. That limit now rises with the node's memory. A node of 8 GiB took four such requests in 1.3 to 3.0 s each, but its memory peaked at 4.3 GiB. One of 4 GiB took the first, and gave 503 and 413 for the others. The cure would be to share a resource's labels among its series, which is not built.

## How it was attacked

Seven real Prometheus servers wrote to one node for about 40 s: one alone, an agent, a pair on remote write 2.0, one that federated the first, and a pair without a replica label. Their targets flapped, dropped series, repeated lines, and stamped points, one of them with a new value for an old time. Each server was killed or stopped, started again, and reloaded.
The first five got no 400. Neither did imports of the first one's snapshot and folder, over what it had written.

The pair without a label got 400 for about half of its samples, since two servers with the same configuration scrape in the same millisecond. The message told it to add any label, which would have doubled every sum. It now names the replica label.
A Collector's large batch is still refused by the smallest nodes, which is [Y350](bugs/y350-a-collectors-full-batch-of-histograms.md).

An import of 60,000 points with one conflict stored the rest, named the series and exited with 3. The Python SDK, with two libraries and 50 flushes, counted a true 5,050 in both temporalities.
InfluxDB's Python client lost only undated lines, each time with a 400: one of 300 written in a tight loop, and 19 of 20 that it had put into one batch. We ran no restore.

## What is left

These are the author's doubts. They come from reasoning, unless a run is named.

- A retry costs the leader about 1.3 µs for each point. A large second import searches all the tenant's series for each batch, which was not measured. `evictedMaxT` is one for each shard, so evicted points with future dates make all its writes read back.
- Reading back is limited for each tenant, and not for each node. Its memory, up to 32 MiB and a copy of the head's stream, is in no budget. Nothing ran with 30,000 tenants, and no flood of large requests on a large node.
- No test restores a backup of version 8 and checks that the two label settings stay off. None covers `import --label NAME=`.
- Two versions of one library shared a scope's name, which was [Y640](bugs/y640-two-versions-of-one-library.md).
- Each stored MiB of exemplars still costs a retry two round trips (D37).
