# T503: typing a time applies each keystroke

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

In the UI, typing a time applies each keystroke. No test shows it yet.

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Type `08` as the day of End, or `05` as its hour
- Expected: That time
- Got: The 1st, or hour 00. A year's first digit jumps to Live. graph/time.tsx applies each keystroke

## What has been tried

No fix has been tried yet.
