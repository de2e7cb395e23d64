# Rules that are now refused, declared or anchored

These tests showed open bugs, or fixed the time of a window that a fix has moved. No limit on a fault changed.

| Test | Change | Why |
|---|---|---|
| `TestARecorderThatCatchesUpSeesWhatItWouldHaveOnTime` | Replaced by `TestARuleMayNotReadAheadIntoItsOwnCircle` | [A13](../bugs/a13-a-recording-rule-that-catches-up-sees.md): its group is refused |
| `TestARecordedFilterOfDeltasCountsEachOnce` | Replaced by `TestTheIncreaseOfRecordedDeltasIsRightOrRefused` | [T731](../bugs/t731-a-recorded-filter-of-deltas-is-miscounted.md): its query is refused |
| `TestMovedRulesGoOnWithTheSeriesOfPrometheus` | First sees the refusal, and then applies with `--external-labels`. It also has the rule of the marked test of T1450, which must now fire | [A moved group says so](../moved-rule-groups.md) |
| `TestAReplayTakesWhatPrometheusRecordedForItsOwn` | Adds `--external-labels none` | The same |
| `TestARuleThatIsReplacedInTwoStepsLeavesNoGap`, `TestASlowHandoverHoldsOnlyTheReadersOfItsMetric` | Run unchanged before an upgrade is finalized. After that, the old series must end at once, still with no page | [T1021](../bugs/t1021-a-new-slow-recorder-holds-a-deleted-ones-readers.md) |
| The scenario `renamed-before-it-began` | The slow group's first window is at 17 s, and not 160 s. The pages are the same | T1021 |

## The second reader's verdict

| Test | Verdict |
|---|---|
| `TestARecorderThatCatchesUpSeesWhatItWouldHaveOnTime`, `TestARecordedFilterOfDeltasCountsEachOnce` | Agreed. Both were marked, and take a step that is now refused. No wrong value can pass the new ones |
| `TestMovedRulesGoOnWithTheSeriesOfPrometheus` | Agreed, and stricter. It keeps the check for a split series, and T1450's rule must fire where it only had to be named |
| `TestAReplayTakesWhatPrometheusRecordedForItsOwn` | Agreed. `none` is what it meant before, and all four results are the same |
| `TestARuleThatIsReplacedInTwoStepsLeavesNoGap`, `TestASlowHandoverHoldsOnlyTheReadersOfItsMetric` | Agreed. After finalizing, the second's demands are in `TestTheSeriesOfADeletedRecorderEndsBesideANewSlowOne`, with earlier times |
| The scenario `renamed-before-it-began` | Agreed. The load is 0 at 17 s, so the new first record is right, and no page has moved |

The table lacks three. `TestAMendedRuleGoesOnWithItsSeriesAndNoOtherGetsItsLabel` and `TestEachRuleWhoseResultTheLabelChangesIsNamed` are gone, and `TestAMoveNamesEachRuleThatWillDiffer` expects fewer warnings. Agreed: they tested advice about an external label, and a group that declares the label no longer differs by it.
