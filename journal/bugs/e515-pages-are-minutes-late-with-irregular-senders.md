# E515: pages are minutes late with irregular senders

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

With irregular senders and no fault, the latest page about values took 145 s, and about a dead host 314 s. With a zone dark they took 243 and 284 s. The regular fleet's dead hosts then took 224 s typically. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** Plain use, at full size
- **Promise:** `docs/losing-a-zone.md`: on time, or 150 s
- **Source:** The same page; `docs/capacity.md`
