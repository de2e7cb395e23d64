# T903: a series that ends as its recorder's group is renamed is never marked stale, and pages

Area: Rules and the pager

Harm: False pages

**This bug is open** in part.

## Known issue

If a recording rule that reads another rule moves to another group, a series of it that ends just then stays for five minutes, and can page.

## How it showed

An outside test of the core found it, in 2 of 2 runs, and also in 1a1dfa2e. A rule records `load > 5`, and no host is busy for over 3 s. Its group is renamed. The host that was busy in the old group's last window stays in the recorded series, and an alert with `for: 45s` pages.

## The cause

The old group left a series unmarked if its heir gave it. But it tried the heir in its own last window, where the same expression always does. And the heir marks only what it has recorded itself.

## The fix

A new heir is also tried in its own first window, for which the old group waits anyway. A series that it lacks there ends a millisecond before. That costs one more query for each moved rule.

## What is left

An heir that reads another rule is not tried, since that may not have written this window yet. Nor is one whose window lies beyond the watermark. At first it was, and `TestAReaderWithAnOffsetSeesNoAbsenceAfterASlowRecorderHasLeft` found a marker that came only after a fault. Marking every series would mend that, but a reader whose window is that very millisecond would find them all absent. Handing the series to the heir's state would be exact, and needs a new entry in another partition's log.

## The tests

`TestASeriesThatEndsAsItsGroupIsRenamedIsMarkedStale` in `internal/ruler`. `TestASeriesThatEndsAsItsChainOfRecordersIsRenamedIsMarkedStale` shows what is left.
