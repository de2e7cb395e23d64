# W61: a recording rule that failed ended its gap, and its readers paged for the series that had been left out

**Part of this bug is open.**

## How it showed

In a test for [W22's fix](bug-w22-a-total-with-left-out-series-misses-a-breach.md), and also without that fix. New series of `each` were left out, and then its rule failed for 100 s on a bad join. `count(each) < count(load)` fired. With room it did not.

## The cause

A rule that fails writes nothing, so nothing is left out, and its gap ended. But its readers go on by its last points for five minutes, and those were short.

## The fix

A later alerting rule of the same group stays suspended while the recorder goes on failing, for as long as a query can still see the points of the last short window. One that judges each stored series apart goes on, as it does in the gap.

## What is left

An alert can still page so if it is in another group, comes before the recorder, or reads it through a second one. A gap would have to say that its rule has failed since, which is a new field. That has not been built.
`TestARecorderThatFailsAfterSeriesWereLeftOutMakesNoAlertInAnotherGroupMissThem` is marked as expected to fail.

## The tests

`TestARecorderThatFailsAfterSeriesWereLeftOutMakesNoAlertMissThem`, in `internal/ruler`, fails without the fix. `TestARecorderThatFailsAfterItsGapHasEndedSuspendsNoAlert` shows that one whole window ends the suspension.

## What it cost

A total or a join that reads the rule is suspended for up to five minutes more, in which it has no new values. A breach whose `for` ends in that time can lose its page, which is a case of [W22](bug-w22-a-total-with-left-out-series-misses-a-breach.md).

## What failed first

The failing rule prolonged its own gap, which reached the readers in every group. A second reader found that this lost a page which had come before. Host x was stored and breached for 100 s, and `each > 5` with a `for` of 70 s never fired.
A prolonged gap looked like that of a rule which was set aside, so it suspended even the alerts that need only stored series. Its windows also have no points, so an alert with a long range would later find no series whole.
That was taken out. `TestARecorderThatFailsAfterSeriesWereLeftOutCostsAStoredSeriesNoPage` fails with it.

## How it was attacked

A second reader played ten alerts beside the failing recorder: with room, without room, and without room or this fix. The fix took away the false pages of a count, an `unless` and an `absent`, and added none.
It cost one true page, that of `max(each) > 5` with a `for` of 70 s. We keep it, since a false page is worse. `TestABreachOfATotalPagesThoughItsRecorderFailsAfterSeriesWereLeftOut` shows that cost, and is marked as expected to fail.
