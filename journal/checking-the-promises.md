# Checking the promises of the pager, dashboards, history and the rest

Since [the last reading](fault-testing.md#a-fourth-reading), Tidemark has gained a pager, saved dashboards, exemplars, usage, remote read, deletion, a bucket and a cache of results. Each came with promises.
A fifth reader, who wrote none of that code, listed the promises again from the brief, the README and the documents, and only then opened the checker. It read parts of the server after the first runs.

## The promises, and what judges each

A name in the second column is a check of `tidemark-lab verify`, which judges a record of what clients sent and got back while nodes failed. Those marked *new* had none before.

| Promise | Judged by |
|---|---|
| **The brief** | |
| An acknowledged point survives a minority's crash, and a power cut of all | `lost-point`, `ack-without-quorum`. Only real power cuts show a missing fsync for certain. |
| A retried point is stored once, and the first value stays | `duplicate`, `wrong-value`, `phantom-point` |
| A series is in order; an answer is whole or marked, and whole within 10 s | `out-of-order`, `short-answer`, `unmarked`, `not-visible` |
| A window waits for the watermarks, and late data never pages | `early-watermark`, `wrong-window`, `false-page`, `false-resolution` |
| A refusal can be retried, and is never an acknowledgement | `wrong-refusal`, and reading everything back |
| A burst stops no neighbour; a lagging partition pages nobody; a stalled shard shortens no answer | All of these and `writes-stalled`, in the scenario `three-failures` |
| **Alerts** | |
| No window is skipped, state survives failover, and nothing pages twice | `missed-page`, `lost-state`, `stuck-alert`, `double-page` |
| Alerts catch up, a long wait is announced, and pages are as prompt as stated | `alerts-stalled`, `silent-delay`, `late-page` |
| A rule group that was accepted is listed, or the list is marked; deleting it resolves its alerts | *New:* `lost-item`, `stray-item`, `stuck-alert` |
| A pair counts once, and one late half pages nobody | The brief's checks, with `--pairs` |
| **The pager** | |
| A silence or an alert that was acknowledged survives, and is listed at any node | *New:* `lost-item`, `stray-item` |
| A silence mutes, also across a failover or a stepped clock | *New:* `false-page` |
| A notification that was due is sent by the next leader, or when the receiver is back | *New:* `missed-page`, `stuck-alert` |
| It is repeated only if nobody can know whether it arrived | *New:* `double-page`, which excuses any repeat near a fault. The report counts them all. |
| A rule's alert fires until the rule resolves it | *New:* `false-resolution` |
| **What else is stored** | |
| A saved dashboard survives, and a list that may be old says so | *New:* `lost-item`, `stray-item` |
| An exemplar is served at any node once its write is answered, and is deleted with its series | *New:* the same |
| Remote read, on which `tidemark export` rests, is whole or gets 503; label values are whole or marked | *New:* the same, sampled and streamed |
| Usage never goes down, is never high, and loses 30 s at most in a crash | *New:* `wrong-usage`, for the total of points |
| **Deletion and history** | |
| Deleted points are in no complete answer, and later writes are kept | `deleted-point`, with `--delete` |
| A later tenant of a deleted name starts empty | *New:* `stray-item` |
| A point is returned until it passes the retention and no longer, and a clock that jumps expires nothing | *New:* `lost-item`, `stray-item` |
| Sealing loses nothing; while the bucket fails, writes and recent reads go on, and damage is never served | The brief's checks, with `--block-duration`, `--bucket` and its three faults |
| A refreshed panel is the same as without the cache | The same, with `--panels` |
| A backup has all that was acknowledged before it began | `lost-from-backup` |
| **Operating** | |
| A node returns by itself, with any disk; a rolling restart or an upgrade disturbs nobody | `no-recovery`, `disturbed` |

**No record under faults judges these.** Most have tests of their own, which this reader did not audit.

- That deleted bytes leave the disks and the bucket within 20 minutes. No client can see it.
- The merging of days, downsampling, and the dropping of blocks that are days old. A run lasts an hour.
- That a backup, or the bucket, brings back dashboards, silences, rules and settings. `verify` reads back only points.
- A dashboard's `If-Match`; the pager's inhibitions, time intervals and integrations other than a webhook; metadata.
- Tokens, TLS, `--roles`, the overshoot of limits, `max_stored_bytes` and `recover`.
- How *little* a neighbour or a dashboard slows. The checker fails at 10 s, and the rest is for the benchmark.

## One model for seven stores

The new promises look different, but nearly all say that something which was acknowledged stays until it is removed, and then stays gone. So `verify --items` treats a dashboard, a silence, a posted alert,
a rule group, a series with an exemplar, an expiring point and a tenant alike, as a numbered *item*, and one function judges every listing of them.

The alternative was to overwrite a few keys again and again, and search the record for an order that explains it. But a request that timed out may take effect at any later time, so after the first pause almost any old value would be excused.
An item is added once and removed once, and one whose addition failed is never removed. No request can then undo a later one, and the judge needs four times for each item and no search. The price is that edits are not tested.

**The checks can fail.** Each has forgeries in the checker's tests. Tidemark was also broken in six places at once, and run for two minutes with cut links (seed 310205). That gave 76 `lost-item`, 39 `stray-item` and 11 `false-page`.

| Breakage | Caught |
|---|---|
| Dashboards, the pager's state and exemplars are each read from a replica that has not caught up | All three |
| Remote read gives an incomplete answer | Sampled and streamed |
| One silence in five mutes nothing | Yes |
| Usage is read from a replica that has not caught up | **No.** It is read only every 20 s, because a reading makes the nodes save their counts, and would hide what a crash loses. |

One guess was wrong. A silence starts at the time of the node that takes it, so one made at a node whose clock is 10 minutes ahead should mute nothing yet. Six minutes of stepped clocks showed no such page: the pager goes by the heartbeats' steady clock.

## The runs

RUNS
