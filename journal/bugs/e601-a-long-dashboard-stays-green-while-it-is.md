# E601: a long dashboard stays green while it is stale

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: The UI

**This bug is open.**

## Known issue

A long dashboard stays green while it is stale. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Leave a 7d dashboard open, change the value, and stop two of three nodes
- **Expected:** New figures, or a mark
- **Got:** It refreshes every 20 minutes (`tile.tsx`), and stays green. An imported `"refresh": "10s"` is dropped without a word
