# The pager's tests of a long failure, of keys and of templates

| Test | It asked | It now asks |
|---|---|---|
| The scenario `failing` | That an alert which ended two hours before its receiver was back is given up | That it is told, and then resolved (E513). The times and all other lines are unchanged |
| `TestEachIntegrationSendsWhatItsServiceExpects` | The group key `{}:{}` | The same with its tenant before it (E402) |
| `TestAPatternWithoutTemplateFilesIsRefusedOnlyIfATemplateIsMissing` | An error from the sandbox | The same text as `Accepted.Flaw`, for which the API answers 400 (E342) |

## The second reader's verdict

The last row was weaker, since nothing showed the 400. `TestAPagerTakesAFullBatchOfPrometheus` now does.

A later second reader found the first two as strict, by reading.

- `failing` is exact, wants two more notifications, and ends in the same state. It no longer shows that anything is given up. `TestAReceiverThatIsDownForGoodLeavesRoomForNewAlerts` shows that, by size and not by age.
- The group key is as exact as before. The old key is still wanted for the tenant `default` and through an upgrade, by `TestEachTenantsIncidentHasAKeyOfItsOwnAndKeepsItThroughTheUpgrade`. That test asks the planner, and reads no request's body.
