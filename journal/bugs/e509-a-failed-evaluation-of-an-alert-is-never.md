# E509: a failed evaluation of an alert is never made up

Area: Late data

Harm: Lost pages

Cause: Late samples in rules

**This bug is open.**

## Known issue

An alerting rule that hits a query limit fails, and that evaluation is never made up. One that is too slow or too large is set aside for 5 to 60 minutes. A breach in that time never pages. The tenant gets only a notice. Recording rules do make theirs up. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** G11
- **Source:** `internal/ruler/setaside.go`; `docs/rules.md`, "Rules that cost too much" and "Rules over a limit"
