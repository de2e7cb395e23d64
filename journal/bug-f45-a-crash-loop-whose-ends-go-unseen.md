# F45: a crash loop whose ends all go unseen holds a dead host's page

**This bug is still open.** It is what is left of [F18](bug-f18-a-host-that-died-with-a-node-never-paged.md) for a node that keeps crashing. Cluster version 7 has it too.

## How it showed

A second reader of [F44](bug-f44-a-crash-loop-held-a-dead-host-again.md) played crash loops on a fake clock. One node failed every 30 s, and a host died as that began. If the leader saw each end at once, the host was given up after 93 s.
If the node hung for 12 s before each end, or was each time counted as lost and then back before its end was seen, the host was still awaited when the test ended, after 15 minutes.

## The cause

A node's further end stops a run only if the leader learns of it within 8 s of losing the node (`State.markGone`). Any other loss prolongs the run, as that of a node which is cut off does.

## What is left

All of it. Nothing has been built. The wait is on the safe side, since the brief lets an alert be delayed. But it has no end while the loop lasts, though only one node fails, and R16 promises that a hold ends by itself. It ends a horizon after the node stays up, or with a release of the tenant.

- **A node that hangs** keeps the connections of its senders meanwhile. A sender whose every try hangs there leaves the same log as a dead host, so either the page is held or it can be false.
- **A node that is back too soon** says in its first heartbeat that it is not ready, which shows a new process. That counts as an end only if the node had not yet been counted as lost (`State.applyHeartbeat`). To count it in both cases would end this part, and would widen the false page that is left of [F14](bug-f14-failure-at-every-try.md). It was found too late to build that and have it attacked.

## The tests

Both cases of `TestACrashLoopHoldsNoDeadHostThoughAllOfItsEndsGoUnseen` are marked as failing. No real crash loop was played.
