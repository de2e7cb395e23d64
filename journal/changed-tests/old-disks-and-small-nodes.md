# Tests that asserted L60, V300 and A74

Each asserted a fault as a limit, or needed that fault for its history.

| Test | What became of it |
|---|---|
| `TestAnOnlyReplicaWhoseMachineWasRolledBackServesOnlyUntilAnotherNodeReturns` | It required the short answer. `TestAnOnlyReplicaWhoseMachineWasRolledBackGivesNoShortAnswer` has the same history, forbids that answer, and still requires that the node stops when the others return. It also replaces the marked test of that name, which could pass by chance |
| `TestARecoveryFromOneSideOfAForkKeepsThatSidesUnsealedPoints` | It needs a fork, which the note in the bucket can now prevent. It deletes the notes, and is otherwise unchanged |
| `TestWhatEveryReplicaSealedIntoACopyOfTheBucketOutlastsTheCopy` | It was V300's marked test, on shards without a catalog, where the fix does not act. `TestNothingIsSealedIntoACopyOfTheBucketAtItsOwnAddress` has its history on real nodes, and `TestNothingIsSealedIntoACloneOfTheBucketsVolume` carries the mark |
| `TestARequestThatWouldFillASmallNodeIsRefused` | It required 413. The test of the same request that was marked for A74 requires that it is stored, and now also reads it back |
| `TestMoreSeriesThanASmallNodeCanHoldAreNeverAskedToWaitForMemory` | It required 413. `TestMoreSeriesThanASmallNodeCanHoldAreAskedToWaitForMemory` sends the same requests, requires 503 with `Retry-After`, and that running series are still stored |
