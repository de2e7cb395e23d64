# T506: `label_values` with a space is taken as a list

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

In the UI, `label_values` with a space is taken as a list. No test shows it yet.

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Give a variable the options `label_values (cpu_utilization, host)`, with the space
- Expected: The hosts
- Got: It is taken as a list, and the panels say "No data"

## What has been tried

No fix has been tried yet.
