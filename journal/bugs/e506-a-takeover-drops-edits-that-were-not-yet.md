# E506: a takeover drops edits that were not yet copied

Area: Joining, replacing and recovering

Harm: Lost data

Cause: Recovery and standbys

**This bug is open.**

## Known issue

Acknowledged edits, deletions and revocations that were not yet copied are dropped, even when the old cluster returns with them. Deleted samples are back. A revoked token keeps all its scopes, where a restore would let it only write. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** The same
- **Promise:** G4, D1, A4
- **Source:** `docs/regions.md`, "Taking over" step 3, and "When the old cluster returns"
