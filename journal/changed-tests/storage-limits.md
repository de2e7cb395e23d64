# The tests of D330, of a fork's head, and of `init` beside a running cluster

[Judging the limits of storage](../judging-the-storage-limits.md) changed these. No limit, timing, load or seed of theirs was changed.

| Test | Change | Why |
|---|---|---|
| `TestAListOfVersion8KeepsNoBlockThatOnlyACopyOfTheBucketHas`, marked as D330 | Two tests with the same history. At version 9 it demands all points, as before. At version 8 it demands a failed read, and all points once the block is given up | What version 8 writes cannot change |
| `TestTheHeadKeepsEverySealedPointThroughAnyHistory` | It no longer excuses the points and deletions of a disk whose place old disks have taken. It declines a fork's head as `recover` does | [D560](../bugs/d560-a-recovery-takes-the-head-of-a-fork.md) |
| The three `TestANewClusterIsNotSwallowedBy…`, and `TestAnotherClustersCallsSwallowNoNode` | They demand that `init` refuses, and then add `--beside`. The assertions after that are the same | [D562](../bugs/d562-init-beside-a-running-cluster.md) |
| `TestWipesAndRestartsNeverMakeASecondCluster` | It also demands a refusal whenever any member runs | D562 |
| The rig | `localcluster` gives `--beside`, since clusters on one machine reuse ports | D562 |

Second reading: agreed, from the table and the fixes' code. The two oracles only gained demands. D330's test at version 8 now accepts a failed read, which is a marked answer, and still demands every point in the end. The rig's `--beside` means that only D562's own tests play a bare `init`.
