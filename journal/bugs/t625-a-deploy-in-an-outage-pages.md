# T625: an SDK's gap pages if its process was replaced in the outage, or was idle just before

Area: Late data

Harm: False pages

Cause: Gaps and waits in rules

**This bug is open** in part.

## Known issue

An SDK's gap can page if its series of deltas had no sample in the five minutes before the outage, or has under three samples around it.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes. The outage alone, and the rest without the outage, each passed 1 of 1.

Three services export with Python's SDK over gRPC. Each has the rule `absent_over_time(orders{job="..."}[40s])`. Two nodes of three are down for 50 s, and all three take orders throughout that time.

| Service | Result |
|---|---|
| Steady | Rightly held, and listed in `TidemarkOutageGap` |
| Its process is replaced in the outage, with 15 s of overlap and a new `service.instance.id` | **Pages** |
| It sends deltas, and had no orders in the 30 s before the outage | **Pages** |

## The cause

`Outlook.Dropped` found only gaps between two points of one series, the first within 1.25 intervals of the outage's start. The old process has no point after the gap, and the new one none before. A series of deltas has no points while it is idle, so its gap began too early.

The broken rule: a gap belongs to all the series that an alert reads, and not to one of them.

## The fix

A series that stops or begins in an outage reports an *edge*. `watermark.JoinEdges` makes a gap of each stop and the next beginning among one alert's series. An edge travels as an empty span, which holds nothing at a node of the last release. For deltas, the gap is the part of any silence that lies in the outage. Any other series with under three points is given an SDK's default interval.

Commit 2a738913 also gave the outage as a gap to deltas that begin just after it, since they may have been long idle. A new series looks the same, so that held true pages ([T1123](t1123-a-new-series-of-deltas-held-a-page.md)), and is undone.

The tester suggested counting every silence after a last point too. That would hold the page of each process that dies during the loss of one node, which is punctual today. So a stop without a successor still pages. That includes deltas that had counts in the outage, and none for a retry horizon after it: they leave the same points as a process that died.

It costs this: when series really stop and begin during an outage, or deltas really are idle in it, an alert that fires for the time in between is reported, and pages only if it outlasts its range.

## The test

`TestAnOutageExcusesTheSilenceOfAProcessThatWasReplacedOrIdle`, in which a process that has died still pages on time. `TestDeltasThatWereLongIdleHaveAGapToo` is marked as expected to fail.
