# T600: a later tenant of a name reads the deleted tenant's points, while a partition has no majority

Area: Tenants, strangers and overload

## How it showed

An outside test of the core under faults found it. Shown: 3 of 3 runs on real processes; the control passed 2 of 2. The checker first met it by chance, on three nodes without roles, in the seconds after a wipe and a power cut.

1. One of three storage nodes is killed. A tenant is deleted, which succeeds. Its name goes to another team, which gets a token and writes.
2. The other two nodes are killed, and the first comes back.
3. At a query node, the second team's token gets `revenue_eur{customer="first"}` from `query`, `series`, `label/…/values` and `status/tsdb`.

The answers are marked incomplete. docs/deleting.md allows such an answer to show a tenant's own deleted *series*. It makes no such exception for another tenant's.

## The cause

`Server.read` in internal/query/scan/server.go checks only one direction: `r.DeletedAt(q.Tenant) > *q.Generation` keeps an old tenant from a newer replica. Nothing keeps a new tenant from an older replica. With a majority the read index does that. Without one, `read.job` sends no read index, and the replica serves what it has under that name.

## The fix

The rule: **a read that does not wait for its replica to catch up must first ask whether that has applied the name's last deletion.** Requests already carry that version. A replica that has not applied it refuses, and the answer is incomplete.
Dashboards, which are also read from one replica in an outage, had the same leak. The watermark's explanation now leaves out the senders that such a replica names, once its log has stalled.

The replica's `DeletedAt` would not do. It also counts a deletion that was only offered to the replica.

## The cost

A partition that the later tenant was given by resharding, or that was reset, never gets the deletion. While it has no majority, that tenant's incomplete answers lack its points.

## The test

`TestALaterTenantReadsNothingOfTheDeletedOneFromAReplicaThatIsBehind`, in `test/cluster`, asks for series and dashboards. No test covers the explanation.
