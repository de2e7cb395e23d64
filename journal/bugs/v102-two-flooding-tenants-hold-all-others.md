# V102: tenants that flood a slow intake hold all others

Area: Late data

Harm: Crashes and hangs

Cause: Overload and stalls

**This bug is open.**

## Known issue

While two tenants or more send more than the cluster can take, and its answers take over 200 ms, every tenant's watermark falls behind with theirs. Recording rules and aggregates wait. Alerts whose own series are whole still page. Give such tenants a `max_points_per_second`. No test shows it yet.

## How it shows

In `tidemark-lab bench --scenario ingest=1400000` 50 of 12,000 tenants flooded six nodes. No window was evaluated from 25 s into the flood, though the others' backlog stayed under 6 s.

## The cause

It is inferred from the code and the run's metrics, and has no test yet. Two tenants that fall behind while an intake is slow are taken for a queue in front of it, which any tenant may share (`heartbeat/queues.go`). That queue is as long as the second longest backlog, and a flood's keeps growing.

## Why it is not mended

An intake with a thousand tenants could leave out those that it throttles. But a quiet tenant may share a gateway with two of them, and would then be held only once its own first request had come late. That is a new way to a false page, so it needs a decision.
Where senders' addresses can be seen, leaving out only those that share theirs with no other tenant would risk nothing.
