# T902: renaming a group, or changing its interval, loses or doubles recorded deltas

Area: Rules and the pager

Harm: Wrong answers

**This bug is open** in part.

## Known issue

Renaming or moving a group that records deltas usually miscounts up to one interval of them, if one of its own rules reads the result. While the rule is in two groups, as in a move in two steps, it counts them twice. By reading, a move or a new interval in a hold can still miscount one interval, and so can a move to a group that is some seconds behind.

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

An outside test of this fix found that the usual case is left too (T1105). It renamed groups on one healthy node, and 50 deltas were recorded as between 43 and 59:

| The group has | Wrong |
|---|---|
| Only the recorder | 0 of 12 |
| Also a recorder that reads it | 8 of 12 |
| Also an alert on it | 34 of 48 |

By reading, the new group then depends on the old, and waits until that has handed over. By its first window the catalog has often forgotten the old group, which `previousWindow` needs. `passedByReaders` could keep it until then. That was not tried.

The same test found that `rules replay` exited with 3 over a seam that was right. It now leaves out of its comparison a window of deltas that does not come an interval after the one before it.

## The tests

`TestEachDeltaIsRecordedOnceAcrossARenamingOrANewInterval` in `test/cluster`. `TestEachDeltaIsRecordedOnceWhileTwoGroupsHaveItsRule` and `TestEachDeltaIsRecordedOnceAcrossTheRenamingOfAGroupThatReadsIt` show what is left. `TestAReplayTakesRecordedDeltasAcrossASeamForItsOwn` has the replay.
