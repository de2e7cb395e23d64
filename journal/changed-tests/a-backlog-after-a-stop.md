# A backlog after a true stop may mark short windows

`TestABacklogAfterATrueStopPutsTheDateInNoDoubt` stopped a cluster for 20 minutes, sent a backlog from its oldest point on, and required that no query at the present is marked meanwhile.
[U900](../bugs/u900-the-first-answers-after-a-leap-are-empty.md) requires the opposite of a cluster whose clocks have leapt 20 minutes ahead. Until the senders have been back for a while, both leave the same evidence, and in both an instant selector finds nothing.
The promise is that no answer is short without saying so, so the old test demanded what was never promised.

`TestABacklogAfterATrueStopMarksOnlyWindowsWithinTheStop` has the same history. It still requires that no answer blames the clocks, and that the watermark catches up. It also requires that a window which reaches back before the stop is never marked, and that no mark is left once the senders have caught up.

## The second reader's verdict

Open.
