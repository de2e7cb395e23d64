# L5: a late copy of a call brought deleted points back, or undid a dashboard

Area: Old copies of the catalog, and late calls

## How it showed

A link was cut for three seconds. A write's first attempt waited in TCP, its retry went through a relay, and the client got 204. The client deleted the points, the link healed, and all 100 came back. A dashboard went back a version in the same way.

## The cause

Calls were sent again on the grounds that repeating them is harmless. That holds only while nothing else happens in between. A leader could not tell a call that someone waits for from one that was given up seconds ago.

## The fix

The leader asks. An `rpc.Order` notes when its last change arrived, and proposes a call only if the caller is known to have been waiting after that moment. It finds that out with a question on the call's own connection, which the caller answers after any cancellation. The question carries the leader's time, so an answer that is itself late proves nothing, and is followed by another question. A new term counts as a change, since another leader may have made one.

Dashboards, pagers and releases have an order for each tenant, and ask for every change. Writes, exemplars and metadata only follow the partition's deletions. A connection keeps its order, so one answer vouches for all the calls behind it, and a write asks nothing unless there has been a deletion or an election since its connection last answered.

Closing a node's older connections would have missed [Z8](z8-late-exemplar.md) and [P20](p20-save-after-503.md), where none is replaced. A deadline in each call would have needed clocks that agree, and callers that sit it out.

## The tests

`TestALateCopyOfAWriteBringsNoDeletedPointBack`, `TestALateCopyOfADashboardUndoesNoLaterChange` are the first cases. Each failed with the binary of 18c2b0d, and passes now. In `rpc`, `TestACallThatWasGivenUpFollowsNoLaterChange`, `TestACallThatWasGivenUpFollowsNoOtherLeadersChange`, `TestASlowCallThatIsStillAwaitedIsAdmitted` hold up single frames.

## What it cost

One more round trip for a change of a dashboard or a pager, a release or a deletion, and for a connection's first write after a deletion or an election. Every entry of points takes a lock and reads the term. There are two new kinds of frame, sent only to callers whose hello announces them. We did not measure the speed.

## What failed first

The first design took a plain yes from the caller. On paper that only moves the problem, because the yes can wait in the cut link too. The first test in `rpc` never ended, since it left its link cut as the bubble closed.

## How it was attacked

We held up the confirmation instead of the call, and changed the term meanwhile. Both are tests. We also found that a message of points stayed awaited after one of its requests had ended, as when a client hangs up and succeeds through another node. The forwarder now gives such a message up when it is asked, and sends the rest again. `TestTheBatchOfARequestThatHasEndedFollowsNoDeletion` fails without that. A caller of the older release cannot be asked, so its calls are as they were.

A second reader ran the original cases against the fixed program, and they passed. Six clients then wrote and deleted for 70 s on three nodes, one of them behind a delay of 160 ms. Each write was first sent to that node by a client that hung up. In one run of two, deleted points came back, which is [Z19](z19-abandoned-write.md). A stream of changes could shut out a far caller, which is [Z15](z15-far-caller-shut-out.md).
