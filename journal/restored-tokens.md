# A restored cluster takes its senders' tokens, and waits for those senders

Date: 2027-01-10. Status: current.

## The problem

A trial killed every node, pointed the load balancer at a second cluster and restored the bucket. All 1,008 tenants came back, and none of 1,012 tokens. Prometheus got 401 and dropped its points, and 70 s later an `absent` rule paged for healthy hosts.

## Tokens

A token has 130 random bits, so its SHA-256 gives nothing away, and the catalog now goes into backups and the bucket with its tokens. The difficulty is the revocation that came after the backup.

| Option | Why not |
|---|---|
| Restore every token whole | A leaked token that was revoked yesterday reads and deletes again |
| Suspend every token until the operator has looked | All senders stop for as long as that takes, in an outage. Those with small buffers lose points |
| **Let it write, and have the other scopes wait** | Chosen. A revoked sender can add points until the operator revokes it again |

The invariants are in `catalog/adoption.go`, and `TestARestoredTokenHasNoMoreRightsThanAnybodyHasConfirmed` checks them over 200 random histories of backups, restores in any order, and recoveries. A revived catalog has the same doubt, and gets the same mark ([L11](bugs/l11-recover-brings-back-deletions.md)).

Three cases shaped the rest:

- **The load balancer is switched before the restore.** The unknown tokens got 401. They now get 503 while the cluster has no confirmed write token. Doing so always would also cover a target with tenants of its own, but would leave every mistyped ID retrying for ever.
- **Tenants move one at a time.** Deleting the first at the source revokes its tokens there, so the second's backup lists them as revoked. A restore therefore applies a revocation to a live token only if it restores that token's tenant.
- **The target has other tenants.** The source's administrators' tokens could write to those, so they are left out, and named.

## The wait

The new cluster has never heard the tenant's sources, so none of its records of silence apply. These were weighed by reading, and only the last was built:

| Option | Why not |
|---|---|
| The command waits before it loads the rules | It must run for hours, and a tenant whose senders never come gets no rules and no notice |
| An intake reports a refusal for each awaited tenant | 30,000 holds in every heartbeat, and a release would be undone a second later |
| Only hold the pages, as after a recovery | Every healthy tenant with an `absent` rule gets `TidemarkRecovered` within seconds, and recording rules pass the senders' backlog by |
| Only hold the watermark | When the wait ends, the rules go through its windows. A sender that kept nothing has no points there, and pages |
| **Hold the rules' watermark, and start no alert for lack of points in those windows** | Chosen |

The catalog has four times for the tenant: the backup, the restore, the first live write, and a release. The ruler lowers the outlook by those as it reads it, so no partition has state for this, and the notice, the early passes and the patience are those of any silent source.
`TestAfterARestoreOnlyTheHostsThatStayAwayPage` draws 20 histories. No host that returns pages, the dead one does, and a host's own breach pages without waiting for the others.

After the wait, an alert whose range still reaches into the missing time is held, as after a recovery. The first version held every such alert, so a true one over `[1d]` waited for two hours after a gap of seconds, which `TestEachToolCarriesEveryKindOfDataAndEverySetting` showed. A range of over twenty times the gap is no longer held.

A write costs one more look-up of its tenant, which is 40 ns. If 30,000 tenants return at once, each intake makes one change of the catalog a second, and one for 5,000 tenants takes 5 ms to apply. Those are from one run of `BenchmarkReturningSenders` on a busy machine. It also showed 1.6 ms for each write with an unknown token, so that answer is now kept until the catalog changes. The ruler's cost with so many tenants waiting was not measured.

## What it does not do

The first write stood for all of a tenant's senders, until restores came to [await each site](a-restore-awaits-each-site.md). Waiting for each write token would tell more, but one that nobody uses would then hold its tenant for two hours.

## A second look

Somebody who had not written this tried it on real processes, and broke nothing. Senders were pointed at three empty nodes, which were then founded from a backup, and in another run from the bucket. The revoked token got 401, another tenant's and a write token's read 403, and an unconfirmed read 503. The host that came back did not page, and the dead one did.

`init --from` also took a backup of 9bd76629, one from before finalizing and one of a single tenant, and founded nothing for a mistyped path. A live cluster got no administrator's token. A tenant that was deleted and restored needs new tokens.

Three nodes that had grown from one by the manual of 9bd76629 restarted with this release. So did a single node with its own address in `--join`, and one with `--cluster-id`.
