# E605: a host that is retired in the UI pages all the same

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Retire a host that is awaited or has just died, or all three of a silent sender's
- **Expected:** No page, as the dialog says
- **Got:** `HostDown` pages, in 3 of 3 tries, and `TidemarkSourceSilent` stays. This is E224

## The cause

[E224](e224-a-retired-host-pages.md) was only half of it. The mark was dated at the time of the command. An awaited host's evaluations are of earlier times, and so did not see it.

## The fix

An awaited host's mark gets a second sample, at the time from which `HostDown` could be true. The sample at the present stays, since a retention of one day would hide the earlier one too soon.
The host's source is still awaited, for the tenant's other rules.

## The test

`TestAHostThatMayBeRunningIsNotDeadAndGetsItsTimeToStop` reads the mark at that time. The steps were not played again in a browser.
