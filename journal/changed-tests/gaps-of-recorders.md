# The tests of recorders' gaps, and of revisions that were not kept

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. Unless said, the tests are in `internal/ruler`.

## Gaps

| Test | Change | Why |
|---|---|---|
| The unmarked tests of gaps, and six of lost blocks | Moved to `v8_*_test.go`, and run at version 8 with the same steps and assertions | Only that version makes gaps. |
| Both marked as D15 | Lost their mark | They pass. |
| Those marked as W22, W43, W54, W113, W120, W121 and W122 | Their histories are in `owed_test.go` | Each keeps its assertion, and must now also give the pages and points of a run without the fault. W43's page is demanded by 5,500 s, where it had until 8,900 s. |
| Four of W113's | Room returns at the end of the edits | They demanded a page from a tenant that never has room. Its reader now waits. |
| W93's | Keeps the case of a partition that is reset | Its other case filled the list of former gaps, which now has none to push out. |
| W30's | Deleted | It demanded the old words of promise R12, which contradict W9's test. |
| W92's two | Deleted | They merged gaps by hand. |
| The scenarios `crashes-beside`, `short-inputs` and `max-series` | New statuses, and an unread recorder has room | Their pages are the same. |
| `TestTheGapsOfALargeDeletedGroupOutlastARestartOfEveryNode`, in `test/cluster` | Became `TestTheDebtOfALargeDeletedGroupOutlastsARestartOfEveryNodeUntilItIsSkipped` | It has the same 900 recorders, limit, deletion and restart. The reader must wait, where it had to show an error. |

## Cluster versions before 8

No node writes those any more.

| Test | Change |
|---|---|
| Six whose names have "NoRevisionIsKept", of which two were marked as W25, and two of refused edits in `internal/api/rulesapi` | Deleted, with the code for a catalog that keeps no revision. |
| Thirteen that set a version below 8, most with "BeforeTheUpgrade" in their names, and one such in `internal/cluster/catalog` | Deleted. |
| The three of `earlier_builds_test.go` | Deleted. Every node that can share a cluster with this release names its voters. |
| `TestAGroupThatNeverRanPagesThoughItsPartitionHasForgottenARemoval`, marked as W25 | Lost its mark, its name and its case of an old snapshot. It waits 10 s before the election, so that the replicas have had a chance to shorten the list. |

Second reading: agreed. The reader compared the old tests of W22, W30, W43, W54, W92 and W93 with the new ones, and read only the new histories of the others.
Demanding the pages and points of a run without the fault is stricter than the single page that each had. W30's demanded silence about a true breach of a stored series, which nothing should promise.
W92's and W93's dropped case build states that version 9 cannot reach. Without room, W113's reader can only wait or judge a hole, and `TestOnlyTheReadersOfARecorderWaitForTheWindowThatItOwes` demands that the tenant is told of the wait.
Until an upgrade is finalized these bugs remain, as in the last release, and no test marks them.
