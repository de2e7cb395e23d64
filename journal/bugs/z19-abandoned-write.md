# Z19: a write that its client had given up brought deleted points back

Area: Old copies of the catalog, and late calls

## How it showed

Six clients wrote and deleted on three nodes, one of them behind a delay of 160 ms. Each write was first sent to that node by a client that hung up, and then to another. After 71 deletions, nine series of the first round were back. A node that was paused or cut off with such a write did the same in each test.

## The cause

The fix of [L5](l5-late-copies.md) drops a request's batches once the request has ended. But package `writeloop`, which serves small writes, does not notice that a client has hung up, and the intake looked only after the points were stored. So the node went on sending them for eight seconds, and confirmed to their leader that it still waited.

Behind a proxy that keeps the request open, the node cannot notice at all. It sees a client that still waits.

## The fix

The forwarder asks whether a request's client has hung up each time that it is about to send some of its batches, and whenever a leader asks about them. Looking only as the request begins would have missed a client that hangs up while the node tries again. A goroutine that watches each connection is what `writeloop` exists to avoid.

For the proxy, the node goes by when the request reached it. From cluster version 7 on, each batch says how long ago that was, and the time in the socket of a paused node counts. A leader refuses a batch if a deletion names one of its points and may have been called since. The request gets 503. A client that has gone does nothing about that, and one that waits sends a later write, which is kept. Exemplars are judged in the same way.
[The format's page](../../docs/formats/forwarding.md#writes-that-a-deletion-has-overtaken) says how the two times are compared without comparing clocks.

A leader waits 250 ms before it begins a deletion. Safety does not rest on that time. It lets the writes that are under way get ahead, and sets those that follow the 204 clearly apart from the call, so that a sound cluster refuses neither.

We weighed two other ways. Dropping the points and answering 204 would order the write before the deletion, but a wrong guess at the times would lose an acknowledged point, where now it costs a retry. Having the deletion wait for every intake's open writes would stop deletions while a node is cut off, which is the very case.

## What cannot be told apart

A write may also wait in the proxy itself, and reach a node only after the call. In one history its client had given it up before deleting. In the other, the client deleted the points and then sent them again. The same bytes arrive at the same moment, and promise D2 says that the second must be kept. So that is a later write, as [the page on deleting](../../docs/deleting.md#series) says. It breaks no promise, and is no bug: a 204 would have to store the points in the one history and not in the other, and a 503 for each write of deleted points would refuse every retry too. `TestAWriteThatADeletionOvertakesIsRefusedOnlyIfThatNamesAPointOfIt` demands that those bytes are kept.

So is one whose sender is [still sending](z32-a-large-write-at-a-paused-node.md#a-write-that-is-still-being-sent) to a paused node after the call. One that had filled the socket is dated since [Z32](z32-a-large-write-at-a-paused-node.md) and [Z36](z36-reading-the-headers-lost-a-writes-date.md).

## The tests

`TestAWriteThatItsClientGaveUpBringsNoDeletedPointBack` failed without the first fix, for a paused node and for one that is cut off. We ran the six clients twice more with that fix, and no point came back.

`TestAWriteThatAProxyKeepsOpenBringsNoDeletedPointBack` in `test/cluster` has the same two faults on real processes, and failed for both with the program of 5b0c127d. In `internal/intake`, `TestAWriteWhoseClientHungUpBehindAProxyBringsNoDeletedPointBack` was the marked test, and passes unchanged.
`TestAWriteThatADeletionOvertakesIsRefusedOnlyIfThatNamesAPointOfIt` and `TestExemplarsThatADeletionOvertakesAreRefusedOnlyIfThatNamesThem` have both sides, and the first a change of leader. `TestOnSoundLinksADeletionRefusesNoWriteThatOverlapsOrFollowsIt` and `TestAStreamOfDeletionsShutsOutNoFarWriteOfOtherSeries` guard against needless refusals.
`internal/partition` tests a deletion that a snapshot brings, and those that there is no room to remember.

## What it cost

A system call for a write each time that some of its batches are sent, under the forwarder's lock. A client that closes its side of the connection after sending, and still reads, now counts as gone for a small write, as it did for a large one.

From cluster version 7 on:

- A deletion of series takes 250 ms and a round trip longer, or since [Z34](z34-a-stream-of-deletions-shuts-out-a-slow-write.md) from 3 to 9 s just after a slow write was refused.
- A batch takes a byte or two more, and its leader one lookup under a read lock. Just after a deletion, and on a new connection, a batch of that tenant can take one or two more round trips and a search of the index.
- A live write that is held up for over 250 ms gets 503 if a deletion of some of its points is called meanwhile. So can one that follows the 204 at once, at a node whose round trip to the leader is longer than that.
- A replica remembers 8 KiB of each tenant's deletions, which is about 50 short ones, or since [Z33](z33-long-deletions-shut-out-other-series.md) a MiB of those of the last 9 s. For older ones, and for those that a snapshot has brought, it refuses a write from before them whatever its series. So after a restart, a tenant that has ever deleted series can get 503 for the writes that had been waiting.
- A snapshot names those tenants.

On six nodes without deletions, [no cost in speed showed](../cost-of-the-fixes.md#the-fifth-batch).

## What failed first

The first run of those clients showed nothing, and we had begun to write that down.

## How it was attacked

Reading the first fix found the proxy. A write's exemplars were sent after its points, for up to a second, without another look, until [D34](d34-acknowledged-exemplars-were-dropped.md).

A second reader abandoned writes of 1, 500 and 20,000 points, plain and chunked, at a real node that was paused or cut off. No deleted point came back in those twelve cases, where four did before the fix. A client that closes only its sending side got 503, as it did from 18c2b0d, but its points are no longer stored.

With the fix for the proxy we ran the fault runs that delete series, which are seeds 11 and 25 and the upgrade, and the second checker's `storm` with seed 700519. Each kept its promises. None of them has such a proxy, so they show only that the fix broke nothing there.

A second reader found [Z32](z32-a-large-write-at-a-paused-node.md), [Z33](z33-long-deletions-shut-out-other-series.md) and [Z34](z34-a-stream-of-deletions-shuts-out-a-slow-write.md), and ran `shard` and `server` under the race detector. On real nodes they wrote at once after each of six deletions, through a node with a delay to its peers. No write was refused with 50, 160 or 200 ms. With 400 ms five were, and each passed when it was sent again.
They only read what happens at a new leader, after a restart and between versions, and found nothing there. A new leader takes no write before it has applied the deletions in its log, and rules' own writes have no age.

Another reader ran those on three real nodes, and found nothing either:

- Under writes, exemplars and deletions, they went from version 6 to 7 a node at a time, took one node back, finalized, and restarted each. No acknowledged point was lost, no deleted one was read, and each write after a 204 was kept. In the first of two runs the deletions soon reached their limit of 64, as they do with the old program alone, so the second had fewer.
- Two writes waited at a paused node while a deletion was made and the other two nodes were stopped or killed, and started again. The one that the deletion named got 503 and stayed deleted, and the other got 204. So did a write that waited for the restarting majority.
- An import and a restore of deleted points each stored them all, right after the deletion and after a restart.
