# E612: a dashboard with a fixed end keeps its error

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

A dashboard with a fixed end keeps its error. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Open a dashboard with a fixed end in an outage, and mend that
- **Expected:** It asks again
- **Got:** "No working majority" stays
