# The count of queries for an alert that no late point can undo

`TestTheCompleteSeriesAreQueriedOnlyForAnUndecidedBreach` used to demand that the second query stops once the alert has paged. That saving was the cause of [T802](../bugs/t802-a-certain-alert-waits-after-its-silence.md): nothing knew whether the alert had outlasted its silence.

The test still counts each pass's queries exactly. It now expects two in the passes after the page, where it expected one.

## The second reader's verdict

Someone who did not write the change has read it. The old count asserted the cause of T802, and the new one is as exact.
