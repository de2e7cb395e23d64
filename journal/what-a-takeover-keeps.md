# What a copy and a takeover keep

Date: 2027-01-10. Status: current.

The first outside test of the [standby](regions.md) found that it took absence for deletion, ended marks by the clock, and judged a takeover without looking at the samples.

## A copy loses something only by a person's act

- **Tokens.** A document's tokens replace the copy's, and nothing is revoked for its absence. Revocations come as a list.
- **Tenants.** Each has the time at which it was made, so a namesake from a catalog that has gone back is not taken for it.
- **A recovered catalog.** The plan was to stop copying, as at a fork of the deletions. But then a standby would stand still after every recovery of the first cluster, just when a second copy matters most. So it goes on, and notes once what that catalog lacks. It keeps that until the operator has accepted the loss and confirmed the retentions. What goes from the catalog later has been deleted by a person.

## A promoted tenant inherits the old cluster's edits

| Option | Verdict |
|---|---|
| Keep the last copied document, and merge three ways | It takes absence for deletion again. An old cluster that returns from an old disk would undo the new one's rules |
| Each catalog notes which items people edit, and when | Chosen. The new catalog refuses an inherited change of an item that it has had edited, in the same step that would make it |

Three things are left behind on purpose, since the same evidence can mean the opposite.

- **Edits after the promotion.** An operator may delete the old cluster's pager to quiet it.
- **The deletion of a tenant in the old cluster.** It may be tidying up, or the very mistake that the promotion was to undo.
- **Samples dated after a deletion,** or after the promotion, which may have been sent only to the new cluster. The first version still deleted older ones that the new cluster had acknowledged, which was [lost data](bugs/g240-an-inherited-deletion-takes-later-writes.md).

## Rules go by the samples that lack

A promoted tenant used to be judged as a restored one: through the whole span no alert could start that lacking samples might start, and no inherited one could end. That paged for spikes (E198) and lost true pages (E205).

The span is now an outage, as for an SDK that has dropped points, in which any series may have a gap. The nodes are asked only when an alert would start or end. If that query is over a limit, or the cluster is at version 11, every series counts as lacking the whole span.

**A host that has not come over** looks like one that died in the disaster. Waiting delays a true page, and paging may be false, so it is awaited until the old cluster has yielded, for two hours at most. A notice lists what is held. A release, or accepting the loss, ends the wait.

## What it costs

- After a disaster, every answer about the present is marked until `loss_accepted_until` is set.
- The pages of hosts that died with the region wait for the same command.
- A followed tenant's edits take up to 256 KiB of the catalog, and each of its entries has a time.
