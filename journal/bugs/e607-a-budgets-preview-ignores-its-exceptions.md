# E607: a budget's preview ignores its exceptions

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Store a budget with `values`, and preview a new limit for its label
- **Expected:** What Save will do
- **Got:** The preview ignores the exceptions, and Save keeps them

## The fix

The trial of a budget has the exceptions of the stored one for its label.

## The test

`TestTheFormOfBudgetsMisreadsNothingAndAsksBeforeOneEnds`.
