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

**As strict.** The promise behind the old tests is that a node which is down costs the others no write, and not that they drop each file at once. All six now check that on a full disk, and a new test checks it on one that fills.
The full disk also keeps `…TakesNoOthersSayAway` honest: with room, the disputed file would stay for the wrong reason. No limit, seed or assertion on points changed.

Three real nodes agreed. With one killed, the others kept 166 kB of blocks. One whose disk then filled kept none 12 s later, and none kept any 15 s after the third was back. All 72,000 points were answered throughout.
A file that is in a snapshot leaves the disk only with the next one, which the 2 GiB of slack must cover.
