# E615: six smaller faults of the UI

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

The UI has six smaller faults, which the page lists. No test shows it yet.

## How it showed

An outside test of f5a61808 met them in Chromium.

- Cluster offers only Release for a held tenant, and hides the API's advice.
- A host's link gives "Not found" until the starter pack is installed.
- One alert's History lists silences that never matched it. A double click on "End now" is listed twice.
- A webhook's address without `http://` gives Go's parsing error.
- A token that may only read is offered New silence and Enforce.
- On a phone, one long host name pushes every Retire button off the screen.
