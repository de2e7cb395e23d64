# E608: a budget with a matcher for its label limits nothing

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Give a budget the label `job="api"`
- **Expected:** A refusal that says what to type
- **Got:** "Enforced", and it limits nothing

## The fix

The form marks a label that looks like a matcher, and says what to type. The API still takes any name, since labels may have any characters.

## The test

`TestTheFormOfBudgetsMisreadsNothingAndAsksBeforeOneEnds`.
