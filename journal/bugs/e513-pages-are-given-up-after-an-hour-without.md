# E513: pages are given up after an hour without their receiver

Area: Rules and the pager

Harm: Lost pages

Cause: Delivery of pages

**This bug is open.**

## Known issue

A pager's receiver fails for over an hour. Alerts that ended over an hour before its return are never sent. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** G11
- **Source:** `giveUpAfter` in `internal/notify/pager/plan/plan.go`; `docs/pager.md`
