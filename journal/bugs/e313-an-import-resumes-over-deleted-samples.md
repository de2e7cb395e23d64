# E313: an import that is run again passes over samples that were deleted meanwhile, and exits with 0

Area: Storage, backups and imports

Harm: Lost data

Cause: Tools

**This bug is open.**

## Known issue

An import that is run again passes over samples that were deleted meanwhile, and exits with 0. No test shows it yet.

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

Sure. `transferRun.identity` in `internal/cli/transfer.go` binds the file of progress to the tenant's `uid`, which only a deletion of the whole tenant changes. `transfer.Copy` trusts each line of that file.

## The same mistake elsewhere

By reading, anything else that takes samples between two runs: `recover` or `--reset`, which may be why the import broke off, a block that is given up, or a retention that was lowered and raised. A change of `ha_replica_label` between the runs leaves the first parts under the old naming. An export that is resumed keeps blocks with samples that have since been deleted.

Fix: add to the identity a number that the cluster raises whenever the tenant loses samples or changes a naming setting. A retention rule's deletions can be left out of it.
