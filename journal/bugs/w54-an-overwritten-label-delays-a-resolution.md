# W54: an alert that overwrites a label resolves late while its range covers a hole

Area: Rules and the pager

This bug is open.

## How it was closed

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. `TestALongRangeOverTheTimeOfAFaultFiresAndResolvesOnTime` asserts the resolution.
The sections below are from before that.

## How it showed

[W47's page](w47-a-hole-is-taken-for-harmless.md) suspected it from the code, and a test showed it. A rule on `max_over_time(holed[2h]) < 5` set the label `team`, which its series had too.
Its alert resolved at 8,300 s, once the range had passed the hole. It resolved at 5,060 s without the hole, and so it did if the rule set a new label instead.

## The cause

A series on the other side of a threshold rules out an alert only if no other series could have the same alert. Where the rule overwrites a label, one that differs only in that label could, and it might lie wholly in the hole.

## What was tried

We dropped that caution. The marked test then passed, but the same alert was resolved falsely once a second series, with another `team` and low values, lay wholly in the hole. Without the hole that series keeps the alert firing. We undid the change.

## Why it is open

No fix is possible from the recorded series. The two cases store the very same points, and the alert must resolve in one and go on in the other.
So it would not help if an alert kept the labels of its series, as this page once proposed: that series is on the other side of the threshold in both. Only the recorder's input tells them apart, and readers do not evaluate that.
We keep the late resolution, since the other choice ends a page that is true.

## The tests

`TestAnAlertThatOverwritesALabelIsResolvedWhileItsRangeCoversAHole` in `ruler` is marked as expected to fail. `TestASeriesThatLiesWhollyInAHoleKeepsAnAlertThatOverwritesItsLabel` is the other case, with the hole and without it.
