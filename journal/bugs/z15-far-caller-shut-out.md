# Z15: a stream of changes shut out a caller on a slow link

Area: Old copies of the catalog, and late calls

## How it showed

In a test of `rpc`, a near caller made a change every 20 ms. A call over a link of 300 ms was never admitted, whether it was a change or a write that follows deletions. In a cluster that would hold up one node's pages, silences or writes for as long as the stream lasted.

## The cause

The fix of [L5](l5-late-copies.md) admits a call once its caller has answered a question that was asked after the last change. A change waited only 100 ms for another, and never for a write, so each answer was out of date when it came.

## The fix

A new change waits for the calls whose callers are being asked just then, so that their answers still hold when they come. It waits until each is admitted or has ended, but for no more than twice the last round trip on that caller's connection, and 5 s at most. A fixed wait would hold up every change for a caller that is cut off.

A connection's first question has no round trip to go by, so that call can be overtaken once. The next question is waited for, whether it is about the same call or a later attempt.

## The tests

`TestAStreamOfNearChangesShutsOutNoFarCaller` in `internal/rpc` failed without any fix, for both kinds of call. `TestAStreamOfNearChangesShutsOutNoCallerThatIsOverASecondAway` has a link of 1.2 s, and `TestAFarCallerThatIsOvertakenOnceGoesFirstAtItsNextAttempt` gives each attempt over it 3 s. Both failed with the first fix.
`TestACallerThatIsCutOffHoldsUpOtherChangesForTwoOfItsRoundTripsAtMost` guards the other side.

## What it cost

A change that overlaps another call of the same order waits for the rest of that caller's round trip. If that caller is cut off just then, it waits for twice the last one, which is milliseconds on a sound link. After a link has stalled for seconds it can be 5 s, and a change whose caller has less time then fails and must be repeated.

Some wait cannot be avoided. A change may go ahead only if the far call's answer is then asked for again, so either changes wait for one round trip or that call may never be admitted.

## What failed first

The first fix made changes wait only for a call that had been overtaken, and for a second at most, however soon it was admitted. That still shut out a caller that was over a second away.

## How it was attacked

We ran deletions from six clients against three real nodes, one of them behind a delay of 160 ms, with writes that hung up at that node. See [L5](l5-late-copies.md).

A second reader ran eight near callers against three far ones with the first fix, on a fake clock. With 50 to 450 ms for each read of their shared link, all were admitted within 6 s. With 900 ms, which makes their round trips longer than a second, none was in 10 s.

Another reader read the second fix. A change waits only for the questions that are open as it comes, and those run side by side, so it waits 5 s at most. A link that is cut brings no new calls, so it holds changes up once. They found nothing, and played no such link.

[The early check at version 8](../promise-check-at-version-8.md#fixes-that-had-not-run-on-real-nodes) played such a link on three real nodes. Three near clients edited silences without pause, while a node with up to 1.2 s of delay made others, and was then cut off. Its slowest change took 5.7 s. No near change failed, and the slowest took 1.2 s. At 5b0c127d, which has the first fix, the far node's slowest took 14 s.
