# T902: renaming a group, or changing its interval, loses or doubles recorded deltas

Area: Rules and the pager

## How it showed

An outside test of the core found it, in 2 of 2 runs. 90 deltas of 1 are sent, and `sum without (instance) (orders)` is recorded every 10 s. After a renaming of the group, the recorded series added up to between 84 and 96. With a new interval of 30 s it gave 100, and with 3 s it gave 87.

## The cause

Each window added up one interval, and the first new window does not lie one interval after the last old one.

The rule that was broken: each delta is in exactly one window.

## The fix

The window after such a *seam* adds up the deltas since the one before it. After an edit, the rule state has that window. After a move, it follows from the old group's phase and the time at which it lost the rule. Asking for the last stored point would be wrong in a hold, when the old group may be behind.

That costs one more query in such a window, for a rule whose result has deltas.

## The second fix

The first fix left three cases. Two groups that both had the rule each counted every delta. A window that was recorded ahead in a hold knew of no seam. And an outside test of that fix (T1105) renamed groups on one healthy node, and 50 deltas were recorded as between 43 and 59:

| The group has | Wrong |
|---|---|
| Only the recorder | 0 of 12 |
| Also a recorder that reads it | 8 of 12 |
| Also an alert on it | 34 of 48 |

The new group then waits for the old, and by its first window the catalog had often forgotten that.

Now a rule has one sequence of windows, whichever groups evaluate them. Each window, early or not, adds up the deltas since the last of any group that has the same name, labels and expression. `passedByHeirs` keeps a revision in the catalog until those groups have had a window after it.

It costs this: while two groups have a rule, each point has only a part of an interval's deltas, and each window takes a second query. Rules with different expressions are different rules, so two that write one series at the same time still each count their own.

The same outside test found that `rules replay` exited with 3 over a seam that was right. It now leaves out of its comparison a window of deltas that does not come an interval after the one before it.

## The tests

`TestEachDeltaIsRecordedOnceWhereverItsRuleGoes` in `internal/ruler` edits, moves and doubles a rule at random, amid holds. `test/cluster/delta_seams_test.go` has each case on a real node. `TestAReplayTakesRecordedDeltasAcrossASeamForItsOwn` has the replay.
