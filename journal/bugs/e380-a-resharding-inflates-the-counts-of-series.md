# E380: after a resharding, the counts of a tenant's series are up to twice too high

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Resharding

**This bug is open.**

## Known issue

After a resharding, the counts of a tenant's series are up to twice too high. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** wrong answer
- **Takes** plain use: a resharding, which also happens by itself.
- **Promise** `tidemark budgets` shows "how full each is" in "active series", and `tidemark tenant show` names the largest metric, by which to set `max_series_per_metric` (docs/teams.md). docs/limits.md admits that the old partitions still count moved series, but only for the limits.
- **Shown** 4 of 4 runs. Control, with no resharding: 0 of 2.

A tenant has 1,000 series in ten metrics, and goes from one partition to four. `count()` and the usage still say 1,000. But `/api/v1/status/tsdb` says 1,716 to 1,771, and so does the budget of their one job. `tidemark tenant show` prints "has 1,000 series" above ten metrics of about 172 each. `tidemark metrics` has the same figures. Nothing warns of it. By the code it lasts until the old copies have been idle for 20 minutes.

A team that sizes a budget or a cap in that time sets it far too high, or looks for a burst that never was.

## The cause

Likely; I read only the census. The counts by metric and by label add up all of `Layout.Partitions()`, where a moved series is active in two. The usage counts it once.

## The same mistake elsewhere

The census in intake/containment/census.go, whose limit is doubled to make up for it. Count a series only in its present home, in all of them.
