# Z19: a write that its client had given up brought deleted points back

## How it showed

Six clients wrote and deleted on three nodes, one of them behind a delay of 160 ms. Each write was first sent to that node by a client that hung up, and then to another. After 71 deletions, nine series of the first round were back. A node that was paused or cut off with such a write did the same in each test.

## The cause

The fix of [L5](bug-l5-late-copies.md) drops a request's batches once the request has ended. But package `writeloop`, which serves small writes, does not notice that a client has hung up, and the intake looked only after the points were stored. So the node went on sending them for eight seconds, and confirmed to their leader that it still waited.

## The fix

The forwarder asks whether a request's client has hung up each time that it is about to send some of its batches, and whenever a leader asks about them. Looking only as the request begins would have missed a client that hangs up while the node tries again. A goroutine that watches each connection is what `writeloop` exists to avoid.

## The tests

`TestAWriteThatItsClientGaveUpBringsNoDeletedPointBack` failed without the fix, for a paused node and for one that is cut off, and passes now. We ran the six clients twice more with the fix, and no point came back.

## What it cost

A system call for a write each time that some of its batches are sent, under the forwarder's lock. We did not measure the speed. A client that closes its side of the connection after sending, and still reads, now counts as gone for a small write, as it did for a large one.

## What failed first

The first run of those clients showed nothing, and we had begun to write that down.

## How it was attacked

Only by reading. A client whose hanging up does not reach the node, as behind some proxies, still counts as waiting. A write's exemplars were sent after its points, for up to a second, without another look, until [D34](bug-d34-acknowledged-exemplars-were-dropped.md).

A second reader abandoned writes of 1, 500 and 20,000 points, plain and chunked, at a real node that was paused or cut off. No deleted point came back in those twelve cases, where four did before the fix. A client that closes only its sending side got 503, as it did from 18c2b0d, but its points are no longer stored.

## What is still open

`TestAWriteWhoseClientHungUpBehindAProxyBringsNoDeletedPointBack` in `internal/intake` shows the case of the proxy, by hiding the end of the client's context from the node. The same steps pass when the node sees it. The test is marked as expected to fail. No fix has been tried for this part.
