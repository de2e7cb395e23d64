# E370: a revoked person deletes series, and makes a token that lasts, at a node that was paused

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** access, lost data
- **Takes** an ordinary fault: one node of three is paused while `revoke-person` runs.
- **Promise** "`tidemark token revoke-person NAME` does the same for what a person has made, and ends their present sign-ins." "A cut-off node may accept a revoked token for two minutes. Even then, the token cannot change the catalog, delete series..." (docs/security.md; A4, A13).
- **Shown** 4 of 4 runs, in 3 with the lasting token. Control, with no pause: 0 of 2. A revoked token in the same story got 401 five times of five.

Node 2 is paused. The command exits with 0, and node 0 answers the sign-in with 401. Only then the person sends five changes to node 2, which resumes. It deletes their tenant's series, changes its settings, rules and dashboards, and makes a `manage` token. That token is not suspended, never expires, and works at every node. So the person keeps all their rights, even once they are disabled at the provider.

## The cause

Sure. `identifyPerson` (api/access/person.go) checks `PersonRevokedAt` once, in the node's own copy. `Bind` puts only a token's ID in `tenant.Caller`, and a sign-in has none. So `state.admit` (cluster/catalog/caller.go) has nothing to judge, and `state.grant` (makers.go) never looks at `RevokedPeople`.

## The same mistake elsewhere

Seen once each: with no fault, a request whose body came 3 s after the revocation made a lasting token. And a cut-off node still answered the person's queries after 130 s, since sign-ins skip the token lease. See E371. Carry the subject, email and `iat` in `tenant.Caller`, and judge them in `admit`.

## The fix

A `tenant.Caller` carries the sign-in, and the catalog's log judges it, from cluster version 12. Sign-ins need the token lease, and every change is judged again at the end of its body. [The design](../rights-that-have-ended.md) has the options.

## The test

`TestAPausedNodeMakesNoChangeForARightThatHasEnded`, `TestNoRouteTakesABodyThatComesAfterItsRightHasEnded` and `TestTheLogRefusesTheChangesOfEveryRightThatHasEnded`.

## What it costs

A node that has been cut off for two minutes now answers sign-ins with 503, as it does tokens.
