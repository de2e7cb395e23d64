# E194: if a tenant is deleted and its name gets a new token during a cut, the standby revokes that token for good

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data (senders get 401 after a takeover, and drop their samples)
- **Takes:** an ordinary fault: a short cut, while a tenant is started afresh
- **Promise:** "Their tokens work there", and "After a cut of any length ... the standby catches up by itself" (docs/regions.md, F3).

During a cut, the operator deletes a tenant at the first cluster, and creates a new token for the same name. The link heals before the first write with it. Later the tenant exists again, is copied, and `status` shows no problem.

After a promotion the new token, which nobody has revoked, gets 401.

## The cause

As the code was at f5a61808:

A token of a name without a tenant travels in `Common`, with share 0. The tenant's deletion travels with the tenant's own share, and `share.mirror` (regions/documents.go) applies `Common` first.

So the standby has the new token when it deletes its old copy. `state.deleteTenant` revokes every token of that name, and `putCopiedToken` never takes a revoked one again. For a tenant of share 0 that order is certain, and for others it is a race.

## The fix

Deleting a copy revokes nothing. It still takes all tokens of the name away, so the standby then asks again for those of the names without a tenant. Real revocations come as a list of their own in each share's round.

## The tests

`TestATokenForTheNameOfADeletedTenantOutlivesTheCopy`.
