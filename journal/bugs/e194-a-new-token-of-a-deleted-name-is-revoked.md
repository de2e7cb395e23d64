# E194: if a tenant is deleted and its name gets a new token during a cut, the standby revokes that token for good

Area: Joining, replacing and recovering

Harm: Lost data

Cause: Recovery and standbys

**This bug is open.**

## Known issue

If a tenant is deleted and its name gets a new token during a cut, the standby revokes that token for good. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data (senders get 401 after a takeover, and drop their samples)
- **Takes:** an ordinary fault: a short cut, while a tenant is started afresh
- **Promise:** "Their tokens work there", and "After a cut of any length ... the standby catches up by itself" (docs/regions.md, F3).
- **Shown:** 3 of 3 runs of this script. With other tenants' names, for which it is a race, 3 of 4. The control, without the cut, passes.

During a cut, the operator deletes a tenant at the first cluster, and creates a new token for the same name. The link heals before the first write with it. Later the tenant exists again, is copied, and `status` shows no problem.

After a promotion the new token, which nobody has revoked, gets 401.

## The cause

Sure. A token of a name without a tenant travels in `Common`, with share 0. The tenant's deletion travels with the tenant's own share, and `share.mirror` (regions/documents.go) applies `Common` first.

So the standby has the new token when it deletes its old copy. `state.deleteTenant` revokes every token of that name, and `putCopiedToken` never takes a revoked one again. For a tenant of share 0 that order is certain, and for others it is a race.

## The same mistake elsewhere

E190 and E197 end in the same list of revoked tokens, and the fix that E190 names ends all three. Or let `Mirror.Delete` revoke only the tokens that the first cluster has revoked.
