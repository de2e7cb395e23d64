# P78: a starting node passed for an earlier release, and its old batch reached a later tenant

Area: Checking the fixes

This was a hole in the leader's question of [P11](p11-request-outlives-tenant.md), before cluster version 3.

## How it showed

By reading, and then on a simulated clock. A batch was held up while its tenant was deleted and made again, and its intake restarted without the leader seeing the connection end. The later tenant got the point, though both nodes ran this release.

## The cause

A leader believes a sender that "does not serve" the question. A node gives the same error from when it joins the network until it has put its write path together.

## The fix

After that error the leader also asks (twice, since [P79](p79-a-late-answer-vouched-for-a-starting-node.md)), on the connection that brought the batch, whether it is still awaited. Only the process that sent it can say so, and a process of this release serves the question before it sends anything. An intake of 0.1.0 cannot be asked that either, and is believed as before.

## The tests

`TestBeforeFinalizingAWriteWhoseIntakeHasRestartedDoesNotReachALaterTenant`, in `internal/intake`, fails without the fix. We did not reproduce the moment with real processes. Real intakes of 0.1.0, 18c2b0d and 755861b2 still get a later tenant's writes stored.

## What it cost

One more round trip, and another for P79, for such a batch from a build between 0.1.0 and this one.

## How it was attacked

A second reader saw the test fail without the fix, and found that the answer to an earlier question could pass for the confirmation. That is [P79](p79-a-late-answer-vouched-for-a-starting-node.md).
