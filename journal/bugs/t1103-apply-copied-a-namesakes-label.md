# T1103: `rules apply` copied a hand-written label to another rule of the metric

Area: Rules and the pager

An outside test of the fixes to the rules found it, on real processes. The fix of [T144](t144-recorded-series-doubled-by-the-move.md) caused it, and no release had it.

## How it showed

A tenant had `external_labels={"region": "eu"}`, and a rule that recorded `total` with that label. It added a second rule for `total` without labels. `apply` gave that the label too, so the two collided: one alert fired falsely, and another did not fire. A label that was taken out of the file was put back.

## The cause

`apply` could not tell a label that it had added from one that the user had written.

The rule that was broken: the rules that run are those of the file.

## The fix

`apply` loads a file as it is. That reopens T144 in part.

## The test

`TestAMendedRuleGoesOnWithItsSeriesAndNoOtherGetsItsLabel` in `test/cluster`.
