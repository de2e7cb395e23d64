# G350: an import failed if the source's proxy passed on only remote read

Area: Storage, backups and imports

## How it showed

An outside test of 5805f5d4 found it, with a Prometheus behind an HAProxy that has no default backend. f5a61808 copied all.

## The cause

The import asked every source for Tidemark's notes, and took the proxy's 503 for an outage.

## The fix

It asks only a source whose remote read says that it has notes, as in [G349](g349-an-import-with-a-selector-token-lacks-the-notes.md).

## The test

`TestOnlyRemoteReadItselfTellsWhetherASourceHasNotes`, in `internal/transfer`.
