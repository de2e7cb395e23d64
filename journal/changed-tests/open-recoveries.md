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

Second reader: not yet.
