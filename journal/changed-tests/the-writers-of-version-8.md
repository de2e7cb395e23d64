# The tests that went with the writers of version 8

[No node writes version 8 now.](../opening-version-10.md) No limit, timing, load or seed of a remaining test was changed.

| Tests | Change | What covers it now |
|---|---|---|
| Those of `heartbeat/ingress`, of origins, and of what is refused or not sent until version 9 | Deleted with their code | Nothing is left to cover |
| `TestFaults`, the four stories "at version 8" | Deleted | The same stories at the present version, with the bounds that they had |
| In the simulation: `TestFinalizing`, `TestAWaitSurvivesFinalizing`, and the other stories that began at version 8 | Deleted, since the simulation's nodes cannot begin there | `Promises/full-stop` under load, and the open hold in each release's fixture, both with the old programs |
| In the simulation: stories that gave health checks to version 8's monitor | The calls were taken out. They had done nothing at version 9. Four stories then had no fault left, or equalled another, and were deleted | The stories that remain |
| `Promises/upgrade` | Starts from 1a1dfa2e, and no longer excuses an acknowledged second value | Only `full-stop` has that excuse |
| `TestAnUpgradeStaysAtVersion8WhileTheBucketIgnoresConditions` | Replaced, since such an upgrade is now refused | `TestAFullStopIsRefusedUntouchedWhileTheBucketIgnoresConditions` |
| The tests of a full stop with an old disk, an empty node and a recovery | Start from version 8, the newest that needs one | |
| `TestALeaderNamesTheHorizonsOnlyWhenItsPartitionNeedsThem` | Asks for the horizons after a log of version 8, and no longer during one | |

## The second reader's verdict

An outside test of the upgrade read the deleted tests' names and a sample of the changes, and agreed that they are obsolete. `Promises/upgrade` is stricter. `blockstore.NewBucketChange` is left with only a test to call it.
