# T505: a variable without a name repeats a row

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

In the UI, a variable without a name repeats a row. No test shows it yet.

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Clear the name of a variable that has All, and save
- Expected: A refusal
- Got: A row that does not repeat appears 50 times (`repeated` in variables.ts)

## What has been tried

No fix has been tried yet.
