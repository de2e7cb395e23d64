# The tests that went with six undone fixes

A second reader looked through the changes to tests since 2cd29d4a for those that have no page. No assertion of that commit's tests or scenario files was removed or loosened without one. These came with later fixes, and went when those were undone.

| Test | Change | Bug |
|---|---|---|
| `TestEmptyBucketsMakeNoHistogramsUnequal` | Marked again, with 2 of its 11 expressions | T924 |
| `TestAnEqualityChangesNoHistogram` | Lost the quantile of `z == z offset 1s` | T924 |
| `TestAHostsTagMergesNoneOfItsSeries` | Marked, and no longer checks the sum | T1323 |
| `TestHostTagsNeitherMergeNorInvalidateAnySeries`, `TestTwoProgramsStayApartWhileTheirHostGainsChangesAndLosesATag` | Removed in a7b565ec | T1323 |
| `TestARuleThatSeveralServersRanDoublesNoSum`, and three more tests of moved rules | Removed in 8437e09d | T144 |
| `TestTheSeriesOfADeletedRecorderEndsBesideANewSlowOne` | Marked again. Where the slow recorder came first, the series must now end at about 160 s, not 35 s | T1021 |
| `TestOnlyTheWritesOfATokenThatHasLatelyExpiredAreToldToTryAgain` | Removed in 70534a35 | An expired token gets 401 |
| `TestWhichNamesAreAStrangers` | Removed in 38e9d411 | An insecure node answers to any name |

## The second reader's verdict

These tests were not wrong, and what is left is less strict, though no less than at 2cd29d4a. T1323's marked test asks only for a 202, so a fix that dropped one program's points would pass it. The sum should return.

`TestEachDeltaIsRecordedOnceWhileTwoGroupsHaveItsRule` has lost its mark and now waits for both groups before it compares. Its data and tolerance are the same, so it is as strict about what is finally recorded.
