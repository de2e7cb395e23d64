# G305: on a real clock, a late page that was silenced throughout still paged

Area: Rules and the pager

## How it showed

An outside test of 5805f5d4 found it, with a real Alertmanager. In its record, 59 of 63 such firings paged.

## The cause

[The wait for a survey](../late-pages-that-were-muted.md) made the survey due at one reading of the clock, and its caller compared that with an earlier reading. So the survey never began, and the page went out after two seconds. Fake time stands still between two readings, so every test passed.

## The fix

A round reads the clock once.

## The test

The histories of `TestAnOutsideAlertmanagerSwallowsNoPageForBeingLate` now have a clock that moves on at each reading.
