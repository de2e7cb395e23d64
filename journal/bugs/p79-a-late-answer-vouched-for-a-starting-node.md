# P79: a late answer vouched for a starting node, and its old batch reached a later tenant

Area: Checking the fixes

This was a hole in the fix of [P78](p78-a-starting-node-passed-for-an-earlier-release.md), before cluster version 3.

## How it showed

In an attack on that fix, by reading and then on a simulated clock. A message was held up while its tenant was deleted and made again. A deletion of series in one partition had the leader ask whether the message was still awaited. The intake said so and restarted, and the answer was slow to arrive. The message's batches for the other partitions reached the later tenant.

## The cause

A message has one open question at most, and whoever else asks waits for the answer to that. So the confirmation that the leader wanted after "does not serve" could be one that the earlier process had given before it ended.

## The fix

The leader asks twice. The second question is sent after the first has been answered, and so after the error.

## The tests

`TestBeforeFinalizingALateAnswerOfAnIntakeThatHasRestartedLetsNoWriteReachALaterTenant`, in `internal/intake`, failed 40 times of 40 without the fix, and passed 100 times of 100 with it. We did not reproduce the moment with real processes, and did not run real intakes of earlier builds again.

## What it cost

One more round trip for a batch without a stamp, from a build between 0.1.0 and this one, whose tenant's name has been used before.

## How it was attacked

A second reader saw the test fail 10 times of 10 without the fix. With it, the package's tests of the time before finalizing passed five times under the race detector. They found no new bug. The rest was by reading, and no real processes were run.

- The second `Ask` may also join another batch's question. But a message has one open at most, so that one too was sent after the first had been answered, and so after the error.
- `Ask` returns without an answer only if the call's context has ended, or the caller cannot be asked. In the first case the batch is refused. The second is an intake of 0.1.0, which is believed as before.
