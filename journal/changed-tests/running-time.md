# The tests of the probation, and of the senders' votes

[Both are gone](../running-time.md), and promises S1 and D8 have changed with them.

| Test | Change | Why |
|---|---|---|
| `TestALeapIsProvenOnlyByHoursOfRunning`, `TestALeapThatSendersDoNotShareIsNeverProven` and K19's | Became `TestALeapHidesAndRefusesNoPointWhoeverSharesIt` | The first demanded K19 itself. The cutoff is now checked every ten minutes, and must be 15 minutes early, the grace, where it had to be exact. |
| `TestANodeThatWasDownForLongTakesTheWordOfThoseThatRan` | Became `TestTheTimeThatOneNodeWasDownCountsIfTheOthersRan` | It has the same steps and bound. |
| `TestALeapDropsNoPointBeforeItsRetentionHasBeenRunThrough` | Also demands that none is hidden, and ticks each minute | A tick of ten minutes is now a leap. |
| `TestATimelineCountsOnlyTheTimeThatItRanThrough` | Replaced by the tests of `clock/timeline` | They compare with the true time. |
| Four in `heartbeat/nodetime_test.go` that called `CheckRejection(true)` for K10 and K22 | Replaced by `TestNoWrongClockOfTheNodeCostsASenderAPoint` | Three demanded a 400 before the votes were in. The new one has restarts, clocks that stand still and an agent on the node's machine, and allows no 400. |
| `TestAPointFromTheFutureIsStillRejected` and `TestARestartedClusterStillRejectsAPointFromTheFuture` | Renamed. A lone point must get 503 | That is the new S1. Beside a current point it must still get 400. |
| `TestARestartedNodeRejectsNoPointOfABacklogThatOutrunsItsClock` | Expects the new message | The status is the same. |
| `TestAWrongDateExpiresNothingInAFolderWithoutARecordOfTheTime` | Removes no file | There is none. |
| G16 in `test/promises/judge.py` | Allows `clock_ahead` for a write that has no good point | The new story `fast-sender` broke G16 by the very 503 that S1 now demands. |

Second reading: agreed, except for the first row. `TestALeapThatSendersDoNotShareIsNeverProven` was not wrong. Its successor ends long before a retention has passed, and so missed that K13 was back. `TestADateThatStaysAheadExpiresPointsOnlyIfSendersShareIt` demands it again.
The exception to G16 is as narrow as S1 needs: one good point in a write, or any other reason, and the 503 still counts. The story demands the 503 and then the 400. It has no queue, so it cannot see good points that wait behind such a write, which is [K371](../bugs/k371-a-fast-agent-heads-a-relays-queue.md).
`TestNoWrongClockOfTheNodeCostsASenderAPoint` has one node, which it restarts within each hour. Many nodes are [K372](../bugs/k372-a-backlog-over-many-slow-nodes.md), and a longer wait has its own test.
