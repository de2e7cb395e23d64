# E208: a tenant that the first cluster has forgotten is wiped at the standby by its sender's next write

Area: Joining, replacing and recovering

Harm: Lost data

Cause: Recovery and standbys

**This bug is open.**

## Known issue

A tenant that the first cluster has forgotten is wiped at the standby by its sender's next write. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** a rare combination: the first cluster is recovered from a node that missed the tenant, and something makes that name again
- **Promise:** "If ... the first cluster has forgotten a tenant without deleting it ... the standby keeps what it has and `status` says so" (docs/regions.md).
- **Shown:** 3 of 3 runs. The control, in which nobody writes to the name, passes.

While one node is down, a tenant is made, with 400 days of retention, a rule, a pager and 100 old samples. The standby copies all that. The other two nodes are lost, and `recover` runs on the one that is left. The standby keeps its copy, and says so, as promised.

Then the tenant's sender writes one sample, which makes the tenant again at the first cluster, with the default settings. The script has no authentication.

Within 25 s the standby's problem has gone, and so have the rule, the pager and all 100 samples, which fell to the retention of 15 days. The standby had the only copy. The script uses `--block-duration 10s`.

## The cause

Sure. A tenant is known by its name and `Generation`, and that is 0 for any name that has never been deleted. So `Source.addDocuments` (regions/source.go) and `mirrorProfile` take the new tenant for the old one. The deletion logs are both empty, so `stopAtFork` does not notice either.

## The same mistake elsewhere

E206 is the same for one setting. By the code, a first cluster that comes back with an older disk does this too.

Give each tenant a random ID when it is made, and compare that.
