# T1434: a later tenant got the data of a deleted one that had come from another cluster

Area: Joining, replacing and recovering

## How it showed

An outside test of the fixes to the operator's tools found it. A tenant was moved in with `restore --tenant` and deleted, and its name was used again. After a recovery, the whole backup was restored into the later tenant.

## The cause

The deletion takes away the only record of that move.

## The fix

Where another cluster's backup fills in a loss, a name that has been deleted here is left out, unless its present tenant was restored from that cluster. The restore says to give `--tenant` if it is wanted, and exits with 3.

## What it cost

That also holds if the deleted tenant had nothing to do with the backup's.

## The test

`TestATenantThatMayBeAnotherIsNamedAsLeftOut` in `internal/backup`.
