# The tests that changed with the lane

[The lane](../the-lane.md) replaced a convoy's coroutines with steps, and [resting connections](../resting-connections.md) stay parked on a calm node. No test was changed because it had failed by chance.

| Test | Before | Now |
|---|---|---|
| Those of `internal/convoy` | A task was a function that waits | It is a series of steps. The order of turns, the delay behind a blocked task and the end of a wait are asserted as exactly as before. No coroutine is left that could outlive its pool |
| `TestNoWakeUpIsLostWheneverItComes` | Each round waited | Most rounds pause, and few wait. No time may pass, so a nap cannot hide a lost wake-up |
| `TestOnlyTheSmallWritesOfACrowdedNodeAreSwept` | A node that calms down unparks its connections | It need not. The next write must still be served in a goroutine |
| `TestACrowdedNodeSweepsWritesOverTLSAndStillChecksEachToken` | A thousand requests are swept | A thousand take the lane, and those are swept too |
| The intake's tests, in their crowded variant | Each request waits in a task | It pauses once, and then waits |

## The second reader's verdict

**The changes stand, and two tests were added.** The last three rows demand no less of what is still promised.

The test of wake-ups finds a lost one only if two threads happen to race. We broke `convoy` in four ways, and ran its tests ten times for each on two busy cores. We did not do the same to the old tests.

| The fault that was put in | Runs that failed | With the new tests |
|---|---|---|
| `Wait` ignores a wake-up that came during its step | 0 | 10 |
| A pause ignores one | 1 | 10 |
| A task pauses after its trip's nap is over, so that nothing ends the pause | 0 | 10 |
| `StepAside` starts no driver for the others | 10 | Not run again |

The new ones are `TestAWakeUpDuringAStepEndsItsWaitOrPauseAtOnce` and `TestATaskThatPausesAfterTheNapOfItsTripGoesOn`. Neither depends on a race.
