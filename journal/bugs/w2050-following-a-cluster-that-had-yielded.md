# W2050: following a cluster that had yielded shut out new tenants

Area: Joining, replacing and recovering

## How it showed

It was found by reading [W2400's fix](w2400-the-old-cluster-never-yielded.md). The manual tells an operator to run `follow --from` at the promoted cluster once the old one is back. If the old cluster had already yielded, as it has at a second run, the command followed all its tenants instead.
The cluster in service then created no tenant, so the writes of a new one got 503 until somebody ran `follow --stop`.

## The cause

`follow` knew a takeover by the tenants that the other cluster said it ran. A cluster that has yielded runs none, so it looked like a new and empty one.

## The fix

`follow` goes by this cluster's own catalog. While a gap is open, or the old cluster may have tenants that were never copied, it changes only the address. After that it refuses to follow all of a cluster that it has replaced and that runs no tenant.

An old cluster that still runs some tenant can be followed once the takeover is over, since that is what an operator needs after promoting only some.

## The test

`TestFollowingAClusterThatHasYieldedShutsOutNoNewTenant`, in `test/cluster`, repeats the request from the promotion until after the gap has ended.
