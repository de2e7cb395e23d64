# T506: `label_values` with a space is taken as a list

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Give a variable the options `label_values (cpu_utilization, host)`, with the space
- Expected: The hosts
- Got: It is taken as a list, and the panels say "No data"

## The cause

The form and the reader each had a pattern for a query, and neither took a space before the bracket, which PromQL does.

## The fix

Both use one pattern. Taking any word before a bracket for a function would have turned the list `eu (west), us` into a query, so a space is allowed only after the names of the four functions.

## The test

`TestAVariableIsReadAsItWasTyped`.
