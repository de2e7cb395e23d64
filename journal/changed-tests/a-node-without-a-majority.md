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

Second reading: agreed, by reading. A node that is cut off and the last node that runs see the same, so the old promise demanded a false page. The operator's alert is true in both cases.
One check is weaker than it need be. In `tidemark-lab verify` the operator's alert counts for every tenant, so a run with a node that is cut off could hide a missing notice from the majority. The test that kept the old name still demands that notice.
