# V1002: a new side lane took its work from whichever step ended first

Area: Rules and the pager

## How it showed

`TestASenderThatFailsUnseenPagesNobodyWithinItsConfirmation` plays its seed twice under the race detector, and the two traces differed. Six plays of that seed gave two traces.

## The cause, and the fix

The lanes of one group can share a log entry, so their steps end in any order. The first to end made the job of a new side lane, and gave it its own wait and its own queries that were set aside.
Now only the step that left the rules behind does that (cbcea542). Then 24 plays gave one trace. `TestANewLaneTakesOverFromTheStepThatLeftItBehindWhicheverEndsFirst` fails without the fix.

## A second fault from the same run

Seed 171 of `TestSimulation` had a page about 5 s over its limit. If a lane's recorders were one window behind during a hold, the hold's length was added to its pause, and it slept past the hold's end. The pause now counts from the watermark (ab0b15be). Only that seed tests it.
