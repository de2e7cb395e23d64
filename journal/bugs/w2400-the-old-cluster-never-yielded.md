# W2400: the old cluster never yielded once its address had moved

Area: Joining, replacing and recovering

## How it showed

[A walk through the manual](../a-newcomers-walk.md) had a standby follow the first cluster's load balancer, promoted it, and pointed that load balancer at it, all as the manual said. Then the old cluster came back.
It never became a standby, and 90 s later it sent two false pages for its missing sender. The gap stayed open. `follow` with the old cluster's own address was refused, with the advice to delete the tenant at one end.

## The cause

The new cluster asks the address that it followed to yield, and that address now led to itself. `follow` may change the address, but it first refuses a tenant that exists at both ends and is no standby, as a promoted tenant is.

## The fix

If the cluster at `--from` has yet to yield one of the tenants, `follow` changes only the link's address and token, and says so. `status` shows where the old cluster is awaited. The manual now says to follow an address that a takeover leaves alone.

An operator who follows the senders' address all the same must still give the new one. Until then the two clusters are as if cut apart. Nothing can tell a cluster that an address will later be moved.

## The test

`TestAnOldClusterYieldsAtAnotherAddress`, in `test/cluster`. It fails with the refusal on 1a01ee66. On the walk's own data folders the old cluster then yielded, and followed the new one.
