# T515: the history misreads names and dates

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

In the UI, the history misreads names and dates. No test shows it yet.

## How it showed

An outside test of the UI in Chromium found it.

- Steps: In History, filter by `cpubusy` for CpuBusy. In Los Angeles, give Until as `2027-01-08`
- Expected: That the name is unknown; that day
- Got: No firings, as if it never fired; 16:00 of the day before. `5` is read as May 2001. A filter also lists silences of other alerts, in UTC under "Times in PST"

## What has been tried

No fix has been tried yet.
