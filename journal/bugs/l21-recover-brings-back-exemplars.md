# L21: `recover` brought back the exemplars of deleted series

Area: Joining, replacing and recovering

## How it showed

We met it in the fix of [L11](l11-recover-brings-back-deletions.md). After a recovery the deleted points stayed gone, but `/api/v1/query_exemplars` returned their exemplars again.

## The cause

Exemplars are deleted by an entry of their own, which names each series, and only a running leader can make that.

## The fix

`recover` appends an entry of a new kind, which matches the exemplars as it is applied.

## The tests

`TestRecoverBringsBackNoDeletedExemplars` in `test/cluster` is the case that first showed it. It was seen to fail without the fix, and passes.

## What it cost

A new kind of entry, from cluster version 3.

## What failed first

Nothing.

## How it was attacked

A second reader had the missed deletion cover one host and twenty seconds. After the recovery only that exemplar was gone, and those of other times, hosts and tenants were there. One that was then written into the deleted range outlived a restart of all nodes.
