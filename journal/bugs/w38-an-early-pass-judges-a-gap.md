# W38: an early pass judged the windows of a gap, and paged falsely

Area: Rules and the pager

## How it showed

A second reader of [W31](w31-an-old-threshold-judges-a-new-expression.md) let the reader's group wait for a block too, so that it was evaluated early. The old threshold of 0.9 then judged the new value of 50, and paged.
In the same way `busy > 5` with `for: 1m` paged for a breach of 40 s, by going on with the last point of a recorder that had [crashed](x24-crashed-recording-rule-pages.md).

## The cause

Only a group's own windows looked at the gaps of what they read. An early pass took a recorded series to be complete and right up to its newest point.

## The fix

Before an early pass commits a transition, or records a point, for a rule that reads recorded series, it asks the replicas of the groups that record them for their gaps. If the rule can see one, it is left to its group's own windows.
W31's points are written before their gap is in the log, and their window may wait in between. So the remaining windows of a recording rule whose expression has been changed count as a gap here too.

## The tests

`TestAnEarlyPassDoesNotJudgeAHole` and `TestAnEarlyPassDoesNotJudgeWhatANewExpressionRecordsByAnOldThreshold` in `ruler` are the two cases, and both failed before the fix. The second also has two layouts in which the recorder's window waits after it has written, and fails without the rule about changed expressions.

## What it cost

Such a reader pages only when its group gets that far: after a gap, after a change of its recorder's expression in a hold, and while most replicas of the recorder's group are silent. An early transition or point that depends on another group takes one more round of calls, which was not timed.

## What failed first

On paper, asking for the gaps alone. That misses the window which has written and not yet committed.

## How it was attacked

A second reader played the hole in seven more layouts, with the wait beginning before it and after it: a reader in the recorder's group, one that comes first, offsets, and chains of two recorders. One of the fourteen paged falsely, which is [W42](w42-an-offset-reaches-its-own-groups-gap.md).
