# U514: confirmation misses the gap of an irregular or slow series

Area: Rules and the pager

Harm: False pages

**This bug is open.** The last release has it too. [Confirmation](../confirmation.md#an-outside-test) was meant to cover it.

## Known issue

A sender that fails unseen can page without confirmation if its series is irregular or slow. That holds for a series with uneven steps that has lately paused for longer than the alert's range. It also holds for one with over two minutes between points, if the range, or the five minutes of `absent`, ends within 90 s of when the next point is due.

## The cause

An irregular series' next point is due only after its longest recent step, however short the rule's range is. And a rule does not ask for gaps if a step of two minutes would be confirmed before its range is empty. Five minutes of timestamps would not show a slower step anyway.

## The test

`TestAnIrregularOrSlowSeriesThatIsCutOffStartsNoAlert` is marked as expected to fail.
