# How does a team learn what paged, or would have?

Date: 2027-01-08. Status: current.

**Decision.** A replay runs in the client, with the ruler's own code. The history reads changes of state from `ALERTS`, and keeps only what nothing else records.

## The problem

The editor tried a rule on the last day only, and said "would not have fired" of an incident three days old. vmalert's replay wrote into the real `ALERTS`. A backfill by promtool took 56 s for a week, and left chained rules empty. Of last night's waits and notifications nothing was kept.

## Replay

| Option | Verdict |
|---|---|
| A job in the ruler | It needs admission, progress, cancelling and failover of its own, beside the rules that page. Not built. |
| In the client, by range queries | Kept. The tenant's limits and scopes apply as they are. The price is that the JSON API cannot give a native histogram as it is stored, so those are not recorded. |

We meant to end a backfill at the first live window, but no API knows that window for a rule that was added to an old group, or moved between groups. So the replay asks where each series has points, and fills the rest. That also mends holes, and makes a second run harmless.

A dry run of an alert on a series that is not recorded yet would say "no alert", which is a short answer. So the dry run also evaluates the recording rules that its alerts read, and exits with 3 if they are not stored.

The test's oracle is the live ruler, on random data: both must give the same changes of state, to the millisecond. It has not been compared with promtool or vmalert, nor run on Sloth's own output.

## History

| Option | Verdict |
|---|---|
| Events as series | Free text would be label values, they would count against the tenant, and they would show in its exports. Not built. |
| Every event in a store of its own | A flapping rule would push out the one notification that someone looks for. Not built. |
| States from `ALERTS`, and the rest in 512 KiB for each tenant | Kept. |

Waits are found by a survey of the tenants' watermarks every ten seconds. We took that for cheap, but with 30,000 tenants it was a burst of 250 ms on each node, which showed in the dashboards' p99.

Events are not written in the same entry as the page, and a crash can lose a few seconds of them. We chose that, so that the history can never delay or stop a page.
