# Z18: a tenant is refused after a recovery that forgets the deletion of an earlier one of its name

**This bug is open.**

## How it shows

A tenant is deleted, and its name is used again. The catalog's majority is then lost, and `tidemark recover` goes on from a copy that is older than the deletion. The partitions still have the later tenant's points, but every query and write for the name gets 503. Deleting the tenant again ends that, and deletes those points too.

## The cause

The catalog is back at the deleted tenant's generation, which the partitions refuse since [L6](bug-l6-later-tenant.md).

## The test

`TestALaterTenantOutlivesARecoveryThatForgetsTheDeletion`.

## What is planned

Have each survivor's report list the deletions that its replicas have applied, and put them into the catalog that `recover` restarts. We have not tried it. We decided against having the running cluster repeat the deletion when it notices, since that could delete what was acknowledged after the recovery. Only raising the generation would show the later tenant's points to the deleted one's tokens.
