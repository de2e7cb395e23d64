# E522: a standby keeps the first cluster's administrator's token

Area: Joining, replacing and recovering

Harm: Access

Cause: Recovery and standbys

**This bug is open.**

## Known issue

The first cluster's administrator's token lies in clear in the standby's catalog, on every node's disk. It stays in the log after the link ends. Whoever reads one such disk owns the first cluster. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** Plain use of a standby
- **Promise:** A7: only a token's hash is kept
- **Source:** `internal/cluster/catalog/regions.go` (`link.Token`); `docs/regions.md`, "Limits"
