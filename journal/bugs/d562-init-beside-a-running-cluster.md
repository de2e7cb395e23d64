# D562: `tidemark init` founded a second cluster while the first ran

Area: Joining, replacing and recovering

## How it showed

Every node of `--join` had lost its disk and lacked `--cluster-id`, and the other members ran. `init` succeeded. The new cluster answered as complete without the old points, and took writes that the first never saw. No partition need have lost its majority for that.

## The cause

The empty nodes ignored the calls of the running members. [K8](k8-a-new-cluster-is-swallowed.md) needs that: a new cluster may have the addresses of another's dead members.

## The fix

K8 forbids following such a caller, but not asking the operator. `init` now waits three seconds, and exits with 3 if a member of any cluster has called one of the nodes in the last ten. `--beside` says that a second cluster is meant.

## The tests

`TestInitFoundsNoSecondClusterWhileTheFirstRuns` has real processes, and calls `init` as soon as they start. Without the fix that succeeds. The oracle of `TestWipesAndRestartsNeverMakeASecondCluster` now demands a refusal whenever any member runs, and held in 200 histories. `TestAClusterCanBeFoundedOnceAnotherHasStoppedCallingItsNodes` asserts the limit that is left.

## The marked test

`TestInitFoundsNoSecondClusterWhileTheFirstIsDown` in `internal/cluster/bootstrap` shows what is left: empty nodes that nobody calls look just like new ones. With a bucket, `init` could look there, which has not been tried.

## The second fix

*Only a person founds a cluster.* The chart has no job for it any more, so neither Argo CD nor `helm rollback` can run `init`. And `init` looks into the nodes' bucket, and refuses one that has a catalog, or that it cannot list, unless it is given `--beside`. Whoever then runs it on empty nodes has asked for a new database.

`TestInitFoundsNoSecondClusterWhileTheFirstIsDown` now has a bucket, and has lost its mark. `TestABucketThatHasNeverWorkedFailsInitAndStatus` has real processes, and `TestTheChartFoundsNoCluster` the chart.
