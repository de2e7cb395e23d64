# T503: typing a time applies each keystroke

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Type `08` as the day of End, or `05` as its hour
- Expected: That time
- Got: The 1st, or hour 00. A year's first digit jumps to Live. graph/time.tsx applies each keystroke

## The cause

The browser reports a change for every key that leaves a valid time. Each went into the address, and the page then wrote the half-typed time back into the field.

## The fix

The field keeps what is being typed, and hands it over on Enter or when it is left, as the other fields do. A time from the calendar still applies at once. Waiting for a pause in the typing was weighed, but a slow typist would meet the same bug.

## The test

`TestATimeIsTakenAsItWasTyped`.
