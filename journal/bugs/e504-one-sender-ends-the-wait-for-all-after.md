# E504: one sender ends the wait for all after a restore

Area: Storage, backups and imports

Harm: False pages

Cause: Tools and the UI

**This bug is open.**

## Known issue

The first live write stands for all of a tenant's senders. A second site that returns over 90 s later pages as dead, though it has kept its samples. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault, after a restore or promotion
- **Promise:** B1, D21
- **Source:** `docs/backup.md`, "The wait for the senders"; `journal/restored-tokens.md`, "What it does not do"
