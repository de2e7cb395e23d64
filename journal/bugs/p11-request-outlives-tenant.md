# P11: a request under way revived its tenant, or landed in the next

Area: Old copies of the catalog, and late calls

**Closed.** What was left needed a node of 0.1.0 in the cluster. An upgrade now rolls only from cluster version 8, at which every batch names its tenant's generation, and a leader refuses a batch that does not.
The intake's look at its catalog and the leader's question, which the rest of this page describes, were deleted with [their tests](../changed-tests/writes-without-a-stamp.md).

## How it showed

With no fault, a write that was in flight at a deletion was retried for eight seconds, and got 204 once the name was used again. A rule group, a dashboard or a pager whose body came after the deletion made the tenant again. A metric's description could reach the later tenant too.

After the fix, the story `upgrade` from 0.1.0 still [showed such writes](../promise-check-at-version-7.md#what-broke) before its finalization, also once every node ran the new program.

## The cause

The leader answered such a write as if it were only throttled. The other calls created their tenant if they found none, after they had read their bodies. Descriptions were queued by name.

## The fix

That of [L6](l6-later-tenant.md). A change is bound to a generation with or without a token, and creating the tenant is a change like any other, which the catalog refuses. Descriptions are queued with their tenant.

A batch can name its generation only from cluster version 3. Before that, the leader still answers as if the write were throttled. So the intake looks at its own catalog each time before it sends such a batch, and answers 503 if the tenant is gone or the name has a later one. That also helps if the leader runs 0.1.0.

It does nothing for a batch that is on its way, that the forwarder sends again by itself, or whose intake has not heard of the deletion. So a leader whose partition has deleted a tenant of the name [asks the sender](../../docs/formats/forwarding.md#forwardgeneration) which generation such a batch was made for, and refuses it if its own catalog has a later one.
It looks for deletions as it proposes the batch, under a lock that a deletion also takes, so none can come between. Only a question is new, and nothing that is stored. A sender that does not serve the question is believed, as before, [unless it has restarted](p78-a-starting-node-passed-for-an-earlier-release.md).

## The tests

`TestARequestDoesNotOutliveItsTenant` is the first story, with and without a later tenant. It failed with the binary of 18c2b0d, and passes now. The second checker's stories `overlap` and `overlap-slow`, which first showed it, hold now. We did not repeat its random runs.

`TestBeforeFinalizingAWriteThatIsTriedAgainDoesNotReachALaterTenant` in `internal/intake` is the case at cluster version 1. It got 204 without the intake's look at its catalog.
Three tests beside it fail without the leader's question: a write on its way, an intake that has not heard, and the output of a rule that waits for a leader. `TestBeforeFinalizingALaterTenantsWritesAreStored` has the other side. `TestATenantsDeletionFollowsAWriteThatHasBeenChecked`, in `internal/partition`, holds the moment between the leader's look and its proposal, and fails without the lock.

## What it cost

As for L6. Such a request gets 503. Without authentication its retry is a new request, and makes a later tenant, as before. Before cluster version 3, each round of a write also reads the node's own catalog once.
And each batch for a name that has been used before then takes one more round trip and a log entry of its own, and is not stored while its leader cannot call its intake. We did not measure the speed of those.
After finalizing, the leader's extra pass takes about 12 ns for each batch. `BenchmarkMakingBatches` gave 104 to 163 ns a point before the fix and 118 to 140 after, in ten runs each on a busy machine.

## What failed first

The test looked for the word "first" as its mark, and found it in an error message.

## How it was attacked

We ran it without tokens, where nothing is revoked and only the generation can tell. By reading, the balancer could also make a deleted tenant again as it resharded it. Its change now names the generation too, but no test hits that moment.

A second reader began the same requests at one of three real nodes, and paused it while the tenant was deleted and made again through another. All were refused, and none reached the later tenant.

The story `upgrade` from 0.1.0 was [played again](../promise-check-at-version-8.md#other-runs) with the intake's look at its catalog. One write reached a later tenant, and a node of 0.1.0 had taken it.

Another reader attacked that look. It cannot refuse a new tenant for ever: a write takes its tenant from the same copy of the catalog, a rule takes it afresh at each step, and the snapshots of 0.1.0 have the generations too. That is by reading.
But the forwarder's own retries went round it, so they built the leader's question.

They then took three real nodes from 0.1.0 to the new program without finalizing, and deleted and made a tenant eight times under eight senders, four times with a node paused. Without the question, later tenants had such points in eight cases, and with it in none.
With one node left at 0.1.0, two writes reached a later tenant, and that node had taken both. The story `upgrade --seconds 150` from 0.1.0, with seed 830001, failed for four such writes, all taken by nodes of 0.1.0, and for [Y9](y9-deltas-of-one-series.md).

A further reader attacked the question, and found [P77](p77-a-paused-intake-keeps-the-room-for-new-series.md) and [P78](p78-a-starting-node-passed-for-an-earlier-release.md). They ran real intakes of 0.1.0, 18c2b0d and 755861b2 beside new leaders at cluster version 1, with a name that had been used before, and a new intake that had just joined.
Every write got 204, also from an intake that was paused or restarted. When one leader could not call the intake, the first took up to 2.8 s, until a relay was found. When no node could call it, a write got 503 after 8 s, and the next ones passed once that was mended.
By reading, the lock cannot deadlock: a deletion holds no other as it takes it, and nothing waits under it. The fault test `Promises/upgrade` passed.

## What is left

A batch can still reach the later tenant if its intake or its leader runs 0.1.0, or another build without the question. `TestAWriteOnItsWayFromAnEarlierReleaseDoesNotReachALaterTenant` shows the first, and is marked as expected to fail.

No fix is possible for an intake of 0.1.0. Let it send a batch for the earlier tenant, which is held up until the name has a later one. Or let it send the same points for the later tenant at that time. The leader gets the same bytes, and the intake has no method that tells the two apart. The first must be refused and the second stored.
Knowing when the message was sent would not help, since that intake puts an old batch into a new message each time that it tries again.
Nor is one possible for a leader of 0.1.0. It stores both, refuses any batch with a stamp, and a new intake cannot call back one that it has sent before the deletion. Confirming the tenant with the catalog before each write would only shorten that time, and would stop all writes while the catalog has no majority.
Refusing to use a name again until the upgrade is finalized would not do either, since nodes of 0.1.0 make tenants by themselves, and all replicas of the catalog must apply that alike.
