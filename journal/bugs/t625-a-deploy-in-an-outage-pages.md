# T625: an SDK's gap pages if its process was replaced in the outage, or was idle just before

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

An SDK's gap pages if its process was replaced in the outage, or was idle just before. It takes an ordinary fault. No test shows it yet.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes. The outage alone, and the rest without the outage, each passed 1 of 1.

Three services export with Python's SDK over gRPC. Each has the rule `absent_over_time(orders{job="..."}[40s])`. Two nodes of three are down for 50 s, and all three take orders throughout that time.

| Service | Result |
|---|---|
| Steady | Rightly held, and listed in `TidemarkOutageGap` |
| Its process is replaced in the outage, with 15 s of overlap and a new `service.instance.id` | **Pages** |
| It sends deltas, and had no orders in the 30 s before the outage | **Pages** |

## The cause, as the tester gave it

By reading. `Outlook.Dropped` in internal/watermark/dropped.go finds only gaps between two points of one series, the first within 1.25 intervals of the outage's start. The old process has no point after the gap, and the new one none before. A delta series has no points while it is idle, so its gap begins too early.

## The same mistake elsewhere, and a fix that would end its whole kind

A series with under three points has no gap either. Count the part of any SDK's silence that lies in the outage, also before its first point and after its last. A process that really died then pages once it outlasts the hold.

## What has been tried

No fix has been tried yet.
