# K29: after a step of all clocks, a query that named no time missed the newest points

Area: Clocks

## How it showed

The clocks of all nodes and senders were stepped forwards by a minute, as after a suspension. A point was acknowledged. For the next 30 s, a query without `time` lacked it at every node, and was called complete.

## The cause

An intake takes points by the stepped clock at once, but the node's time follows only after the step's trial. Such a query goes by the node's time, and [K24](k24-query-by-a-time-in-doubt.md) did not count a trial as a doubt.

## The fix

An intake notes the newest timestamp that it has taken by a step which it does not believe yet. A node whose wall clock is over 5 s ahead of its time asks the intakes before such a query. It marks the answer if one has such a point, has already believed the step, or does not answer. It stops asking at the first whose wall clock is not ahead, so a single wrong clock marks nothing.

To answer by the wall clock instead would miss the points of every sender that has not made the step.

## The tests

`TestAfterAStepOfAllClocksNoAnswerIsShortAndARestartedNodeBecomesReady`, on real processes, is the first case. It fails without the fix. `TestThePresentIsInDoubtWhileThereArePointsOfAStepThatIsOnTrial`, `TestAStepOfOneClockLeavesThePresentInNoDoubt` and `TestANodeWithOnlyTheQueryRoleDoubtsThePresentUntilItHasFollowedAStep` were written with it.

## What it cost

Those answers are marked until the step is believed, which is for as long as a third of the requests keep the old time. Meanwhile each such query asks up to every intake in turn, and waits half a second for each that is silent. A node with right clocks asks nobody. An intake of an older release tells of no such points.

## What failed first

A node with only the query role believes the step a moment after the intakes, and gave short answers in that moment. The last test shows it.

## How it was attacked

A second reader restarted the intake that had taken the points, and the doubt was gone. That is [K33](k33-a-restart-forgets-points-of-a-step.md).
