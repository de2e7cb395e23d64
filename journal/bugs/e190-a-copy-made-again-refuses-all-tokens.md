# E190: a tenant that is deleted at the standby, to be copied again, loses all its tokens there

Area: Joining, replacing and recovering

Harm: Lost data

Cause: Recovery and standbys

**This bug is open.**

## Known issue

A tenant that is deleted at the standby, to be copied again, loses all its tokens there. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data (senders get 401 after a takeover, and drop their samples)
- **Takes:** plain use
- **Promise:** "Their tokens work there", and the table "Copied: Settings, tokens and their revocation" (docs/regions.md).
- **Shown:** 3 of 3 runs, and 1 of 1 with `--seeded`. The control passes.

The operator runs `tenant delete` at the standby, and the tenant is copied again. `status` shows no problem. But every token that the copy had stays revoked there for good. After `promote`, senders get 401, which they do not retry.

Tidemark itself asks for that deletion:

- `follow` says "both clusters have tenant shop ... delete it at one of them". That is so for a standby that was once given a backup (`--seeded`). By the code it also is for an old cluster that returns after `follow --stop`.
- `status` says "delete it here to have it copied again" after the first cluster has gone back.

## The cause

Sure. `state.deleteTenant` (cluster/catalog/deletion.go) puts the tenant's tokens into `Revoked`. `putCopiedToken` (mirror.go) silently skips any token in that list.

## The same mistake elsewhere

The standby cannot tell a revocation from the dropping of a copy. E194 and E197 reach the same list by other ways. By the code, the list is also passed on in `Common` once the old cluster follows.

Keep in `Revoked` only what a person has revoked. Let a document's tokens replace the copy's, and report a token that cannot be copied as a problem.
