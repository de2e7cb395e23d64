# A51: a token outlasts the token or sign-in that made it

Area: Tenants, strangers and overload

Harm: Access

**This bug is open.**

## Known issue

A token stays valid when the one that made it is revoked, and outlasts its maker's sign-in. A sign-in cannot be revoked.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: revoke descendants.

## What has been tried

Nothing yet. It needs a fix, or two histories that leave the same evidence.

## The test

`TestATokenEndsWithTheTokenThatMadeIt` in `test/cluster` shows it. It has the revoked maker, and not the sign-in.
