# G440: a followed cluster's tokens outlast the token that ran `follow`

Area: Tenants, strangers and overload

Harm: Access

Cause: Rights

**This bug is open.**

## Known issue

A leaked `admin` token can have the cluster follow one of the thief's. That cluster's administrators' tokens then work here, also after the leaked token is revoked.

## How it showed

By looking for the mistake of [E523](e523-imported-tokens-outlast-the-token-that-imported-them.md) elsewhere.

## The cause

A standby copies tokens with their own makers, and the link does not remember who made it. Making that person the voucher of all would stop every sender at a takeover, if the person has left meanwhile. It could be done for administrators' tokens alone.

## The marked test

`TestAFollowedClustersAdministratorEndsWithWhoeverRanFollow`.
