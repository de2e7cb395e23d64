# U514: confirmation missed the gap of an irregular or slow series

Area: Rules and the pager

## How it showed

A sender that failed unseen paged without [confirmation](../confirmation.md#an-outside-test) if its series had uneven steps and had lately paused for longer than the alert's range, or had over two minutes between points.

## The cause

An irregular series' next point was due only after its longest recent step, however short the rule's range. And a rule did not ask for gaps if a step of two minutes would be confirmed before its range was empty. Both guessed at a rhythm.

## What fixed it

Where a selector has lost sight of a series, the rule now always asks, and the nodes read timestamps from five minutes before its range. If those show no rhythm by which a point was due sooner, the gap counts from when the range became empty.
So such a series pages 90 s after that, and a regular one as before. The price is one more query when an alert on a plain selector ends.

The test is `TestAnIrregularOrSlowSeriesThatIsCutOffStartsNoAlert`, which also requires the page once the series has died.
