# E204: a tenant that is deleted after a takeover runs again in the old cluster, pages, and is back for good

Area: Joining, replacing and recovering

Harm: Access

Cause: Recovery and standbys

**This bug is open.**

## Known issue

A tenant that is deleted after a takeover runs again in the old cluster, pages, and is back for good. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** access, and a false page
- **Takes:** an ordinary fault: a tenant is deleted while the old region is down
- **Promise:** "Within seconds of an answer the old cluster's tenants become standbys, which page nobody", and "Copied: Deletions of series and of tenants" (docs/regions.md). Only "a tenant that was never copied" is said to stay.
- **Shown:** 3 of 3 runs. The control, which deletes after the old cluster has yielded, passes.

The old cluster is killed, and the standby promoted. A team leaves, and its tenant is deleted there. A deletion of series would get 409 in the gap, but this succeeds.

The old cluster returns, yields its other tenants, and is told to follow. It still runs the deleted one, whose senders are gone, and pages `HostDown`. Neither cluster's `/admin/standby` lists a problem.

After going back, the deleted tenant's token works again, and reads its samples in a complete answer.

## The cause

Sure. `peer.takeOver` (regions/takeover.go) asks only for the tenants that `wasPromotedFrom` finds, and a deletion removes that record. The old cluster's tenant is thus no copy, so `answer.Deleted` never names it. `mirrorCommon` spares its tokens as `isOwn`.

## The same mistake elsewhere

By the code, if the name has been used again in the new cluster, both run a tenant of it, and `follow` is refused. Also, `UnseenUntil` then never ends by itself.

Keep the peer, generation and term in `DeletedTenant` until the old cluster has answered, and have it delete the tenant as it yields.
