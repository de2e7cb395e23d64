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

Second reader: not yet.
