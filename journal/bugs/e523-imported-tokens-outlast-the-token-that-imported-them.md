# E523: imported tokens outlast the token that imported them

Area: Tenants, strangers and overload

Harm: Access

Cause: Rights

**This bug is open.**

## Known issue

A leaked `admin` token can bring in tokens by the route that a restore uses. They keep the makers and lives that it claims for them, and go on working after it is revoked. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** A13
- **Source:** `docs/security.md`, "Limits of all this"

## What has been fixed

A token from `POST /admin/tokens/import` has the caller as its maker, and cannot outlast it (`TestNoTokenOutlastsTheOneThatMakesOrImportsIt`).

That leaves `POST /admin/backup/senders`. Making its caller the maker would suspend every restored sender when the operator revokes the token that did the restore, and would lose the restored tokens' own makers.
