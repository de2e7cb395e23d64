# E385: a sign-in outlasts `revoke-person` if the provider's clock is ahead

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** access
- **Takes** a rare combination: the provider's clock is ahead of the node's, and the person has signed in within that lead before the revocation.
- **Promise** "`tidemark token revoke-person NAME` ... ends their present sign-ins" (docs/security.md). The command prints "Every sign-in so far of NAME is revoked."
- **Shown** 4 of 4 runs. Control, with a right clock: 0 of 2.

The provider's clock is a minute fast. A person signs in, and the node accepts the ID token. Two seconds later `revoke-person` exits with 0. The same ID token goes on working, and makes a `manage` token that is not suspended and never expires.

## The cause

Sure. `identifyPerson` (api/access/person.go) refuses a sign-in only if its `iat`, by the provider's clock, is at most the revocation's time, by the node's. Nothing refuses an `iat` in the future.

## The same mistake elsewhere

Refuse an ID token whose `iat` is ahead by more than some tolerance, and add that tolerance to the time of each revocation.

## The fix

An ID token that is dated over two minutes ahead is refused, and a revocation reaches two minutes ahead. Reading the provider's clock from its `Date` header would cost nothing with right clocks, but a proxy in front of the provider may set that header.

## The test

`TestOnlyTheSignInsBeforeAPersonsRevocationEnd`. The provider of `TestRevokingAPersonFailsForAStrangerAndOutlastsARestore` is a minute ahead.

## What it costs

A revoked person can sign in again only after two minutes.
