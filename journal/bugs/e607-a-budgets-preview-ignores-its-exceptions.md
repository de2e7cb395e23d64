# E607: a budget's preview ignores its exceptions

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: The UI

**This bug is open.**

## Known issue

A budget's preview ignores its exceptions. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Store a budget with `values`, and preview a new limit for its label
- **Expected:** What Save will do
- **Got:** The preview ignores the exceptions, and Save keeps them
