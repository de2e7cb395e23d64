# W54: an alert that overwrites a label resolves late while its range covers a hole

This bug is open.

## How it showed

[W47's page](bug-w47-a-hole-is-taken-for-harmless.md) suspected it from the code, and a test showed it. A rule on `max_over_time(holed[2h]) < 5` set the label `team`, which its series had too.
Its alert resolved at 8,300 s, once the range had passed the hole. It resolved at 5,060 s without the hole, and so it did if the rule set a new label instead.

## The cause

A series on the other side of a threshold rules out an alert only if no other series could have the same alert. Where the rule overwrites a label, one that differs only in that label could, and it might lie wholly in the hole.

## The fix

None has been built. To drop that caution would risk the false resolution of W47. An alert would have to keep the labels of the series that it came from, which changes the format of the rule state.

## The test

`TestAnAlertThatOverwritesALabelIsResolvedWhileItsRangeCoversAHole` in `ruler` is marked as expected to fail.
