# T600: a later tenant of a name reads the deleted tenant's points, while a partition has no majority

Area: Tenants, strangers and overload

Harm: Access

**This bug is open.**

## Known issue

A later tenant of a name reads the deleted tenant's points, while a partition has no majority. It takes a rare combination: a name is used again, and then a partition is left with only a replica that is behind the deletion.

## How it showed

An outside test of the core under faults found it. Shown: 3 of 3 runs on real processes; the control passed 2 of 2. The checker first met it by chance, on three nodes without roles, in the seconds after a wipe and a power cut.

1. One of three storage nodes is killed. A tenant is deleted, which succeeds. Its name goes to another team, which gets a token and writes.
2. The other two nodes are killed, and the first comes back.
3. At a query node, the second team's token gets `revenue_eur{customer="first"}` from `query`, `series`, `label/…/values` and `status/tsdb`.

The answers are marked incomplete. docs/deleting.md allows such an answer to show a tenant's own deleted *series*. It makes no such exception for another tenant's.

## The cause, as the tester gave it

`Server.read` in internal/query/scan/server.go checks only one direction: `r.DeletedAt(q.Tenant) > *q.Generation` keeps an old tenant from a newer replica. Nothing keeps a new tenant from an older replica. With a majority the read index does that. Without one, `read.job` sends no read index, and the replica serves what it has under that name.

## The same mistake elsewhere, and a fix that would end its whole kind

Other reads that take any replica's word are worth a look, such as the watermark's explanation, which names senders. They were not tried.

Send the version of the name's last deletion with each request, and have a replica that has not applied it answer with nothing. The catalog keeps the name and its partitions.

## What has been tried

No fix has been tried yet.

## The test

`TestALaterTenantReadsNothingOfTheDeletedOneFromAReplicaThatIsBehind` in `test/cluster` shows it.
