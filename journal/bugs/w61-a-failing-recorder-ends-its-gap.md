# W61: a recording rule that failed ended its gap, and its readers paged for the series that had been left out

Area: Rules and the pager

## How it showed

In a test for [W22's fix](w22-a-total-with-left-out-series-misses-a-breach.md), and also without that fix. New series of `each` were left out, and then its rule failed for 100 s on a bad join. `count(each) < count(load)` fired. With room it did not.

## The cause

A rule that fails writes nothing, so nothing is left out, and its gap ended. But its readers go on by its last points for five minutes, and those were short.

## The fix

From cluster version 7 a gap says up to which window its rule has failed since, for as long as a query can still see the points of the last short window. Every reader takes that for the gap's end, in any group and through any number of recorders.
The gap's own last window stays as it was. So it still says that only series were left out, and an alert that judges each stored series apart goes on. Nor are the failed windows counted when a reader asks which series are whole.

An earlier fix needs no format, and is all there is until the upgrade is finalized. It keeps a later alerting rule of the same group suspended in the same way.

## The tests

All are in `internal/ruler`. `TestARecorderThatFailsAfterSeriesWereLeftOutMakesNoAlertMissThem` is the first case. `TestNoReaderGoesByTheShortLastPointsOfAFailingRecorder` has a reader in another group, before its recorder, behind a second recorder, and with an offset. Each pages without the new field.
`TestAFailingRecorderHoldsNoAlertOfAStoredSeriesAndNoneOnceItsPointsAreGone` and `TestARecorderThatFailsAfterItsGapHasEndedSuspendsNoAlert` are the other side. None runs real processes.

## What it cost

A gap's field `failed`. A total or a join that reads the rule is suspended for up to five minutes more, in which it has no new values. A breach whose `for` ends in that time can lose its page, which is a case of [W22](w22-a-total-with-left-out-series-misses-a-breach.md).

## What failed first

The failing rule prolonged its own gap, which reached the readers in every group. A second reader found that this lost a page which had come before. Host x was stored and breached for 100 s, and `each > 5` with a `for` of 70 s never fired.
A prolonged gap looked like that of a rule which was set aside, so it suspended even the alerts that need only stored series. Its windows also have no points, so an alert with a long range would later find no series whole.
That was taken out. `TestARecorderThatFailsAfterSeriesWereLeftOutCostsAStoredSeriesNoPage` fails with it.

## How it was attacked

A second reader played ten alerts beside the failing recorder: with room, without room, and without room or this fix. The fix took away the false pages of a count, an `unless` and an `absent`, and added none.
It cost one true page, that of `max(each) > 5` with a `for` of 70 s. We keep it, since a false page is worse. `TestABreachOfATotalPagesThoughItsRecorderFailsAfterSeriesWereLeftOut` shows that cost, and is marked as expected to fail.

That was the fix for one group. Another reader saw the tests fail without the new field. While the recorder failed, they edited its group, took the rule out and put it back, restarted nodes, changed the leader, and held the tenant and the reader's group. None of that paged.
To move the rule did, which is [W81](w81-a-failing-recorder-moves.md).
