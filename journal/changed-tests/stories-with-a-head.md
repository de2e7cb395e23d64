# Stories of `shard` that ran only at version 8

[That version's protocol is gone](../version-8-leaves-the-bucket.md), and with it the tests of its pointer, milestones, salvaging and going back. Every other story now runs with a head. These expected what only a list without one does:

| Test | Change |
|---|---|
| `TestALeaderThatNeverSawALostBlock…`, `…ARecentLostBlock…`, `TestALeaderCopiesAPointOnce…`, `TestARescuedPointStandsAgainstALaterOne…` | A whole rescue replaces the lost block, so nothing is given up. They require the same points |
| `TestAReplicaKeepsItsFilesIfTheListThatWouldSaveThemIsNotAccepted` | The head has that list, so the next leader logs it. The replica must keep its files until then, and have every point afterwards |
| The three that refill a replica from a minority with another bucket | Such a minority seals nothing, so only the story of a majority requires a block |
| `TestABlockThatWasSealedIntoACopyIsMarked…`, `TestABlockThatDanglesFromVersion8…` | Replaced by `TestALeaderSealsAgainWhatAListOfVersion8NamesAndTheBucketLacks`, which needs no operator |
| `TestAnUpgradedPartitionGoesOnSealingWhileItsBucketIsUnfitForAHead` | Removed with that behaviour |
| `TestTheHeadKeepsEverySealedPointThroughAnyHistory` | Its part at version 8 seals on the disks and then uploads, and never from a copy of the bucket. So it no longer excuses a missing block |

## The second reader's verdict

**As strict about what is promised.** Each changed story still requires every point, and several now do so without an operator. The oracle lost two excuses and two remedies, and gained none.
The stories of a minority no longer require a block, but still require every point after the refill.

The oracle's part at version 8 is now made by today's code, so it no longer shows what that release could leave behind. The stored data of each release covers the usual case, and `v8_lists_test.go` three odd ones.
