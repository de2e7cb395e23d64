# E615: six smaller faults of the UI

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met them in Chromium.

- Cluster offers only Release for a held tenant, and hides the API's advice.
- A host's link gives "Not found" until the starter pack is installed.
- One alert's History lists silences that never matched it. A double click on "End now" is listed twice.
- A webhook's address without `http://` gives Go's parsing error.
- A token that may only read is offered New silence and Enforce.
- On a phone, one long host name pushes every Retire button off the screen.

## The fixes

- A held tenant's causes have their advice.
- Without the starter's dashboard, a host's link leads to its load in Explore.
- One alert's history leaves out a silence that none of its alerts can have matched. A label that an alert lacks rules nothing out, since it may be added on the way to the pager. "End now" is disabled while it is under way.
- The form says how an address must begin.
- The buttons for silences and budgets need their scopes.
- A long name wraps.

## The tests

They are in `test/e2e/ui_notices_test.go`. None covers the advice or the double click.
