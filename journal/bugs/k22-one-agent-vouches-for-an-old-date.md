# K22: one agent that shared an old date made the node reject all the others

Area: Clocks

**The proven time is gone.** A node now gives that 503 for an hour after its partitions were set back by over 10 minutes, and the test below asserts that. An agent that shares a slow date of which the logs know nothing is [a limit](../judging-the-date.md#what-cannot-be-told-apart).

## How it showed

On a fake clock, a single node restarted two hours behind, and the first sender to return shared its clock. The node was then sure enough to reject the points of the others as too new.

## The cause

The first sender that agrees ends the doubt about an earlier date, and an agent on the same machine is back first.

## The fix

A node gives 503 in place of "too far in the future" for as long as its proven time is over 15 minutes ahead of its time.

## The tests

`TestANodeThatHasRunWithALaterDateRejectsNoPointAsTooNew` is the case that showed it, and failed without the fix.

## What it cost

For six hours after the correction of a later date that had been proven, a sender whose points really are in the future is told to retry, and holds its tenant.

## What failed first

Nothing.

## How it was attacked

Not beyond the first case.

A second reader ran its test again, which passed, and read the change. No new case was tried.
