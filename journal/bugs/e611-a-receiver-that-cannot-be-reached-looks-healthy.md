# E611: a receiver that cannot be reached looks healthy

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

A receiver that cannot be reached looks healthy. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Add a receiver that cannot be reached, and look at Get started and Alerts
- **Expected:** That pages fail
- **Got:** A green "1 receiver", and a promise of a page
