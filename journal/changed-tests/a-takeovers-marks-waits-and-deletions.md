# A takeover's marks, waits and deletions

Date: 2027-01-10. Status: current.

Four tests in `test/cluster` asserted or relied on what were [bugs of a takeover](../what-a-takeover-keeps.md).

| Test | It had | It now has |
|---|---|---|
| `TestRecordsThatReadAPromotionsGapAreMarkedInBothClusters` | No warning for a time two hours on, while the old cluster was still cut off and taking writes (E505) | That answer is marked, but not for the records. It has no warning once the gap is filled |
| `TestAnOldClusterThatFollowsAtOnceKeepsThePointsOfTheGap` | A series that was deleted during the cut is back in both clusters (E506) | It is in neither |
| `TestAStandbyTakesOverFromAClusterThatIsKilled` | A host died at the promotion, mostly before it had come over, and paged (E505) | It dies once the new cluster has a sample of it from after the promotion. The pages and limits are the same. `TestATakeoverHoldsOnlyTheAlertsWhoseSeriesLackSamples` has the host that never comes |
| `TestAStandbyNoticesOtherDeletionsInPlaceOfThoseThatWereLost` | The link outlived a disk from before `follow`, since it kept `--admin-token` (E522) | In that one case `follow` is run again |

`TestEveryRouteIsGuarded` now expects the scope `standby` on the routes under `/admin/regions/`, and checks that such a token reaches no other.

## The second reader's verdict

As strict, by reading. The first two tests and that of the routes are stricter. The third's workload was narrowed rightly, since the page that it required may be false. The fourth gives up catching up by itself for a disk from before `follow`, which costs only time and is marked.

The reader asked for three more checks, which are there now: that an inherited deletion spares later writes ([G240](../bugs/g240-an-inherited-deletion-takes-later-writes.md)), that a held page also comes by a release, an acceptance or patience, and that `status` names the lost token.
