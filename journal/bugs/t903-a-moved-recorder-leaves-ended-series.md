# T903: a series that ends as its recorder's group is renamed is never marked stale, and pages

Area: Rules and the pager

## How it showed

An outside test of the core found it, in 2 of 2 runs, and also in 1a1dfa2e. A rule records `load > 5`, and no host is busy for over 3 s. Its group is renamed. The host that was busy in the old group's last window stays in the recorded series, and an alert with `for: 45s` pages.

## The cause

The old group left a series unmarked if its heir gave it. But it tried the heir in its own last window, where the same expression always does. And the heir marks only what it has recorded itself.

## The fix

A new heir is also tried in its own first window, for which the old group waits anyway. A series that it lacks there ends a millisecond before. That costs one more query for each moved rule.

## The second fix

The old group cannot try an heir that reads another rule, which may not have written that window yet, or one whose window lies beyond the watermark. Nor did it try one that was already running, as in a move in two steps.

Such an heir now marks them itself. In its first window after the old group has lost the rule, it evaluates the rule in that group's last window too, and marks the series that have ended since. The catalog [shows that window](t902-a-renamed-group-miscounts-recorded-deltas.md#the-second-fix), so no entry in another partition's log is needed. It costs one query for each moved rule.

Marking every series would have been simpler, but a reader whose window is that very millisecond would find them all absent.

## The tests

`TestASeriesThatEndsAsItsGroupIsRenamedIsMarkedStale`, `TestASeriesThatEndsAsItsChainOfRecordersIsRenamedIsMarkedStale` and `TestASeriesThatEndsAsItsRuleLeavesTheSecondOfTwoGroupsIsMarkedStale` in `internal/ruler`.
