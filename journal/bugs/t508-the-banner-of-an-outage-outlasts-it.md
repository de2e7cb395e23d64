# T508: the banner of an outage outlasts it

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

In the UI, the banner of an outage outlasts it. No test shows it yet.

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Open a dashboard with two of three nodes down, and bring them back
- Expected: The banner goes
- Got: "Nothing can be saved" is still there after 70 s. A save in the outage is headed "Not done", though its text says that it may have been

## What has been tried

No fix has been tried yet.
