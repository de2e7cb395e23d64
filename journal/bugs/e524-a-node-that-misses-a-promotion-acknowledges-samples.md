# E524: a node that misses a promotion acknowledges samples that are lost

Area: Joining, replacing and recovering

Harm: Lost data

Cause: Recovery and standbys

**This bug is open.**

## Known issue

An old cluster's node is cut off from its catalog, and misses a promotion. Samples that it acknowledges after the gap is filled never reach the new cluster, whose answers are complete. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** B6, B10
- **Source:** `docs/regions.md`, last limit
