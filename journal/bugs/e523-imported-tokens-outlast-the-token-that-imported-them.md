# E523: imported tokens outlast the token that imported them

Area: Tenants, strangers and overload

Harm: Access

Cause: Rights

**This bug is open.**

## Known issue

A leaked `admin` token can import tokens that have no maker. They go on working after it is revoked. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** A13
- **Source:** `docs/security.md`, "Limits of all this"
