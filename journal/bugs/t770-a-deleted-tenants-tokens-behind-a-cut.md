# T770: nodes that are cut off with a partition's majority take a deleted tenant's tokens

Area: Old copies of the catalog, and late calls

## How it showed

We found it by reading, while writing [the lease of tokens](../token-lease.md). A tenant was deleted while the majority of a partition that it does not use was cut off. The deletion got 204, and those nodes would have taken its tokens until they were connected again.

## The cause, and the fix

Most nodes of any partition can vouch for a copy of the catalog. So **whatever revokes a token is done only once most nodes of every partition have it.** A revocation waited for that, and a tenant's deletion did not. Now it does.

## The cost

In a cluster that has ever revoked a token, a deletion gets 503 while any partition lacks its majority. It takes effect all the same.

## The test

`TestATenantsDeletionIsNotDoneWhileAnyPartitionMayTakeItsTokens`, in `test/cluster`.
