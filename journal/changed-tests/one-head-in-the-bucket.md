# Tests that changed with the head in the bucket

[The head](../one-head-in-the-bucket.md) changes what is in a bucket, and what a copy or an old disk may do.

## In `shard`

The stories with a bucket run at cluster version 8 with their old seeds and assertions, since an upgrade still uses that code. `TestStoriesWithAHead` also runs those that apply at version 9, the random histories among them.
There the bucket may have `head` and `probe` beside its blocks, and a stale leader counts as refused when it acts, since it no longer gets as far as the log. The three tests of scrubbing run only at version 9, and one reads `head` in place of the saved list.

| Marked test, now deleted | In its place |
|---|---|
| D59: two variants of `TestAnUploadThatTheLogNeverAcceptedIsCollectedThoughThePointerCanNeverBeRead` | `TestAnUploadThatNoHeadEverNamedIsCollectedThoughTheHeadIsDamaged` |
| D70: `TestALeaderGoesBackFromALostMergedBlockThoughTheBucketRefusesWhatIsMissing` | `TestNothingIsSealedIntoABucketThatRefusesWhatIsMissingUntilItIsMended`, `TestALeaderThatNeverSawALostBlockBuildsItAgain` |
| D72: `TestALogThatHasGoneBackSalvagesFromAListOfAnotherID`, `TestALogThatHasGoneBackTwiceSealsThoughItWentBackToDeletedBlocks` | `TestARecoveredLogHasEverySealedPointThoughTheHeadHasAnotherID`, `TestAnOldDiskKeepsItsOwnPointsAndSetsTheHeadAside` |
| L70: `TestACopyInTheSamePlaceLeavesTheOriginalsDeletionsInTheBucket`, in `deletion` | `TestARecoveryGoesOnFromTheHeadWithItsDeletionsAndLaterPoints`, which removes the records as that copy would |
| D27: `TestAReplicaThatWasAwayWhileAMajorityHadACopyOfTheBucketHasEveryPoint` | `TestTheBucketOfTheMajorityIsTheClustersOwnWhileTheRestAreDown`, which asserts the limit |

The marked tests of [L11](../bugs/l11-recover-brings-back-deletions.md) and [D65](../bugs/d65-a-rescue-of-old-blocks-keeps-the-later-value.md) keep their stories, and assert the limits.

## In `test/cluster`

| Test | Change | Why |
|---|---|---|
| `TestAnOldCopyOfAClusterOverwritesNothingNewerInTheBucket` | Demands a mark and accepts the loss, before its old assertions | **It failed first.** The old disk now marks its answers, where it used to be silently short, and a restore carries that on |
| `TestARehearsalDoesNotBreakARestoreFromTheBucket` | Waits for the copy to refuse, in place of its second list | A copy seals nothing |
| `TestAMajorityThatRestartsWithACopyOfTheBucketLosesNoPoint` | Waits until the address is recorded. Then waits for the refusal and demands that the copy has no block, in place of waiting for the seal | Nothing is sealed into a bucket at another address |
| `TestARestoreFromTheBucketGivesALaterTenantNothingOfADeletedOne`, `TestPointsThatWereSealedAfterALossBringItsMark`, `TestARestoreFromTheBucketDoesNotSucceedWithLess` | Wait for, or hide, `head` in place of a saved list | The list is there now |

Second reading: agreed. Each changed test of `test/cluster` keeps all its assertions about points, and two gain one. Only their waits changed, for objects that are no longer written. D70's new test demands less than the marked one, which wanted sealing in a bucket that refuses what is missing. Such a bucket is now unfit, and that was acceptable only once finalizing refused it, as it now does. A cluster that stays at version 8 keeps D59, D70 and D72, and no marked test shows them any more.

## The oracle

The second reader then changed `TestTheHeadKeepsEverySealedPointThroughAnyHistory`:

- It no longer excuses the points and deletions of a disk from before a recovery.
- It hands out copies of the bucket at version 8 too. Only those histories get the remedies and excuses of [D330](../bugs/d330-a-list-of-version-8-keeps-a-copys-block.md#the-tests), and none is excused a point.
- It runs on fake time. **It failed first:** at idle priority on a full machine, 4 of 2,000 histories had a read of the bucket in memory time out after three real seconds.

Second reading: agreed, from the code, and nothing was run. The excuse that is left covers only a part of the old one's cases. D330's applies only to upgraded histories with a copy before the first head, which the old oracle never played, and their logs must still return every point.
Real time was the test's mistake, since no history makes the bucket slow, and nothing is asserted about time. The new copies draw more random numbers, so an old seed may now play another history.

## Rules after a recovery

`TestRulesGoOnAfterSeveralSurvivorsAreRecoveredFromTheHead` **failed** once the watermark waited for silent sources. Its sender stopped after its last write, and `/api/v1/watermark` gave `source_silent`, as is now promised.
The sender now keeps writing another metric while the test waits. The faults, settings, time limit and assertions are the same, and nothing is released.

Second reading: agreed, from the code, and nothing was run. **The watermark was right to stay frozen.** The sender had written for several hosts over more than 20 s, and stopped without stale markers. A site that is cut off just after one request leaves the same record, so `judgeSilence` must doubt it.
The doubt began while the lost nodes' retries were still awaited, so `beginDoubt` kept the watermark where the loss had stopped it, before the last write. That is needed too, since one request does not show that the source's other hosts have delivered their backlog. The wait ends with the next requests, a release or `patience_seconds`.
So the old test demanded what the promise forbids. The new one is as strict about recovery: the added metric is not one that the rule reads, every window must still be there once, and a hold that outlived the lost nodes would still fail it.
It no longer shows what a tenant that stays silent gets after `recover`. The cost is real: such a tenant's rules can wait two hours, also for windows from before its last write.
