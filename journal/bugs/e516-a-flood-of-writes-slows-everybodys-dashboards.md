# E516: a flood of writes slows everybody's dashboards

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

A flood of writes by some tenants leaves everybody's dashboards at 1.6 to 2.5 s. On six nodes a burst of series doubled neighbours' p99. At full size the burst did not. While it slows their writes, their alerts wait for twenty of those.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** B2, G15
- **Source:** `journal/spare-capacity.md`; `journal/narrow-tenants.md`

## The cause

A flood always has 4 MiB a core under way, and a place for one request however large. On a small node that alone keeps work waiting for 70 ms at each step. `TestAFloodOfLargeRequestsLeavesASmallNodeItsDashboards` in `scheduler` is marked, and shows it.

## What has been tried

[A narrower window](../after-an-outage.md#a-floods-neighbours) halved the neighbours' typical times, left their p99 at 0.7 s, and was taken out again.
