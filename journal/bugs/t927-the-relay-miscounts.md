# T927: the shipped relay miscounts sampled and fractional counters, and relative gauges

Area: Queries, the UI and the commands

An outside test of clients and connectors found it.

## How it showed

With Telegraf 1.38.4, 60 of `1|c|@0.6` counted 60 and not 100, and 20 of `0.5|c` counted 0. `100|g` and, 12 s later, `+1|g` gave 1. `5|d` gave no series.

## What has been tried

The numbers are wrong before they reach Tidemark, so we read Telegraf's plugin for settings. We ran none of them.

| Setting | Why not |
|---|---|
| `float_counters` | It converts the sum, after each line has been cut. |
| `delete_gauges = false` | A dead sender's gauges are then sent for ever, so its absence never pages. |
| `datadog_distributions` | Each value becomes a point with the time of the flush, so all but the first get 400. |

## The test

`TestTheRelayCountsSampledLinesExactly` in `test/agents` showed it.

## What ended it

The relay no longer takes StatsD, so that test is gone. The manual points to the Collector. Reading the source of its receiver, version 0.165.0, showed that it cuts counts in the same way unless `counter_type` is `float`, so the manual sets that. It forgets gauges after each interval too, which the manual says. We did not run it.
