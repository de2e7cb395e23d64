# Tests that took a step which an open recovery refuses

[A recovery is now a state with an end](../open-recoveries.md), and [rules owe the lost time](../rules-owe-the-lost-time.md). These tests demanded the behaviour that those replace. No limit, seed or workload has changed.

| Tests | Before | Now |
|---|---|---|
| `TestALostClusterIsRestoredFromItsBucket`, `TestTheDataOfEachReleaseIsStillRead`, `TestARestoreGivesWhatTheSourceAnswered`, `TestOneLostBlockDoesNotStopARestoreOfTheOthers`, two more in `restore_slow_test.go`, and the promise check's restore | A restored bucket gave complete answers, which was U101 | They accept the loss, and then demand the same points |
| `TestAnOnlyReplicaSealsAndIsBackedUpAroundADamagedPage`, `TestARestoreBringsBackDeletedThingsUnlessItFillsInALostBlock`, `TestARestoreOverALostBlockNamesItAndLoadsTheRest`, and two in `lost_block_slow_test.go` | Answers were complete once a block was given up, which was U103 | The same. The first also demands the mark, and none for another tenant |
| `TestARecoveryKeepsThePointsOfABlockThatIsDamagedInTheBucket`, `TestRecoverLetsTheOperatorTellItsDeletionsFromThoseOfACopyAtTheSameAddresses` | They accepted a loss with points set aside | They discard those, so no restore can supply what they count |
| `TestARecoveryFromOneSideOfAForkKeepsThatSidesUnsealedPoints` | The same | It counts the same points in the marked answer, before the restore |
| `TestANodeThatHasMovedSealsIntoTheBucketAndCostsItsOriginalNoPoint`, `TestRecoverRepeatsNoDeletionOfACopyOfTheCluster`, and the story `shared-bucket` | A copy deleted | They demand 409. The second then removes the marker and deletes as before. Promise D12 now says that a copy takes no point out of the heads, where it said that it replaces none |
| `TestACopyWithAShorterRetentionExpiresNothingInTheOriginalsBucket` | The original's answer was complete | It accepts the loss that the copy's catalog suggests, and demands the same points |
| `TestARestoreFromTheBucketBringsNoDeletedPointOfABlockThatWasSetAside` | It deleted before the restore | It demands 409 there, deletes after the acceptance, and restores twice more |
| `TestAResetBringsBackNoDeletedRecords`, `TestADeletionThatFailsInAnOutageMakesNoGroupSkipIt` | They waited for the rules, and then accepted the loss | The other way round |
| The marked tests of T1303 and A53 | A moved node had to write no head, and to delete unasked | `TestANodeAtANewPlaceTakesNoDeletionUntilTheMarkerIsRemoved` |
| The marked test of A11 | A forgotten rejection had to be warned of without a bucket, where nothing can know of it | It demands the recovery's mark. A second test demands the warning as before, with a bucket |
| The tests of the restore's mending: all of `restore_proof_slow_test.go` and `replay/proof_test.go`, those in `restore_records_slow_test.go`, `TestARestoreFromTheBucketThatIsKilledAfterItsOwnDeletionIsRunAgain` and `TestRulesAreNotTrustedWithABackupFromBeforeDeletionsWereCounted` | They checked what a restore deleted, and what it named | A restore deletes nothing. Four tests in `restore_records_slow_test.go` compare the same six metrics with their expressions, after an edit, an edit in the lost time, a deletion and a reset |
| `TestTheHeadKeepsEverySealedPointThroughAnyHistory` | | It shares its code with the new oracle. It no longer looks for the blocks of a list without tenants, and it reads the bucket after every conditional write |

## The second reader's verdict

| Tests | Verdict |
|---|---|
| Those that now accept the loss first | Agreed. The old ones demanded a complete answer where points may be missing. The counts are the same |
| Those that discard, and the one that counts in a marked answer | Agreed. No restore can help them pass |
| Those in which a copy deleted | Agreed. The refusal is checked, and then what the original keeps. The story `shared-bucket` no longer looks at the heads, and restores nothing from them, so only the 409 and the head's oracle guard D12's second half |
| `TestACopyWithAShorterRetentionExpiresNothingInTheOriginalsBucket` | Agreed. An acceptance brings no point back |
| `TestARestoreFromTheBucketBringsNoDeletedPointOfABlockThatWasSetAside` | Agreed. The deleted points must still be gone after each later restore |
| The two that accept before they wait | Agreed. The rules now wait for the acceptance |
| The marked tests of T1303, A53 and A11 | Agreed. Each demanded one side of two histories with the same evidence |
| `TestTheHeadKeepsEverySealedPointThroughAnyHistory` | Agreed. It makes the same draws. Its one new exception, `undeleted`, stays empty in this test. A list now counts only for the tenants that it names, as in a restore |
| The tests of the restore's mending | **Agreed but for one.** Most checked that the mending destroyed nothing, and nothing deletes now. Of the four new tests, two compare all six metrics, and two look at one |

The one is `TestARestoreRecordsNothingFromPointsThatWereDeletedAfterTheBackup`. That no record counts a deleted point is still wanted, and no new test had its history. It is back as `TestNothingIsRecordedFromPointsThatWereDeletedAfterTheBackup`, and failed. That was [U1500](../bugs/u1500-rules-record-points-that-a-restore-brought-back.md), which is fixed.
