# E614: a runbook's link is cut short

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

A runbook's link is cut short. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** A runbook's link has a space from a label, or brackets
- **Expected:** The whole link
- **Got:** It is cut short
