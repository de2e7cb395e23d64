# E190: a tenant that is deleted at the standby, to be copied again, loses all its tokens there

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data (senders get 401 after a takeover, and drop their samples)
- **Takes:** plain use
- **Promise:** "Their tokens work there", and the table "Copied: Settings, tokens and their revocation" (docs/regions.md).

The operator runs `tenant delete` at the standby, and the tenant is copied again. `status` shows no problem. But every token that the copy had stays revoked there for good. After `promote`, senders get 401, which they do not retry.

Tidemark itself asks for that deletion:

- `follow` says "both clusters have tenant shop ... delete it at one of them". That is so for a standby that was once given a backup (`--seeded`). By the code it also is for an old cluster that returns after `follow --stop`.
- `status` says "delete it here to have it copied again" after the first cluster has gone back.

## The cause

As the code was at f5a61808:

`state.deleteTenant` (cluster/catalog/deletion.go) puts the tenant's tokens into `Revoked`. `putCopiedToken` (mirror.go) silently skips any token in that list.

## The fix

Dropping a copy takes its tokens away and revokes none. If a tenant of the standby's own is deleted, as after a restore, the catalog notes which tokens went with it, and they count again if the copy's original has them. A token that a person revoked at the standby stays revoked. See [What a takeover keeps](../what-a-takeover-keeps.md).

## The tests

`TestDroppingACopyRevokesAndResolvesNothing`.
