# T505: a variable without a name repeats a row

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Clear the name of a variable that has All, and save
- Expected: A refusal
- Got: A row that does not repeat appears 50 times (`repeated` in variables.ts)

## The cause

A row that does not repeat has the empty name for its variable, and that found the variable without a name.

## The fix

The empty name repeats nothing, also in a dashboard that is stored already. A save refuses a variable without a name.

## The test

`TestAVariableIsReadAsItWasTyped`.
