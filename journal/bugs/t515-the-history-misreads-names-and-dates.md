# T515: the history misreads names and dates

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI in Chromium found it.

- Steps: In History, filter by `cpubusy` for CpuBusy. In Los Angeles, give Until as `2027-01-08`
- Expected: That the name is unknown; that day
- Got: No firings, as if it never fired; 16:00 of the day before. `5` is read as May 2001. A filter also lists silences of other alerts, in UTC under "Times in PST"

## The cause

An unknown name and a quiet alert both have no events. A silence's event named no alert, so every search kept it. Until, which is in the rule editor, went to `Date.parse`, which takes a bare date for UTC and guesses at anything else.

## The fix

The page says when no rule has the name, and offers the nearest. A silence's event names the alert that its matchers do. The times in an event's own words are shown in the browser's zone, and a comment stays as it was written. Until takes only a date, with or without a time. A date alone is the end of that day. A silence that names no single alert is still listed for each.

## The test

`TestTheHistoryOfOneAlertHasOnlyWhatConcernsIt` and `TestATimeIsTakenAsItWasTyped`.
