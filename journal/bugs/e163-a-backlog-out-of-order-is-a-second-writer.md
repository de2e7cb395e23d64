# E163: a counter that restarts during an outage loses samples to `conflicting_senders` when its backlog comes out of order

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** an ordinary fault (an outage and a restart), in a tenant with promoted attributes whose gateways add different ones
- **Promise:** "Deltas add up and are never refused for this. Nor are ... two senders of one counter whose value falls only at such a restart" (docs/sending.md).
- **Shown:** 3 of 3 runs. The control, with the backlog in order, passed 1 of 1.

200 processes each send a counter through two gateways in turn, with right start times. Each restarts once during an outage of two minutes. The gateways then deliver the 12 queued exports in random order, as a Collector's consumers do, which each back off by themselves. The script sends that order itself.

15 or 16 of the counters get 400, and lose 23 to 27 samples together. Senders do not retry those. No two processes ever ran at once.

The shortest case: exports 0 to 7 take turns between the gateways, the restart comes before 3, and they arrive as 0, 1, 7, 2, 3, 4, 5, 6. One sample is lost.

checkers/clients/writers.py finds the same with one gateway, if a process ID comes back during the outage.

## The cause

`admit` in internal/intake/variant/contest.go sees a restart only if the start is after that writer's last point, and keeps no start. `differ` then compares points from either side of the restart, and `switchTo` locks the series. `admitRival` refuses whatever is older than the rival's newest. Fairly sure.

## The same mistake elsewhere

E162 is another way to miss a restart. Keep each sample's start time, and let `differ` compare only samples of one start.

## The fix

A suspected second writer is now [stored apart](../second-writers-apart.md), so no verdict costs a sample. The judge keeps each recent sample's start time, compares a point with its neighbours in time, and finds no difference across a restart.

## The test

`TestAProcessMayRestartBehindSeveralGateways` in `internal/intake` now delays each export by up to two minutes.
