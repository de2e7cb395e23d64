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

## What has been weighed

Nothing was built. A restore could send such series again as halves of a pair, and delete the first copies. But labels do not prove that a series is misnamed, since the tenant may have been here before with other settings, so that would delete on a guess. The gap's mark covers that time, until the loss is accepted or unless `--no-gap` is given.
