# E609: a budget stops being enforced without a question

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** With a budget enforced, try a new number with "Save as a dry run". Or press Remove
- **Expected:** A question
- **Got:** The protection ends without one

## The fix

All three buttons that end an enforced budget ask first.

## The test

`TestTheFormOfBudgetsMisreadsNothingAndAsksBeforeOneEnds`.
