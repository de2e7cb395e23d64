# L21: `recover` brings back the exemplars of deleted series

**This bug is open.**

## How it shows

A replica is down while series are deleted, and `recover` later goes on from it. The points stay deleted, but `/api/v1/query_exemplars` returns their exemplars again, with the series' labels.

## The cause

The fix of [L11](bug-l11-recover-brings-back-deletions.md) appends the deletion to the stopped node's log. Exemplars are deleted by an entry of their own, which names each series, and only a running leader can make that.

## The test

`TestRecoverBringsBackNoDeletedExemplars` in `test/cluster`.

## What was tried, and what is planned

Nothing has been tried. An entry that deletes exemplars by selectors would do, and is a new format.
