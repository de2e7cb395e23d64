# E208: a tenant that the first cluster has forgotten is wiped at the standby by its sender's next write

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** a rare combination: the first cluster is recovered from a node that missed the tenant, and something makes that name again
- **Promise:** "If ... the first cluster has forgotten a tenant without deleting it ... the standby keeps what it has and `status` says so" (docs/regions.md).

While one node is down, a tenant is made, with 400 days of retention, a rule, a pager and 100 old samples. The standby copies all that. The other two nodes are lost, and `recover` runs on the one that is left. The standby keeps its copy, and says so, as promised.

Then the tenant's sender writes one sample, which makes the tenant again at the first cluster, with the default settings. The script has no authentication.

Within 25 s the standby's problem has gone, and so have the rule, the pager and all 100 samples, which fell to the retention of 15 days. The standby had the only copy. The script uses `--block-duration 10s`.

## The cause

As the code was at f5a61808:

A tenant is known by its name and `Generation`, and that is 0 for any name that has never been deleted. So `Source.addDocuments` (regions/source.go) and `mirrorProfile` take the new tenant for the old one. The deletion logs are both empty, so `stopAtFork` does not notice either.

## The fix

A tenant has the time at which it was made, and a copy has its original's. The first cluster calls a copy with another time absent, and the standby's catalog refuses such a document too. A tenant from before version 12 gets its time when it is next asked for.

## The tests

`TestACopyIsNotTakenForAnotherTenantOfItsName`.
