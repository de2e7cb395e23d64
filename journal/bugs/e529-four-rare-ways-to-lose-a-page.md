# E529: four rare ways to lose a page

Area: Rules and the pager

Harm: Lost pages

Cause: Delivery of pages

**This bug is open.**

## Known issue

After a wrong date is corrected, a long stop of the cluster skips evaluations. An alert with huge labels never reaches an outside Alertmanager. Beyond 50,000 unsent resolved pages the oldest are dropped, and so are those beyond a quarter of a pager's room that have waited over an hour for a failing receiver. Beyond a pager's limit on integrations, new alerts leave out their last routes.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** G11, R9, P9
- **Source:** U1504; `docs/known-limits.md`; `maxResolved` in `internal/notify/plan.go`; `docs/pager.md`, "Limits"

## The marked test

`TestNoPageIsGivenUpHoweverManyWaitForAnAlertmanager`, in `internal/notify`, shows the third way. No test shows the others.
