# U513: what a rule recorded during a gap can page long after the gap was filled

Area: Rules and the pager

Harm: False pages

**This bug is open.** The last release has it too. [Confirmation](../confirmation.md#an-outside-test) was meant to cover it.

## Known issue

What a rule records while a sender fails unseen stays short, and an alert that reads it later can page falsely, as `total > 2 * (total offset 5m)` does. One with `min_over_time` of such a series can resolve late. Give these alerts a `for` of two minutes and the recorder's range together, or have them read the raw series.

## The cause

A rule learns that records are short only if one of its own alerts would change while the gap is young. Nothing marks the records themselves, and a selector with an offset is never replaced by its recorder's expression. A fix needs the recorder to ask for gaps in each window, or to be evaluated again for every change of an alert. Neither has been tried.

## The test

`TestRecordsOfAFilledGapStartNoAlertLater` is marked as expected to fail.
