# E614: a runbook's link is cut short

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** A runbook's link has a space from a label, or brackets
- **Expected:** The whole link
- **Got:** It is cut short

## The cause

An address ended at a space, and never in a bracket.

## The fix

A runbook annotation that begins with an address is that address as a whole. In other text, an address keeps the brackets that it has opened.

## The test

`TestLinksOfAlertsAndHostsAreWholeAndLeadSomewhere`, in a browser.
