# E509: a failed evaluation of an alert is never made up

Area: Late data

## How it showed

An alerting rule that hits a query limit fails, and that evaluation is never made up. One that is too slow or too large is set aside for 5 to 60 minutes. A breach in that time never pages. The tenant gets only a notice. Recording rules do make theirs up.

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** G11
- **Source:** `internal/ruler/setaside.go`; `docs/rules.md`, "Rules that cost too much" and "Rules over a limit"

## The fix

The log notes the span in which an alerting rule had no result for a limit, or was set aside. Once it succeeds again, [a look](../late-samples.md#look-again) makes those windows up, ten at a time. One that is still over the limit after three tries stays unjudged, and the tenant has had its notice of that.

## The test

`TestABreachInWindowsThatFailedPagesOnceTheRuleHasRecovered`.
