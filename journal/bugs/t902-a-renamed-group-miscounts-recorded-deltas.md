# T902: renaming a group, or changing its interval, loses or doubles recorded deltas

Area: Rules and the pager

Harm: Wrong answers

**This bug is open** in part.

## Known issue

While a recording rule of deltas is in two groups, as in a move in two steps, it counts them twice. By reading, a move or a new interval in a hold can still miscount one interval, and so can a move to a group that is some seconds behind.

## How it showed

An outside test of the core found it, in 2 of 2 runs. 90 deltas of 1 are sent, and `sum without (instance) (orders)` is recorded every 10 s. After a renaming of the group, the recorded series added up to between 84 and 96. With a new interval of 30 s it gave 100, and with 3 s it gave 87.

## The cause

Each window added up one interval, and the first new window does not lie one interval after the last old one.

The rule that was broken: each delta is in exactly one window.

## The fix

The window after such a *seam* adds up the deltas since the one before it. After an edit, the rule state has that window. After a move, it follows from the old group's phase and the time at which it lost the rule. Asking for the last stored point would be wrong in a hold, when the old group may be behind.

That costs one more query in such a window, for a rule whose result has deltas.

## What is left

Two groups that both have the rule each count every delta. Neither can know that the other is about to lose it. By reading, a seam is also missed if its window is recorded ahead in a hold, or if the new group is so far behind that the catalog has forgotten the old.

## The tests

`TestEachDeltaIsRecordedOnceAcrossARenamingOrANewInterval` in `test/cluster`. `TestEachDeltaIsRecordedOnceWhileTwoGroupsHaveItsRule` shows what is left.
