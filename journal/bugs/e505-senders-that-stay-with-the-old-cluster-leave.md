# E505: senders that stay with the old cluster leave unmarked gaps

Area: Joining, replacing and recovering

Harm: Wrong answers

Cause: Recovery and standbys

**This bug is open.**

## Known issue

If some senders stay with the old cluster, the new one's answers after the gap lack their samples, unmarked. It pages for their hosts. The old cluster pages for those that left. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault: a promotion during a cut
- **Promise:** B1, B10
- **Source:** `docs/regions.md`, "While both are up and cut apart"; X37
