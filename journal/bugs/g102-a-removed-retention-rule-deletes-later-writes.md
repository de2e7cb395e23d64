# G102: a retention rule that has been removed deletes samples that are written afterwards

Area: Storage, backups and imports

Harm: Lost data

Cause: Rights

**This bug is open.**

## Known issue

A retention rule that has been removed deletes samples that are written afterwards. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** a rare case: the rule is removed just as it is being carried out. That is within 5 s of setting it, which is when somebody who notices a wrong `match` or `hours` takes it back. No fault is needed. A pause of the node widens the window from about 0.1 s to the length of the pause
- **Promise:** every later query returns an acknowledged sample, until deletion or retention (B6, B17, G2); an acknowledged change of settings is in force (O10); `retention_rules` delete only what they match (T6). The package says "A point is deleted only if it is surely older than a rule that the catalog has just confirmed"
- **Shown:** 2 of 2 runs, and once by chance with no fault at all (seed 710301: the removal's 200 at 0.00 s, the backfill's 204 at 0.06 s). The control, without the pause: 0 of 1 (four tries)

A tenant gets `retention_rules: [{match: debug_v, hours: 1}]`. The leader of its first partition begins to carry that out, and is paused. The rule is removed, with 200. Three seconds later a sample of three hours ago is backfilled, with 204, and a query shows it.

The node wakes, and the sample is deleted for good, though the tenant has no rule. Answers are complete, with `expired:`. A restore or an import that was started to mend the rule's damage loses its samples in this way, and exits with 0.

## The cause

From reading. `enforceRule` (`internal/maintenance/retention/retention.go`) compares the tenant's revision, and then calls `Delete`. `DeleteSeries` (`internal/maintenance/deletion/deletion.go`) syncs the catalog again, applies `BeginDeletion` and sends to each partition, and none of those steps knows the revision. The deletion takes whatever is in the log when it commits.
The context allows two minutes. A partition without a leader or a majority should widen the window too, up to `send`'s timeout.

## The same mistake elsewhere

Setting `restoring`, which is meant to suspend these rules, and raising `hours`. Bind the deletion to the revision in `BeginDeletion`, and have a change of the rules wait for the deletions that have begun, or let the deletion name the log position up to which it applies.
