# P79: a late answer vouched for a starting node, and its old batch reached a later tenant

This was a hole in the fix of [P78](bug-p78-a-starting-node-passed-for-an-earlier-release.md), before cluster version 3.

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

It has had no second reader.
