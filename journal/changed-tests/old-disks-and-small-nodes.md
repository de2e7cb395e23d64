# Tests that asserted L60, V300, A74 and E527

Each asserted a fault as a limit, or needed that fault for its history.

| Test | What became of it |
|---|---|
| `TestAnOnlyReplicaWhoseMachineWasRolledBackServesOnlyUntilAnotherNodeReturns` | It required the short answer. `TestAnOnlyReplicaWhoseMachineWasRolledBackGivesNoShortAnswer` has the same history, forbids that answer, and still requires that the node stops when the others return. It also replaces the marked test of that name, which could pass by chance |
| `TestARecoveryFromOneSideOfAForkKeepsThatSidesUnsealedPoints` | It needs a fork, which the note in the bucket can now prevent. It deletes the notes, and is otherwise unchanged |
| `TestWhatEveryReplicaSealedIntoACopyOfTheBucketOutlastsTheCopy` | It was V300's marked test, on shards without a catalog, where the fix does not act. `TestNothingIsSealedIntoACopyOfTheBucketAtItsOwnAddress` has its history on real nodes, and `TestNothingIsSealedIntoACloneOfTheBucketsVolume` carries the mark |
| `TestARequestThatWouldFillASmallNodeIsRefused` | It required 413. The test of the same request that was marked for A74 requires that it is stored, and now also reads it back |
| `TestMoreSeriesThanASmallNodeCanHoldAreNeverAskedToWaitForMemory` | It required 413. `TestMoreSeriesThanASmallNodeCanHoldAreAskedToWaitForMemory` sends the same requests, requires 503 with `Retry-After`, and that running series are still stored |
| `TestARecoveryTakesTheHeadOfAForkOnlyIfBothSidesHadTheSameTerms` | It required the loss for equal terms. `TestARecoveryTakesNoHeadThatMayBeOfAFork` has its four cases and a fifth, and requires the point in all. A log that is only behind must still get the head, if it has epochs |
| `TestEpochsThatAreForgottenShowNoFork` | It is `TestEpochsThatAreForgottenProveNothing`, and requires the opposite for a forgotten epoch |
| The head's oracle in `internal/shard` | Its logs all have epochs now, as every log has that this release has run. It demands that no head of a disk's own log is declined, which a log without epochs can no longer be promised |

## The second reader's verdict

As strict, with one thing no longer checked. The tests of the rolled-back replica and of the recovery are stricter, and V300's is as strict. The oracle's loss of logs without epochs is acceptable, since declining a head is the safe side.
But the two old tests of 413 also stood for T1183 and T1425, in which a request that never fits held the tenant's alerts, and the new one asked nothing about that.

It now also requires that the tenant's watermark names the shortage of memory as its cause. A wait of five minutes raises `TidemarkAlertsDelayed`, as for any cause. The alerts do wait, which is [A74's cost](../bugs/a74-an-expired-token-or-a-small-nodes.md#the-fix-that-ended-it).
