# A bound on revocation that does not stop partitions

Date: 2027-01-09. Status: current.

**Problem.** A node that was cut off from the catalog [took a revoked token without end](bugs/a50-a-cut-off-node-takes-a-revoked-token.md). To such a node, a catalog that is down looks the same as one that works on the other side of a split. But a partition with a live majority must go on serving in the first case.

## The options

Only the last was built. The others' figures follow from their designs.

| Option | A revoked token works for | With the catalog down and partitions up |
|---|---|---|
| Ask the catalog on each request | No time | Every write and query stops at once |
| A lease from the catalog alone | The lease | They all stop after the lease. Three lost nodes of a thousand would stop every tenant |
| Revocations in the tenant's partitions' logs | No time, where a request reaches a log | They go on. But it needs a new entry, reads do not pass through a log, and rules and receivers are read from the node's own copy |
| A lease from the catalog, or from most voters of any one partition | Two minutes | They go on |

The last rests on two majorities that overlap. A revocation gets 204 once most voters of every partition have it on their disks. A node renews its lease once its copy is as new as those of most voters of one partition, and fetches a copy from them if it must. A voter whose disk may be an old one does not count.

A lease for each tenant, from its own partitions, would let a revocation succeed while other partitions are down. It would leave out the tokens that have no tenant, and a node would keep 30,000 leases.

Two minutes is also the bound for a sign-in's withdrawn key, so there is one figure to remember. A shorter lease would turn more brief outages into 503 for readers who now get marked answers. It would also cost more calls, since without the catalog each renewal asks every storage node.

## What it costs

- With all well: one Sync for each node every 90 seconds, and a reading of the clock and a second lookup for each request.
- With the catalog down: every node asks every storage node every 90 seconds. No token is refused, in five simulated minutes.
- With no majority at all, as with two of three nodes down: tokens get 503 after 30 to 120 seconds, or from the start at a node that restarts. Each refusal takes a second. Writes failed there anyway. What is lost is incomplete answers, stale dashboards, and `/metrics` for a scraper with a `metrics` token, which then sees the node as down.
- A revocation has every storage node save its copy, and gets 503 while any partition lacks its majority.
- `catalog.bind` has a new field, `vouch`. The last release ignores it, and answers with the version that was bound to it, which is enough. Its own nodes have no lease and bind no revocation, so the bound holds once all are upgraded.

## What is left

Deleting a tenant removes its tokens, and waits only for its own partitions. A node learns of that from any voter that knows. But most voters of another partition that are cut off together vouch for each other, and go on showing that tenant's token what they hold of it. Binding a deletion to every partition would close that, and make each deletion depend on all of them.
