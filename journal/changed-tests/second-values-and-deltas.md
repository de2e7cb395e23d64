# The tests of second values, of deltas and of slow exemplars

The promises changed. A [second value](../second-values.md) for a series and millisecond gets 400, where it got 2xx, and [deltas that differ](../tallies-of-deltas.md) add up, where they got 400. No seed, limit or timing changed.

| Test | Demanded | Demands now |
|---|---|---|
| `tidemark-lab verify`, for the batch in a hundred that is sent again with other values | 2xx or 503, and that the values never show | 400 for the conflict or 503, and that they never show. A 2xx is `wrong-value`, except in the scenario `upgrade`, where a node of the last release may lead. |
| `TestARetryIsStoredOnceAndTheFirstValueStays` in `internal/intake` | 204 for the second value | 400 |
| `TestARestoreGivesWhatTheSourceAnswered` in `test/cluster` | Its random writes get 2xx, or are too old | The same writes may also get the conflict, if the test has really sent two values for one millisecond. |
| `test/promises`, for the same | 400 for another delta, and 2xx for another value | 400 for another value, unless the first may have been deleted. A 400 is allowed only if another value was sent. Deltas are no longer sent again with other values here, since they would add up. |
| Its bad points | A string beside numbers gets 400 | No string is sent, since it is passed over. The three other kinds stay. |
| Its story `deltas` | Of two deltas that race, the one that is stored gets 2xx | Both get 2xx, and their sum is stored. |
| `TestARetryOfDeltasIsNeverTakenForAConflict` in `test/cluster` | Other deltas for a stored time get 400 | They get 200. At each stage it also checks the exact count of equal deltas with other start times, and that a gauge's second value gets 400. |
| `TestEqualDeltasOfOneSeriesAllCountWhateverTheirRequests`, marked as [Y9](../bugs/y9-deltas-of-one-series.md) | Two requests with the same bytes count twice, or one gets 400 | As `TestADeltaThatIsSentAgainToTheByteCountsOnce`, it asserts the limit. |
| `TestBeforeFinalizingADeltaThatDoesNotCountIsRefused`, marked as Y9 | 400 at cluster version 1 | Deleted with that version. The tests of origins run unchanged at version 8, in `v8_origins_test.go`. |
| `TestManyExemplarsAreStoredWhereCommitsAreSlow`, marked as [D37](../bugs/d37-exemplars-behind-slow-commits.md) | Two commits of 5 s in one request of 8 s | With the same times, n entries take n tries, and leave what one fast try does. |
| The case "beside strings" of `TestSharedLabelsCannotExpandWithoutBound` | 413 | It is decoded within 1 MiB. |

Second reading: agreed. The old tests demanded the 2xx that was the fault. `tidemark-lab verify` is now stricter, since it fails an acknowledged second value and excuses only the 400 of a conflict, and only for a rewrite. Its forged records test all three.
For `test/promises` and the tests of `test/cluster`, the reader judged this table and did not run them.
