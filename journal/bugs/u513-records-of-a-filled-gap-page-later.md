# U513: what a rule recorded during a gap paged long after the gap was filled

Area: Rules and the pager

## How it showed

What a rule records while a sender fails unseen stays short. An alert that read it later paged falsely, as `total > 2 * (total offset 5m)` did.

## The cause

A rule learnt that records were short only if one of its own alerts would change while the gap was young. A selector with an offset was never replaced by its recorder's expression.

## What fixed it

[Every change of an alert on records is checked](../short-records.md), whatever its offset. The test is `TestRecordsOfAFilledGapStartNoAlertLater`.
Short records can still keep an alert firing for as long as its range covers them, since nothing changes then.
