# E605: a host that is retired in the UI pages all the same

Area: Queries, the UI and the commands

Harm: False pages

Cause: Tools and the UI

**This bug is open.**

## Known issue

A host that is retired in the UI pages all the same. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Retire a host that is awaited or has just died, or all three of a silent sender's
- **Expected:** No page, as the dialog says
- **Got:** `HostDown` pages, in 3 of 3 tries, and `TidemarkSourceSilent` stays. This is E224
