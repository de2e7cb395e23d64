# The tests of an SDK's gap

An alert that reads a hole now [fires with its page held](../pages-that-read-a-hole.md), where it was taken out of the result. The tests are in `internal/ruler`.

| Test | Change | Why |
|---|---|---|
| `TestOnlyAnAlertThatFiresForLackOfPointsIsListedInsteadOfPaged` | Ends in `IsHeld`, and looks at the transition's hole. It has the same 13 expressions and verdicts, and five more | The list that it read is gone. |
| `TestWhateverTheStoredValuesProvePagesDespiteAGap` | A held spell must be in breach with other values too, as before, or else filling the gap must be able to undo it. A spell may already be firing at its start | It demanded the page of a rate or a sum that is low only for the gap, which is the false page that was to be mended. A gap no longer ends an alert. |
| `TestOnlyAnSDKsGapWithinAnOutageIsListedInsteadOfPaged` | Expects one report from each of its two partitions, where it had one notice for both | A report is now a page in its partition's log. Which alerts page is unchanged. |
| `TestALongRangeOverLostPointsDoesNotPage` | Lost its mark | It passes. |

Second reading: agreed. The first keeps its verdicts, and the labels that it no longer checks are checked by `TestAHoleAddsNoPageAndLosesNone`. The third pages the same alerts, and a route folds its two reports.
The second is looser in one way: it draws other values too, so it accepts the hold of any expression that a gap could start, even if the stored values are far beyond the threshold. That is what is now promised, and it still demands that every spell fires.
Nothing asserted that such a hold ends soon, and it did not ([W550](../bugs/w550-a-hole-holds-a-page-without-bound.md)). Two tests now do.
