# Six tests in which a silent replica kept no file on a disk

Since the fix of [D27](../bugs/d27-majority-with-a-copy-of-the-bucket.md#the-fix-that-ended-it), a replica keeps its files of the blocks that a silent one has not seen, while it has room. These tests demanded the opposite, which was the bug, or needed it to lose a block.

| Test | Change |
|---|---|
| `TestAReplicaThatDoesNotAnswerKeepsNoCopyFromBeingDropped` | Is `…KeepsNoCopyOnAFullDisk`, and fills the disk first |
| `TestAReplicaThatDoesNotAnswerTakesNoOthersSayAway` | Fills the disk first. The disputed file must stay even so |
| `TestAReplicaThatHasSeenEveryBlockSinceItsDisputeHasNoSayWhileItIsSilent` | Fills the disk first |
| `TestTheBucketOfTheMajorityIsTheClustersOwnWhileTheRestAreDown` | Is `TestTheBucketOfAMajorityWithoutRoom…`, and fills the disk first |
| `TestAFollowerFetchesNoOldBlockThatNobodyDisputes` | Is `…ThatAllHaveSeen`, with the third replica up. A follower without room is in `TestCopiesForASilentReplicaGiveWayAsTheDiskFillsAndGoOnceItAnswers` |
| `TestGivingUpABlockWaitsForAFollowerThatNeverSawItAndKeepsItsPoints`, in `test/cluster` | Fills the two disks for a moment before the bucket loses the block. Otherwise the leader puts it back, and nothing is given up |

## The second reader's verdict

Open.
