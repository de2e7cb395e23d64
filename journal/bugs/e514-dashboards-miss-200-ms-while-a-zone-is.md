# E514: dashboards miss 200 ms while a zone is dark

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

Dashboards miss 200 ms at p99. With a zone dark they took 219 ms, and 405 with irregular senders. With one node killed, three stretches of 10 s took 207 to 405. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault, at full size
- **Promise:** B14
- **Source:** `journal/harborlight-once-more.md`; X38
