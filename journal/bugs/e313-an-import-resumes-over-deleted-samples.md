# E313: an import that is run again passes over samples that were deleted meanwhile, and exits with 0

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** plain use: stop an import, delete what it stored, and start it again
- **Promise:** "An import or export copies every point, carries on after an interruption, and exits with 3 if it left any out" (D19).
- **Shown:** 3 of 3 runs. Control (nothing is deleted): 0 of 1.

An operator stops an import, as on seeing that `ha_replica_label` was not set first. They delete its series with `tidemark delete`, and run the same command again.

It passes over the parts of the first run, says so in one line, and exits with 0. A complete answer has about 92,000 of 115,200 samples. The source may be retired on that word.

This is the closed bug Y3, with the series deleted in place of the tenant.

## The cause

The file of progress was bound to the tenant's `uid`, which only a deletion of the whole tenant changes. A token without the `read` scope did not even get that.

## The fix

`GET /api/v1/import`, with the `write` scope, gives a hash of all that can take samples away or rename them: the `uid`, the count of deletions, the latest recovery, promotion or lost block, the former retentions, `ha_replica_label` and the drop rules. The file of progress is bound to that. While a partition has no leader the import waits, and with a cluster that lacks the route it copies everything again.

The deletions of retention rules do not count, or an import into a tenant that has one would never carry on. The catalog tells them apart from cluster version 12. Removing a rule does count.

An export that is resumed keeps the blocks that it has written, as one that is merely slow does.

## The test

`TestAnImportCopiesAgainWhatWasDeletedSinceItBrokeOff` in `test/cluster`.

The first version of the fix had the switch of formats the wrong way round, and counted before the upgrade was finalized. The tests of rolling back caught that.
