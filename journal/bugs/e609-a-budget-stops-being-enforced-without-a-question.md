# E609: a budget stops being enforced without a question

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

A budget stops being enforced without a question. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** With a budget enforced, try a new number with "Save as a dry run". Or press Remove
- **Expected:** A question
- **Got:** The protection ends without one
