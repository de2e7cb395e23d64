# E430: after a lost block is given up, hosts have their former tags in answers that are complete

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** a rare combination: a lost block, the manual's steps for it, and a change of Datadog host tags in the block's last half hour
- **Promise:** "Otherwise the result is explicitly marked incomplete, never silently short" (B10). While a recovery is open, "Answers are marked incomplete" (docs/backup.md). "A sample has the tags of its own time" (docs/agents.md).
- **Shown:** 3 of 3 runs. The control, with no block lost: 0 of 1.

Ten hosts announce `team:new` in place of `team:old`. The bucket loses the block with those announcements. `sum by (team) (load)` for a quarter of an hour after the block's end then gets 503 with `partial_response=false`, rightly.

The operator gives the block up, and `tidemark status` says that a recovery is open. The same query now gets 200, `"complete": true` and `{team="old"} 10`. The truth is `{team="new"} 10`. That lasts until each host's next announcement, or for a day if it makes none.

## The cause

`readAnnouncements` in internal/query/announcements.go reads a day on both sides of the query through `scanAcrossReshardings`. Only `fetchWithLagging` calls `noteLosses`, and only with the query's own range, which does not reach into the loss. Sure.

## The same mistake elsewhere

By reading, a recording rule that names a tag does not wait for the restore either, and records the wrong teams for good. `StoredTimes` ignores `AwaitsRestore`. E136 is the same omission for reused steps. Note losses in `scan`, through which every read passes.

## The fix

`readHosts` notes the losses of the whole range of announcements that it rests on, kept ones included. So a recording rule that names a tag also waits for the restore.

## The test

`TestAnAnswerByHostTagsIsMarkedForALossThatOnlyTheAnnouncementsReach`.

## What it costs

A query that names a host tag is marked for a day on each side of an open loss.
