# E204: a tenant that is deleted after a takeover runs again in the old cluster, pages, and is back for good

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** access, and a false page
- **Takes:** an ordinary fault: a tenant is deleted while the old region is down
- **Promise:** "Within seconds of an answer the old cluster's tenants become standbys, which page nobody", and "Copied: Deletions of series and of tenants" (docs/regions.md). Only "a tenant that was never copied" is said to stay.

The old cluster is killed, and the standby promoted. A team leaves, and its tenant is deleted there. A deletion of series would get 409 in the gap, but this succeeds.

The old cluster returns, yields its other tenants, and is told to follow. It still runs the deleted one, whose senders are gone, and pages `HostDown`. Neither cluster's `/admin/standby` lists a problem.

After going back, the deleted tenant's token works again, and reads its samples in a complete answer.

## The cause

As the code was at f5a61808:

`peer.takeOver` (regions/takeover.go) asks only for the tenants that `wasPromotedFrom` finds, and a deletion removes that record. The old cluster's tenant is thus no copy, so `answer.Deleted` never names it. `mirrorCommon` spares its tokens as `isOwn`.

## The fix

The link keeps the request to yield of a promoted tenant that is deleted, until the old cluster has answered. The request also has the new cluster's revocations. The old cluster deletes the tenant once it follows, and not at the yield: a standby that was promoted by mistake and then cleared must not cost the only data.

## The tests

`TestATenantThatIsDeletedAfterATakeoverEndsInTheOldClusterToo`.
