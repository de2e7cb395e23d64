# E531: senders that come before a restore keep the wrong labels

Area: Storage, backups and imports

Harm: Wrong answers

Cause: Tools and the UI

**This bug is open.**

## Known issue

Senders without tokens write before a restore into a running cluster has loaded their settings. Their series keep the wrong labels, so a pair counts twice. The restore exits with 3.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** S7
- **Source:** T231; `docs/backup.md`, "Senders that came too early"

## The marked test

`TestAPairThatCameBeforeARestoreCountsOnce`.
