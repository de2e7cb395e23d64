# P11: a request under way revived its tenant, or landed in the next

**This bug is open until an upgrade from 0.1.0 is finalized.** From cluster version 3 on it is fixed.

## How it showed

With no fault, a write that was in flight at a deletion was retried for eight seconds, and got 204 once the name was used again. A rule group, a dashboard or a pager whose body came after the deletion made the tenant again. A metric's description could reach the later tenant too.

After the fix, the story `upgrade` from 0.1.0 still [showed such writes](promise-check-at-version-7.md#what-broke) before its finalization, also once every node ran the new program.

## The cause

The leader answered such a write as if it were only throttled. The other calls created their tenant if they found none, after they had read their bodies. Descriptions were queued by name.

## The fix

That of [L6](bug-l6-later-tenant.md). A change is bound to a generation with or without a token, and creating the tenant is a change like any other, which the catalog refuses. Descriptions are queued with their tenant.

A batch can name its generation only from cluster version 3. Before that, the leader still answers as if the write were throttled. So the intake looks at its own catalog each time before it sends such a batch, and answers 503 if the tenant is gone or the name has a later one.

## The tests

`TestARequestDoesNotOutliveItsTenant` is the first story, with and without a later tenant. It failed with the binary of 18c2b0d, and passes now. The second checker's stories `overlap` and `overlap-slow`, which first showed it, hold now. We did not repeat its random runs.

`TestBeforeFinalizingAWriteThatIsTriedAgainDoesNotReachALaterTenant` in `internal/intake` is the case at cluster version 1. It got 204 without the intake's look at its catalog.

## What it cost

As for L6. Such a request gets 503. Without authentication its retry is a new request, and makes a later tenant, as before. Before cluster version 3, each round of a write also reads the node's own catalog once.

## What failed first

The test looked for the word "first" as its mark, and found it in an error message.

## How it was attacked

We ran it without tokens, where nothing is revoked and only the generation can tell. By reading, the balancer could also make a deleted tenant again as it resharded it. Its change now names the generation too, but no test hits that moment.

A second reader began the same requests at one of three real nodes, and paused it while the tenant was deleted and made again through another. All were refused, and none reached the later tenant.

The story `upgrade` from 0.1.0 was [played again](promise-check-at-version-8.md#other-runs) with the intake's look at its catalog. One write reached a later tenant, and a node of 0.1.0 had taken it.

## What is left

Before cluster version 3, a batch still reaches the later tenant if it has left the intake before the deletion and arrives after the name is used again, or if its intake has not heard of the deletion.
`TestBeforeFinalizingAWriteOnItsWayDoesNotReachALaterTenant` shows the first, and is marked as expected to fail.

No fix is possible while a node of 0.1.0 takes or leads the write. Its batch for the earlier tenant has the same bytes as one for the later, and the first must be refused and the second stored.
Between two new nodes the leader could ask the intake. We have not built that, since finalizing ends the bug as soon as all nodes are new.
