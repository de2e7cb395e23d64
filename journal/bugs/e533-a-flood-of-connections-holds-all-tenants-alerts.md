# E533: a flood of connections holds all tenants' alerts

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

A flood of plain connections holds all tenants' alerts about missing data. X6 names only TLS. A large resharding is [spread over time](../room-for-resharding.md), but has not been shown to avoid minutes of 503s. One that meets the catalog's loss refuses the tenant's writes until the catalog is back. After a full stop, some whole answers are marked. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault, or a stranger
- **Promise:** G16, O9, B9
- **Source:** `docs/security.md`; `docs/operating.md`; `docs/guarantees.md`, part 2
