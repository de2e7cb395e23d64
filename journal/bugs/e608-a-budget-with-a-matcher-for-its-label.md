# E608: a budget with a matcher for its label limits nothing

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

A budget with a matcher for its label limits nothing. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Give a budget the label `job="api"`
- **Expected:** A refusal that says what to type
- **Got:** "Enforced", and it limits nothing
