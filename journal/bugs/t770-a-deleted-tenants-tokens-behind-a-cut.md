# T770: nodes that are cut off with a partition's majority take a deleted tenant's tokens

Area: Old copies of the catalog, and late calls

Harm: Access

**This bug is open.**

## Known issue

If a tenant is deleted while the majority of another partition is cut off, those nodes take its tokens until they are connected again. No test shows it yet.

## How it showed

We found it by reading, while writing [the lease of tokens](../token-lease.md). A revocation must reach every partition's majority before it is acknowledged, and a tenant's deletion need not. No fix has been tried.
