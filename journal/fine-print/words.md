# Fine print: words

The constants and rare cases behind [the manual's page](../../docs/words.md), whose headings these follow.

| Word | Meaning |
|---|---|
| Sender, agent | A program that writes points, such as Prometheus or the OpenTelemetry Collector. An intake's *heartbeat sender* is always named in full, except as the type `heartbeat.Sender`. |
| Head | In the bucket, the one object that commits a partition's list of blocks. In a shard's memory, the points since the last snapshot. |
| Tally | The deltas that one series was sent for one millisecond, each with its exact times. A query sees their sum. |
| Lagging series | One whose own watermark is behind, because it may lack a point that a trouble explains. |
| Stranger | A series that has never been seen, and may be waiting in a sender that is stuck, behind or without its node. |
| Window | One evaluation of a rule group, named by its time. Three packages use the field's other meanings: the range of a PromQL function in `query`, the time that a block covers in `shard/block`, and a bound on work under way, as in TCP, in `scheduler`. |
| Lane | The rules of a group that are at the same window. A rule that [owes a window](../../docs/rules.md#deferred-evaluations) stays behind in one with its readers. |
| Epoch | A stretch of an intake's life in which it can account for every sender. A pager's `Epoch` is really its generation. |
| Generation | A number that tells a tenant, or a replica's folder of snapshots, from an earlier one of the same name. |
| Incarnation | A series from its first point until it is forgotten. |
| Claim | What a piece of work asks of one of the scheduler's queues. `blockstore.Claim` is a node's claim to the bucket, and a metric has that name too. |
| Pressure | The fraction of the time in which a node's work has lately had to wait for a processor. |
