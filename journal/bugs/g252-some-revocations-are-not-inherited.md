# G252: a takeover leaves out revoked people, and tokens of names without a tenant

Area: Joining, replacing and recovering

## How it showed

An outside test of 83ec5e3e found it, by reading the fix for E506.

## The cause

The yield learned that all tenants had been followed from the mark on unknown names, which went when the loss was accepted. And only the tokens of tenants that had yielded, and of administrators, counted as shared.

## The fix

The link keeps that time until the old cluster has yielded. Clusters that share all tenants also share the names that have none.

## The tests

`TestRevocationsAreInheritedAlsoOnceTheLossIsAccepted`.
