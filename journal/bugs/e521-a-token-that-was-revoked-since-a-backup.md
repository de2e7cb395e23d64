# E521: a token that was revoked since a backup can write again

Area: Tenants, strangers and overload

Harm: Access

Cause: Rights

**This bug is open.**

## Known issue

A token that was revoked since can write again, until somebody revokes it again. L11 names only samples.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault: a restore or recovery
- **Promise:** A4
- **Source:** `docs/backup.md`, "Tokens"; `journal/restored-tokens.md`

## The marked test

`TestATokenThatWasRevokedSinceABackupCannotWriteAfterItsRestore`.
