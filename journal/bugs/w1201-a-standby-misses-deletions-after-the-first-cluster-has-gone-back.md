# W1201: a standby missed deletions after the first cluster had gone back

Area: Joining, replacing and recovering

## How it showed

It was found by reading. If a followed cluster's catalog went back to before some deletions of series, its [standby](../../docs/regions.md) did not repeat as many of the next ones, and answered with their points as complete.

## The cause

The standby compared only counts of deletions. It stopped while the first cluster's was the lower, and went on once they were equal again.

## The fix

A place in the first cluster's list is now a count and the random ID of the deletion before it, as a place in Raft's log is an index and a term. The standby repeats what follows its place only if the list has that very place. Otherwise it stops, and `status` asks for a promotion or a deletion, as it did for a lower count. It does not empty itself to match, since it may have the only copy of what the other has lost.

Its neighbours had the same cause:

| Case | Was | Now |
|---|---|---|
| The catalog goes back to before it was followed, and deletes while the link is cut | Both counted 0 | A list begins with the ID of the tenant's latest deletion |
| The same, in the first round after the cut | No document was sent until the list had begun, and the standby went on by its old one. The new test found this | That round makes no progress |
| A standby that has stopped confirms its count | The first cluster dropped deletions that no standby had repeated | A place of another history confirms nothing |
| The list overflows after the standby has stopped | It would be emptied and copied again | Its catalog remembers the fork |
| An old cluster yields with as many deletions, but other ones, or with one half made | It kept its points, and lacked some for good | It is copied again |
| A promotion | Began to count from 0, so a third cluster could take another list for its own | The list goes on from the place that was repeated |
| `recover` goes on from an old catalog, and repeats a deletion that only the bucket knows of | The standby never heard of it | The recovered catalog lists it |

A deletion that nothing but the partitions remembers is [lost to the standby as it is to a recovery](l11-recover-brings-back-deletions.md). The copy inherits the recovery's mark, and repeating the deletion before the loss is accepted reaches both.
A fork that has left the list before the standby sees it looks like any overflow. The standby is then copied again, and answers as the first cluster does.

## The tests

`TestAStandbyNoticesOtherDeletionsInPlaceOfThoseThatWereLost` in `test/cluster` puts back an old disk. `TestALogGivesAStandbyWhatItLacksOnlyIfTheirHistoriesAgree` in `internal/tenant` compares the list with whole histories. `deletion_logs_test.go` in `internal/cluster/catalog` has the yield and the recovery, which no test plays with real processes.
