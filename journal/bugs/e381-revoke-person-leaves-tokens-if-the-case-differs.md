# E381: `revoke-person` ends the sign-ins, but leaves the tokens working, if the subject's case differs

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** access
- **Takes** plain use: the subject is typed in other letters, as a GUID from another console may be.
- **Promise** "`tidemark token revoke-person NAME` does the same for what a person has made, and ends their present sign-ins. The name is their subject or email address" (docs/security.md).
- **Shown** 3 of 3 runs. Control, with the same case: 0 of 2.

The subject is `6f9619ff-8b86-...`, and the person has made a `manage` token. The administrator revokes `6F9619FF-8B86-...`. The command exits with 0, and the sign-in now gets 401, which shows that the name was understood. But the token is not suspended, and goes on working for good.

## The cause

Sure. In cluster/catalog/makers.go, `revokePerson` and `PersonRevokedAt` fold the name's case. `Token.IsMadeByPerson` folds only the email address, and compares the subject exactly.

## The same mistake elsewhere

By the code: of two people whose subjects differ only in case, both lose their sign-ins. `IsMadeByPerson` takes a prefix of "subject email", so revoking `CN=Ann` suspends the tokens of `CN=Ann Lee`. Keep the subject and the address as two fields, and use one comparison for both halves of the revocation.

## The fix

From cluster version 12 one function, `namesOf`, decides whose sign-ins end and whose tokens are suspended. It compares whole names in lower case. Two subjects that differ only in case are so revoked together, which errs on the safe side and can be undone by adopting the tokens.

## The test

`TestRevokingAPersonFailsForAStrangerAndOutlastsARestore`.
