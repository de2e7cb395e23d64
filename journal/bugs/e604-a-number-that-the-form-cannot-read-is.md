# E604: a number that the form cannot read is deleted or misread

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Type `90%` into a panel's "Red from", and save. Also `0,8`, `1k`, and `60` for "Points arrive every"
- **Expected:** A marked field
- **Got:** The setting is deleted. In a budget, `50.000` is taken for 50, and `100.5` gives Go's JSON error

## The fix

A number or a duration that cannot be read is marked, changes nothing, and keeps its dialog open. A budget takes only digits.

## The test

`TestANumberThatCannotBeReadIsMarkedAndChangesNothing` and `TestTheFormOfBudgetsMisreadsNothingAndAsksBeforeOneEnds`.
