# A51: a token outlasts the token or sign-in that made it

Area: Tenants, strangers and overload

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: revoke descendants.

## Two histories

A `manage` token makes a `write` token and another `manage` token. Then the first is revoked.

1. The team has rotated its token, or its holder has left. The `write` token is in a thousand agents, which drop what gets 401. It must go on working, as `docs/teams.md` of 1a1dfa2e promises.
2. The first token had leaked, and the thief made the other two. They must end.

The cluster sees the same requests in both. Revoking descendants by default would lose the first team's data and lock it out. Only a person can tell which tokens are wanted, from their list and the audit log.

A sign-in is an ID token that a node checks by its signature. These histories do not cover a person whom the provider has since disabled. The provider knows that, so introspection or back-channel logout could fix it. Neither has been built.

## The test

`TestATokenEndsWithTheTokenThatMadeIt` in `test/cluster` shows it. It has the revoked maker, and not the sign-in.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed for a plain revocation: rotation and theft make the same requests and need opposite answers, though that justifies only the default, since the revoker could be asked. Not for the sign-in: the provider knows that the person is disabled (introspection, back-channel logout), and the node does not ask.

## The fix

*A token works only if every maker above it does, or somebody has adopted it since.* From cluster version 11 a token records its maker, and a revocation suspends all below it. A suspended token gets 503, which is safe in both histories: the team's agents keep their points and their alerts wait, and the thief can do nothing. `tidemark token adopt` or `revoke` then settles each. `tidemark token revoke-person` ends a person's sign-ins so far, and suspends what they have made.

Tokens from before the upgrade was finalized have no maker, and stay as they are.

`TestNoTokenWorksBelowAMakerThatDoesNot` checks the invariant over 200 random histories. The marked test is now `TestATokenIsSuspendedWithTheTokenThatMadeItUntilItIsAdopted`, and asks for 503 where it asked for 401.
