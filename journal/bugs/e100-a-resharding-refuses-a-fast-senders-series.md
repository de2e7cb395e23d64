# E100: a resharding rejects the running series of a sender whose clock is fast

Area: Tenants, strangers and overload

Harm: Lost data

Cause: Resharding

**This bug is open.**

## Known issue

A resharding rejects the running series of a sender whose clock is fast. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** lost data (400, which senders do not retry)
- **Takes** a rare combination: a resharding, a sender whose clock is over a minute fast (ten are allowed), and a budget or cap that is over half full, or a rejected metric. No fault.
- **Promise** "A series that has only moved is never refused by these limits" (docs/limits.md). "A budget removes no series that is already active. It is doubled while the tenant is being resharded" (docs/teams.md, T7). Closed bug P4 shows again.
- **Shown** 4 of 4 runs. Control, with right clocks: 0 of 2.

Ten hosts write 20 series each. One has a clock that is two minutes fast. The tenant has `series_budgets` (25 for each instance), `max_series_per_metric` or `rejected_metrics`, and every write gets 204. It is then resharded from 1 to 4 partitions, as also happens by itself.

From its next scrape on, the fast host gets 400, as in `series_budgets: ... has no room for more`, for each series that has moved. By the code that lasts for its clock's lead less a minute. The samples are gone: 300 to 400 of 400 in 20 s.

## The cause

Sure. `applyFence` starts the new span after the tenant's newest point, so `From` is two minutes ahead, and the fast host crosses it at once. But `limits.Overlaps` (intake/limits/moved.go) is false until the node's clock is within a minute of `From`. So `otherHomes` does not ask the former partition, and `Relax` doubles nothing.

## The same mistake elsewhere

`seriesRequest` (limiter.go) has the same minute for `max_series` and for the rate of new series, and `server/report.go` for usage. Take a span as overlapping from the moment that it exists.
