# G102: a retention rule that has been removed deletes samples that are written afterwards

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** a rare case: the rule is removed just as it is being carried out. That is within 5 s of setting it, which is when somebody who notices a wrong `match` or `hours` takes it back. No fault is needed. A pause of the node widens the window from about 0.1 s to the length of the pause
- **Promise:** every later query returns an acknowledged sample, until deletion or retention (B6, B17, G2); an acknowledged change of settings is in force (O10); `retention_rules` delete only what they match (T6). The package says "A point is deleted only if it is surely older than a rule that the catalog has just confirmed"
- **Shown:** 2 of 2 runs, and once by chance with no fault at all (seed 710301: the removal's 200 at 0.00 s, the backfill's 204 at 0.06 s). The control, without the pause: 0 of 1 (four tries)

A tenant gets `retention_rules: [{match: debug_v, hours: 1}]`. The leader of its first partition begins to carry that out, and is paused. The rule is removed, with 200. Three seconds later a sample of three hours ago is backfilled, with 204, and a query shows it.

The node wakes, and the sample is deleted for good, though the tenant has no rule. Answers are complete, with `expired:`. A restore or an import that was started to mend the rule's damage loses its samples in this way, and exits with 0.

## The cause

`enforceRule` compared the tenant's revision and then called `Delete`. No later step knew of the rule, and a deletion takes whatever precedes it in the log when it commits.

## The fix

The request carries its rule. Each partition's leader bars the tenant's writes that are old enough to be taken, confirms with the catalog that the rule is in force, and proposes the deletion in the same term (`internal/partition/bar.go`). So every write ahead of it in the log is older than that confirmation. This also covers a raised `hours`, `restoring`, and a tenant that has become a standby. The barred writes wait, and are not refused.

Three other ways were considered, and not built:

- Binding `BeginDeletion` to the revision leaves the window between the catalog's log and the partition's.
- A tombstone for an earlier place in the log would need a period of its own, before blocks that may be purged already.
- Dropping the deletion if any old sample has come since the check would never let a rule run beside a long import.

It costs each batch one atomic load, and each such deletion one round of the catalog for each partition. No format changes: a leader of the last release ignores the rule, as before.

## The test

`TestARulesDeletionTakesNothingThatIsWrittenAfterItsCheck` in `internal/intake`.
