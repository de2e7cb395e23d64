# E612: a dashboard with a fixed end keeps its error

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Open a dashboard with a fixed end in an outage, and mend that
- **Expected:** It asks again
- **Got:** "No working majority" stays

## The fix

A page that does not refresh still asks again every 15 s after an outage, and a panel also while its answer is incomplete.

## The test

`TestADashboardWithAFixedEndAsksAgainAfterAnOutage`.
