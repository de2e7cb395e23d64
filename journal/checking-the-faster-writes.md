# Checking the faster write path against a model

Date: 2027-01-08. Kind: record. Status: current.

**Problem.** [Timelines](shared-timelines.md), [compact blocks](compact-blocks.md), [sweeps](sweeps.md) and the [log's shortcuts](cheap-rounds.md) came together with two settings that delete data. Each had been tested only by its author.

## What was found

All three bugs were found by reading, where a new setting met an older feature: [F1090](bugs/f1090-a-restore-brings-back-a-retention-rule.md), [F1091](bugs/f1091-a-copied-drop-rule-drops-other-series.md) and [F1092](bugs/f1092-retention-rules-run-ahead-of-a-restore.md).
The checks below found none, so their code was not kept.

## Three nodes under faults

**Invariant.** A read has every acknowledged point, with its value, labels and tenant, and none that was deleted, dropped or never sent whole.

Each sender had a connection, and one of remote write 1.0 and 2.0, line protocol, and OTLP in protobuf and JSON. Together they sent jitter, churn, late points, backfill, histograms and deltas, in requests that were also split, repeated, pipelined and broken off.
Most went to one node, which swept them. Blocks were sealed every ten seconds. Every run had pauses, kills, a stop, a kill of all nodes, deletions and a resharding, and ended with a restore into a new cluster.

| Began on | Also had | Acknowledged requests | Points in the last comparison, by three selectors | Wrong |
|---|---|---|---|---|
| 3650af9d | TLS and tokens, a bucket | 75,295 | 1,255,716 | 0 |
| 8159ec6b | A rollback before finalizing | 78,124 | 1,465,749 | 0 |
| This code | The race detector, TLS, `--prompt-writes`, a drop rule, an emptied disk | 46,157 | 856,618 | 0 |
| This code | A bucket, drop and retention rules, an emptied disk | 65,570 | 1,047,562 | 0 |
| 8159ec6b, to ad301aeb | The same, with TLS and a rollback | 245,628 | 3,252,451 | 0 |

No watermark passed a prompt point either, but that says little: a build whose `CatchUp` did not wait passed too. `TestCatchUpPassesNoRequestWhileConnectionsComeAndGo` does fail on that build.
The reads were raw, so they did not check downsampled rows, and no run was long enough for idle series to be forgotten.

## The parts

| Invariant | Held for |
|---|---|
| A head, and the chunks made of it, give back the first value of each time, bit for bit | 7.8 million points |
| A series table, and each frozen copy, agree with a map | 8.2 million series |
| `TestScrapesSurviveAnyHistory` | 300 seeds |
| A decoder gives the same with its shortcuts as without | Five fuzzers, 32 seconds each |
| The log's simulation | 1,299 of the 1,300 seeds from 7100000, and 325 with news of deaths |

## Left open

**Seed 7100202 of the log's simulation fails**, with "no healing: group 1 takes no writes". It loses nothing. The seed offers a group 50 points a second, on disks that sync in 40 ms, and lets it have 4 KiB of proposals under way.
So one proposal in six gets `ErrBusy`, and some point is always over two seconds old. At 3650af9d that seed has the same latency of about 135 ms and nearly as many refusals, but passes.
The simulation's `capacity` left out `PendingBytes`. See [A65](bugs/a65-a-seed-that-takes-no-writes.md).

A restore still brings back a drop rule that has been removed since the backup, as it does any setting. That deletes nothing that is stored, but the rule's series are dropped again.
