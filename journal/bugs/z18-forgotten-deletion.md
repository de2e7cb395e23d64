# Z18: a tenant was refused after a recovery that forgot the deletion of an earlier one of its name

Area: Old copies of the catalog, and late calls

## How it showed

A tenant was deleted, and its name was used again. The catalog's majority was then lost, and `tidemark recover` went on from a copy that was older than the deletion. The partitions still had the later tenant's points, but every query and write for the name got 503. Deleting the tenant again ended that, and deleted those points too.

## The cause

The catalog was back at the deleted tenant's generation, which the partitions refuse since [L6](l6-later-tenant.md).

## The fix

Each survivor's report now lists the deletions that its replicas have logged, and the catalog that `recover` revives makes those again, under their old versions. The deleted tenant's tokens, rules, pager and settings go with it. Raising only the generation would have shown the later tenant's points to those tokens.

- If a partition that has lost nothing lacks the deletion, it was never finished, and no later tenant can exist. It becomes pending, and the cluster finishes it.
- Otherwise it is not sent again, because a partition that only the later tenant has used would take it for new. A revived replica that missed it gets it appended. The name gets a tenant with the default settings and the longest retention, so that the later points are found.

The same goes for a catalog that has the deletion, but not its end. By reading, that one used to send it again, to the later tenant's new partitions too. If the catalog never had the name, its first layout is worked out from the partitions' fences.

## The tests

`TestALaterTenantOutlivesARecoveryThatForgetsTheDeletion`, on real processes, is the first case. It failed without the fix, and passes now. `TestARevivedCatalogLearnsOfDeletionsFromThePartitions` was written with the fix, and has each of the cases above.

## What it cost

`recover` reads every replica's log once more, and a report has one more field. The later tenant's own settings, rules and tokens are lost with the catalog, as all its missed changes are. A name that was deleted and not used again gets an empty tenant.

## What failed first

Nothing. We decided against having the running cluster repeat the deletion when it notices, since that could delete what was acknowledged after the recovery.

## How it was attacked

A second reader saw the first test fail with the program from before the fix, and found three bugs. The default retention destroyed the later tenant's history ([Z22](z22-later-tenant-loses-its-history.md)), as did any forgotten raise ([Z23](z23-recovery-forgets-a-retention.md)). A deletion was left unfinished in the partitions of a forgotten widening ([Z24](z24-forgotten-widening.md)). In tests of the plan, neither a partition that is reset nor a later tenant's widening made a finished deletion pending.
