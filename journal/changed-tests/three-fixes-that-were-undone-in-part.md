# The tests of three fixes that were undone in part

Each fix had caused a regression. The assertions for the part that was undone moved into a marked test.

| Test | Change | Why |
|---|---|---|
| `TestAHealthyPairAnswersAsOneHalfWhenItsRhythmChanges` | Its rates, except those after a starting zero, moved to the marked `TestAHealthyPairHasOneHalfsRateWhenItsRhythmChanges` | Skipped scrapes passed for a slow rhythm: [T628](../bugs/t628-a-healthy-pair-counts-twice-near-a-new-interval.md) |
| `TestEmptyBucketsMakeNoHistogramsUnequal` | It is marked as T924, and keeps two comparisons. Its other three expressions are in the unmarked `TestEmptyBucketsAreNoChange` | [T1122](../bugs/t1122-an-equality-changed-other-histograms.md) |
| `TestTheGapOfIdleDeltasIsThePartOfTheirSilenceInTheOutage` | The case with no point before the outage moved to `TestDeltasThatWereLongIdleHaveAGapToo`, which is marked as T625 | [T1123](../bugs/t1123-a-new-series-of-deltas-held-a-page.md) |

## The second reader's verdict

A second reader found that every assertion of the three tests survives with the same data and expected answers, and that each marked part is a known issue. The old tests were not wrong, so these are bugs that are open again, and nothing here shows that they have no fix. The marked test of rates stops at its first failure and accepts an error of any size, so nothing holds the rates of its five histories to the sixth that T628 admits; an unmarked test should. The same commit also took the three rate expressions out of the marked `TestAHealthyPairAnswersAsOneHalfJustAfterItSlowsDown`, so no test has them from 600 to 970 s of that slowdown, and they should be put back.

Both have since been done. The marked `TestAHealthyPairHasOneHalfsRateJustAfterItSlowsDown` has the three rates from 600 s on. The unmarked `TestAHealthyPairsRateStaysNearItsHalvesWhenItsRhythmChanges` checks every step of the five histories: no rate is too high, and in three of them none is below the lower half's by more than a sixth of the true rate. It showed that the sixth was never true of the changes between 15 s and a minute, which reach 0.23 and 0.28. It holds those to 0.25 and 0.3, and the known issue now says so.

Another reader found the three rates back from 600 s, with the same data and tolerance. The bounds of 0.25 and 0.3 are fitted to what was measured, so they guard against a worse error and do not make the rates right. The comparison visits only the steps that the pair's answer has, as it did before, so a rate that is missing altogether passes; it should also require each step that both halves have.
