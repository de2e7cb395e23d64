# Z15: a stream of changes shut out a caller on a slow link

## How it showed

In a test of `rpc`, a near caller made a change every 20 ms. A call over a link of 300 ms was never admitted, whether it was a change or a write that follows deletions. In a cluster that would hold up one node's pages, silences or writes for as long as the stream lasted.

## The cause

The fix of [L5](bug-l5-late-copies.md) admits a call once its caller has answered a question that was asked after the last change. A change waited only 100 ms for another, and never for a write, so each answer was out of date when it came.

## The fix

A call that has been overtaken makes new changes wait for twice the round trip that it has just measured, and for a second at most. Changes no longer take turns otherwise. A longer fixed turn would have made every change wait for a caller that is cut off.

## The tests

`TestAStreamOfNearChangesShutsOutNoFarCaller` failed without the fix, for both kinds of call, and passes now.

## What it cost

While a far caller is being overtaken, other changes of the same order wait for up to a second. A round trip of over a second can still be overtaken again and again.

## What failed first

Nothing: the first version passed.

## How it was attacked

We ran deletions from six clients against three real nodes, one of them behind a delay of 160 ms, with writes that hung up at that node. See [L5](bug-l5-late-copies.md).

A second reader ran eight near callers against three far ones, on a fake clock. With 50 to 450 ms for each read of their shared link, all were admitted within 6 s. With 900 ms, which makes their round trips longer than a second, none was in 10 s. That is the limit which the cost names.

## What is still open

`TestAStreamOfNearChangesShutsOutNoCallerThatIsOverASecondAway` in `internal/rpc` has a link of 1.2 s. A change over it is admitted while no others are made, and not in 10 s beside a stream of them. The test is marked as expected to fail. No fix has been tried for this part.
