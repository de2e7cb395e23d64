# E532: groups that read ahead into each other record other values

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Gaps and waits in rules

**This bug is open.**

## Known issue

Groups that read ahead into each other record other values when they catch up. The API refuses new ones. Stored and restored groups, and two that are saved at once, get through.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** R3
- **Source:** A13, "The fix"; `docs/known-limits.md`

## The test

`TestAStoredGroupThatReadsAheadIntoItselfRecordsTheSameWhenItCatchesUp` in `internal/ruler` is marked as expected to fail.
