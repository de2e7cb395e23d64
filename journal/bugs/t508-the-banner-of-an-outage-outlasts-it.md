# T508: the banner of an outage outlasts it

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Open a dashboard with two of three nodes down, and bring them back
- Expected: The banner goes
- Got: "Nothing can be saved" is still there after 70 s. A save in the outage is headed "Not done", though its text says that it may have been

## The cause

A dashboard is loaded once, and the banner went by that answer. Every failure of a change had one heading.

## The fix

A dashboard that was read in an outage is read again until the answer is current. A draft keeps the version that it began from, so it cannot replace an edit that it has not seen. Only a refusal is headed "Not done". No answer, or a 5xx, says that the change may have been made.

## The test

`TestADashboardsBannerEndsWithItsOutage`.
