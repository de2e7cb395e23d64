# L6: a deleted tenant's token reached the next tenant of the name

Area: Old copies of the catalog, and late calls

## How it showed

Also written up as P6. A tenant was deleted and its name used again. At a node that was paused or cut off meanwhile, the old token read the new tenant's points, dashboards and silences, deleted its series and replaced its pager. With no fault at all, a slow upload ended up in the new tenant.

## The cause

Once the token had been checked, a request had nothing but a name.

## The fix

When the token is checked, the request is bound to it and to the tenant's generation, as a `tenant.Caller` in its context. Each place that could reach a later tenant judges that again:

| What | Is judged by |
|---|---|
| Points | The partition's log, from a stamp on each batch |
| Scans | Each replica, after it has read |
| Dashboards, pagers, exemplars and metadata | Package `partition/remote`, whose calls now take a tenant and not a partition. The leader judges a change as it proposes it, and a replica judges a read afterwards |
| Deletions of series | The node after it has caught up with the catalog, and each leader |
| Rules, pagers' configurations and all else in the catalog | The catalog's log |
| Whatever a handler reads from the node's own catalog | Package `api`, as the answer begins |

A refusal ends the request. We did not change every handler to take a typed tenant: a type would not have carried the token, and a handler that passes its context on is now covered without knowing of it.

## The tests

`TestAWriteThatOverlapsADeletionDoesNotReachALaterTenant`, `TestARevokedTokenReachesNoLaterTenant` are the first cases, and the second now also tries rules, dashboards, the pager and silences. `TestRequestsThatWaitedForAPausedNodeReachNoLaterTenant` is P6's story. Each failed with the binary of 18c2b0d, and passes now. The stories `revoked-paused` and `overlap-slow` of the second checker, which first showed P6, hold now. `TestTheLogRefusesAChangeWhoseCallerIsGone` and `TestAStampedBatchKeepsItsGenerationWhenItIsShortened` cover the formats.

## What it cost

Four bytes or a few more for each batch in the log, and three small allocations for each write request. The stamps, the calls to the stores and the condition in the catalog need cluster version 3. A client that may act for any tenant gets 503 for a change at a node that has not heard of the later tenant. We did not measure the speed.

## What failed first

An existing test of the intake stood for a later tenant by a higher version of the catalog alone. It now has to give the tenant its generation.

## How it was attacked

By reading: a resharding could have handed a request the later tenant along with its layout, and now keeps the request's own. A token that was revoked before its name had any tenant has the next tenant's generation, which is why the token is judged too. A paused node could have run a deleted tenant's rule for the later one, which `TestTheGroupOfADeletedTenantIsNotEvaluatedForTheNext` now forbids. A cut-off node still showed the old token some figures of the later tenant, which was [Z13](z13-figures-of-later-tenant.md).

A second reader ran the original cases against the fixed program, and they passed. A recovery to a catalog from before the deletion left the name refused, which is [Z18](z18-forgotten-deletion.md). A cluster that is not finalized was not tried.
