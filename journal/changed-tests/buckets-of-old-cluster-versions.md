# Buckets of old cluster versions

No node writes a cluster version below 8 any more, so the tests of `shard`, `backup` and `test/cluster` cannot ask for one.

**Kept, with the same assertions.** An old bucket still has lists without milestones, and blocks without periods. The tests that ran at an old version to get those
now get them from `milestoneFilter` and `forgetPeriods`. The case "and an upgrade" of `TestAPutFromBeforeARecoverySetsNothingBack` became
`TestASaveRanksAboveOneOfAnEarlierReleaseThatHasNoEra`, which writes the old name itself.

**Deleted with the writers that they tested:**

- `TestALeaderThatHasYetToHearOfTheClusterVersionGoesOnWithMilestones`, `TestNoMilestoneIsWrittenBeforeTheClusterVersionAllowsIt` and `TestMilestonesDoNotBeginBehindAListThatWasSavedWhileThePointerWasRead`
- `TestALeaderOfTheLastReleaseCollectsDeletedPointsAfterADoubt`, and the cases of a doubt that the list could not record, of which one was marked for D59
- `TestASaveFromDisksThatAreOlderThanTheUpgradeIsRead`, and the saves without an era in `TestAFormerLeadersLatePutSetsNothingBackWhateverItsClock`
- `TestARestoreThatFailsPutsTheLimitsBack`, and the restore into a cluster of version 1. A restore no longer lifts any limit.

Second reading: agreed, since no node can be such a writer, and the tests of reading what they left remain. Comparing the tests' names with those of 8159ec6b showed four more that went for that reason:

- `TestALeaderThatHasYetToHearOfTheClusterVersionDoesNotTakeAFailedReadForAnIDWithoutMilestones`
- `TestBlocksRecordTheirPeriodsFromTheClusterVersionThatAllowsIt`, in whose place is `TestBlocksRecordTheirPeriodsBesideOldOnesThatDoNot`
- The variants `BeforeAnUpgradeIsFinalized` of `TestALogThatHasGoneBackKeepsWhatCameLaterThoughThePointerCanNeverBeRead` and `TestTheNextLeaderKeepsWhatCameLaterThoughThePointerCouldNotBeRead`, which both stay
