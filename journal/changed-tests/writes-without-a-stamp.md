# The tests of writes without a stamp

Before cluster version 3 a batch did not say which tenant of its name it was for, so its leader asked the intake ([P11](../bugs/p11-request-outlives-tenant.md)). No node that can share a cluster with this release sends such a batch, a leader refuses one, and the question is deleted.

In `internal/intake`, `unfinalized_test.go` became `later_tenant_test.go`, and runs at version 8 where it ran at version 1.

| Test | Change | Why |
|---|---|---|
| `TestAWriteOnItsWayFromAnEarlierReleaseDoesNotReachALaterTenant`, marked as P11 | Deleted | It played an intake of 0.1.0. `TestAWriteOnItsWayDoesNotReachALaterTenant` has the same steps and assertions. |
| The two tests of an intake that restarts while it is asked, and two cases of `TestALaterTenantsWritesAreStored` | Deleted | Their fault was in the answer to the question. |
| The case "which tenant they are for" of `TestAPausedIntakeHoldsUpNoNewSeriesOfAnother` | Deleted | The same. The cases of the two other questions stay. |
| `TestAWriteThatIsTriedAgainDoesNotReachALaterTenant` | Sleeps until the name is used again, and then asserts as before | The write used to be retried until then, and is now refused at once. |
| The test of a deleted tenant in `delivery_test.go` | Lost its second, equal write | That differed only in the catalog's version, which the leader no longer reads. |

Second reading: agreed, by the diff. The deleted tests all needed a batch without a stamp or the deleted question, and those that stay have their assertions. The added sleep keeps the check after the name is used again, where it was.
The table misses a third deleted case of `TestALaterTenantsWritesAreStored`, in which a recovery has forgotten the deletion. That too tested a check that only batches without a stamp had.
