# The tests of founding, once only `tidemark init` founds a cluster

[The design](../founding.md) changed what a node is to do with an empty disk, and deleted the peers file, the search of the bucket and the notes of lone writes. No limit, timing, load or seed of a remaining test was changed.

## Changes to the rig

`localcluster.Start` runs `init`. `Add` does what an operator now must: it restarts a cluster of one with a `--join`, and gives every node `--cluster-id` for its next start. `test/promises` runs `init` too.

## Tests whose steps changed

| Test | Change | What covers the old steps |
|---|---|---|
| `TestAWipedNodeIsFoundThoughItsSeedsHaveLeft`, `TestFoundersThatReturnEmptyRejoinTheirCluster`, and the stories `alone` and `zone_wiped` | The wiped nodes have `--cluster-id` | Without it they must wait: `TestFoundersThatReturnEmptyWithoutTheIDWaitUntilOneIsGivenIt` |
| `TestASingleNodeGrowsAndIsThenRemoved` | The writes that may not fail begin after the first node's restart | Nothing. Growth needs that restart |
| All that use `growFromOne` | The first node has a `--join`, since it cannot grow without | The two tests of a node that has lost its flags, below |
| `TestASingleNodeDoesNotWaitForSeedsThatDoNotRun` | It gives the `--expect 1` that the rig used to give | The same |
| `TestANodeThatIsStartedByItsCommandRemembersItsPeers` | Now `TestAnEmptyNodeThatIsStartedByItsCommandWaitsForItsPeers`, in a cluster of two from the start | `TestANodeGrowsOnlyWithFlagsThatOutliveItsDisk`, now on loopback |

## Tests that were replaced

| Old | New | Is it as strict? |
|---|---|---|
| The marked tests of L12 and L20, and those in which a peers file or a bucket made a node wait | `TestAFirstNodeThatHasForgottenGivesNoShortAnswer`, `TestFoundersThatReturnEmptyWhileTheRestAreDownGiveNoShortAnswer` | Stricter: the nodes have neither |
| Those in which a node on its old disk was reached late, after a write, a dashboard, a wrong clock or a restore of its memory, with or without marks | `TestAFirstNodeThatWasRestoredWithItsFlagsKeepsItsWritesAndRejoins`, and the three tests of a running copy | Stricter: the disk is always kept, and the node must also rejoin. The old tests differed only in notes that nothing reads now |
| Those in which a wiped node on loopback without `--join` rejoined, or stopped, once it was called | `TestANewDatabaseAtAMembersAddressMixesNothingWithItsCluster` | **Weaker.** Such a node is now a new database, which is a documented limit |
| `TestASecondClusterStopsWhenTheFirstReturns`, `TestTheLastNodeOfASecondClusterStopsToo` | `TestAnyWipesAndRestartsLeaveOneCluster` | Their story founds no second cluster now. One that an operator founds is not stopped, since that is K8's new cluster |
| `TestALocalClusterStartsAfreshOnceAllItsFoldersAreDeleted` | `TestInitFoundsAClusterOnceAtAnyOfItsNodes` | Starting afresh takes `init` |
| The unit tests of the coordinator, the peers file, marks and fingerprints, and L45's marked test | `found_test.go` in `cluster/bootstrap`, `kept_test.go` in `server/datadir` | Their code is gone |

Second reading: agreed, with one gap closed. The old tests asked an empty node to deduce its past, which the design forbids. The new ones still fail on a short answer, and do so without the nodes' other files.
The weaker one is the design's stated cost. An empty folder without flags on loopback is also what a user has who starts afresh, and the test requires that the two databases mix nothing.
But no test was left for an old disk on its own machine, whose peers file used to make it wait. Such a node gave short answers, which was [L380](../bugs/l380-an-old-disk-grows-a-second-time.md). That is fixed, with two tests, and a third asserts what remains.
