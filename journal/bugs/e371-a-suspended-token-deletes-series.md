# E371: a suspended token deletes series, and changes rules and settings, at a node that was paused

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** access, lost data
- **Takes** an ordinary fault: one node of three is paused while the token's maker is revoked.
- **Promise** "The tokens that a revoked token has made ... are *suspended*. They get 503." "Even then, the token cannot change the catalog, delete series..." (docs/security.md; A13). Closed bug A51: "the thief can do nothing".
- **Shown** 4 of 4 runs. Control, with no pause: 0 of 2. The revoked token itself got 401 five times of five in the same story.

A `manage` token has leaked, and has made a second token. Node 2 is paused. `tidemark token revoke` exits with 0 and names the second as suspended, and node 0 answers it with 503. Only then it sends five changes to node 2, which resumes. The deletion gets 204, and the samples are gone. The settings, a rule group and a dashboard are changed too. Only the token that it makes is born suspended.

So a thief who has made one token escapes the guard that holds for the leaked one.

## The cause

Sure. `state.admit` (cluster/catalog/caller.go) asks only whether the caller's token is still in `s.Tokens`. A suspended token is. Suspension is checked only in `identify`, against the node's own copy.

## The same mistake elsewhere

E370 is the same for people. By the code, `admit` ignores `Unconfirmed` and expiry as well. Let one function say whether a credential is good, and call it both at the door and in `admit`. A suspended token's writes must still get 503.

## The fix

`state.admit` refuses a suspended or unconfirmed token for all but writes of samples, from cluster version 12. An expiry is judged at the end of the body. [The design](../rights-that-have-ended.md) has the options.

## The test

`TestAPausedNodeMakesNoChangeForARightThatHasEnded`, `TestNoRouteTakesABodyThatComesAfterItsRightHasEnded` and `TestTheLogRefusesTheChangesOfEveryRightThatHasEnded`.
