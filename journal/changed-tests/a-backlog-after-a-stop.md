# A backlog after a true stop may mark short windows

`TestABacklogAfterATrueStopPutsTheDateInNoDoubt` stopped a cluster for 20 minutes, sent a backlog from its oldest point on, and required that no query at the present is marked meanwhile.
[U900](../bugs/u900-the-first-answers-after-a-leap-are-empty.md) requires the opposite of a cluster whose clocks have leapt 20 minutes ahead. Until the senders have been back for a while, both leave the same evidence, and in both an instant selector finds nothing.
The promise is that no answer is short without saying so, so the old test demanded what was never promised.

`TestABacklogAfterATrueStopMarksOnlyWindowsWithinTheStop` has the same history. It still requires that no answer blames the clocks, and that the watermark catches up. It also requires that a window which reaches back before the stop is never marked, and that no mark is left once the senders have caught up.

## The second reader's verdict

**The change stands, and the test was tightened.** The old test and U900's cannot both pass, and a mark is the safe answer of the two.
But the old one did demand a promise: a complete answer within 10 s while each partition has a majority. [The guarantees](../../docs/guarantees.md#2-an-answer-is-in-order-and-whole-or-marked) now name the exception.
The new test asked only about a window of 22 minutes, which at first reaches two minutes too far. It now asks, at each step, about one that begins just before the watermark of the stop. A window that begins between those two is marked as well.
