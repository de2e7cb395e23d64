# F45: a crash loop whose ends all go unseen holds a dead host's page

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). Rough time holds for three retry horizons at most, beside the time in which most requests fail. The rest of this page is about version 8 and before.

**It stayed open.** It is what is left of [F18](f18-a-host-that-died-with-a-node-never-paged.md) for a node that keeps crashing. Cluster version 7 has it too.

## How it showed

A second reader of [F44](f44-a-crash-loop-held-a-dead-host-again.md) played crash loops on a fake clock. One node failed every 30 s, and a host died as that began. If the leader saw each end at once, the host was given up after 93 s.
If the node hung for 12 s before each end, or was each time counted as lost and then back before its end was seen, the host was still awaited when the test ended, after 15 minutes.

## The cause

A node's further end stops a run only if the leader learns of it within 8 s of losing the node (`State.markGone`). Any other loss prolongs the run, as that of a node which is cut off does.

## What is left

All of it. The wait is on the safe side, since the brief lets an alert be delayed. But it has no end while the loop lasts, though only one node fails, and R16 promises that a hold ends by itself. It ends a horizon after the node stays up, or with a release of the tenant.

- **A node that hangs** keeps the connections of its senders meanwhile. A sender whose every try hangs there leaves the same log as a dead host, so either the page is held or it can be false.
- **A node that is back too soon** says in its first heartbeat that it is not ready, which shows a new process. That counts as an end only if the node had not yet been counted as lost (`State.applyHeartbeat`). To count it in both cases ends this part, but makes a false page, as told below.

## What failed first

We gave `State.applyHeartbeat` one more case, from cluster version 8: a heartbeat with a new epoch that is not ready calls `noteGone` for an intake that is away too. The marked case of a node that is back too soon then passed.
But a live sender was given up which is awaited today. Its tries are 75 s apart, the horizon is 90 s, and the first two tries each meet a failure. The third comes at 150 s. On a fake clock:

| History | Given up today | With the attempt |
|---|---|---|
| One node is killed at 0 s and at 75 s | at 169 s | at 94 s |
| One node restarts at 0 s, and another is killed at 20 s and at 75 s | at 169 s | at 114 s |

That is the false page which is left of [F14](f14-failure-at-every-try.md#what-is-left), in histories that do not have it now. A late page is the lesser fault, so the change was not kept, and is not in the history.
The first history is also how the marked test begins if its failures are 75 s apart, and the log does not show whether the host is alive. To stop the run only after more ends in a row was not built. It would move the false page to a sender that meets as many.

## The tests

Both cases of `TestACrashLoopHoldsNoDeadHostThoughAllOfItsEndsGoUnseen` are marked as failing. `TestASenderIsAwaitedThroughTheFailuresOfANodeThatIsBackTooSoon` has the two histories above. It passes, and both of its cases fail with the attempt. No real crash loop was played.
