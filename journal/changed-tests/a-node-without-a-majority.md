# A node without a majority tells the operator

G13 demanded that a node without a majority page each tenant, and [W24](../bugs/w24-a-cut-off-node-reports-a-delay.md) shows that this must page falsely too. G13 now sends that alert to the operator.
No time or limit in these tests has changed.

| Test | Before | Now |
|---|---|---|
| `TestATenantIsToldOfADelayEvenIfAllReplicasOfItsGroupAreDown` | Two nodes of three are down, and the tenant is told | That history is `TestTheOperatorIsToldOfADelayByTheLastNodeThatRuns`, which also forbids any page to the tenant. The old name has N14's own case: a majority runs, no replica does, and the tenant is told |
| `TestANodeThatIsCutOffRaisesNoAlertForGroupsThatAreOnTime` | Expected to fail | Passes. The world has gained an operator's Alertmanager, which is down here, so that the assertion stays as it was |
| The scenario `cut-off` | The tenant is paged falsely | The operator is paged |
| `silent-delay` in `tidemark-lab verify` | Each delayed tenant must be told | The operator's alert counts for every tenant |
| `witness_test.go` in `ruler`, `ruler/notify` and `test/e2e`, and `TestQuestionsThatHangDelayARoundOnlyOnce` | They tested the testimonies | Deleted with them. `TestQuestionsThatHangKeepNoAlertFromAConnection` stays |

Second reading: pending.
