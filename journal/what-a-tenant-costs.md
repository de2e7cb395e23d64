# What each tenant costs

Date: 2027-01-10. Status: current.

**The problem.** In a trial, three queries that read two million points counted as 3, and fifty queries of `1` as 50. Rules counted as nothing, active series had no history, and a billing scraper needed a token that could delete every tenant.

## Where the hours are kept

| Option | Verdict |
|---|---|
| As series in a tenant of the cluster's own | Brings retention and compression for nothing. But that tenant would show in every list, backup and watermark, and a series with one sample an hour goes idle and is made anew each hour |
| Beside the totals, in the log of the tenant's first partition | Chosen. Reports are already applied exactly once there |

The price is that a history is in every snapshot of its partition. A row is about 25 bytes. Forty days by the hour and 400 by the day would be about 33 KB for each tenant, or 2 MB in each snapshot with 30,000 tenants on 512 partitions.
So it is 14 days by the hour and 100 by the day, which a test bounds at 12 KiB. A month that is not cut at midnight in UTC can therefore not be billed exactly, and the answer says that its range was widened.

**The invariant.** An hour that is over does not change: a report counts for the latest hour that its partition has been told of. A seeded test compares ranges with an oracle that keeps every hour, through repeated reports, a node that is behind, and snapshots.
Active series are a maximum and not a sum, so any node may sample them, as often as it likes.

## What is timed

Every piece of reading, the coordinator's too, already runs in the scheduler's turns. So one call at the end of an execution counts it, on the node that did the work, and a sandbox adds its child's time.
A job's `served` time was the obvious number, but a small turn goes by the wall clock, so a tenant would pay for a thread that was preempted. It is the time that the scheduler charges instead, which caps such a turn at 2 ms.
Writes are not timed, since that would add to each of them. Their points stand for them. The figures of reads have a lock of their own, so the meter's code for a write is as it was.

**One order for every kind of cost.** A price list would be a guess. A tenant's *share* is its largest part of any of four resources, so it needs no weights.

## Measured

One node with 128 partitions, on a machine with a load of about 70.

| Case | Result |
|---|---|
| 1,000 tenants with a rule and a query each. Three got 8,000 series, four a costly rule, and three ten costly queries | `tenant usage --top 12` had exactly those ten first, in 0.06 s. The tenth had a share of 2.1%, and the eleventh 0.6% |
| 30,000 tenants of three series, in their first hour | `--top 12` took 0.8, 0.9 and 1.3 s, and the whole CSV 2.4 s |

Histories of 100 days were not timed with 30,000 tenants.
