# E516: a flood of writes slows everybody's dashboards

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

A flood of writes by some tenants leaves everybody's dashboards at 1.6 to 2.5 s. On six nodes a burst of series doubled neighbours' p99. At full size the burst did not. A55 names only writes. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** B2, G15
- **Source:** `journal/spare-capacity.md`; `journal/narrow-tenants.md`
