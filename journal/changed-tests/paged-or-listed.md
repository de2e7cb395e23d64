# The tests of pages after a recovery

After a recovery, a spell that is over is [listed in a report](../one-report-after-a-recovery.md), and not sent by itself.

| Test | Change | Why |
|---|---|---|
| The five older tests of `internal/ruler/reset_test.go` | A spell may be paged or listed, with the same labels, start and end. Their steps, times and seeds are the same. | W91's test forbids the very page that they demanded, and its page shows that the two cases cannot be told apart. An alert that fired at the loss must still get its own resolution. |
| `TestAResetAmidFaultsLosesNoPage` | Also demands that no rule's alert is left firing | A list resolves nothing. |
| `TestAPartitionThatIsResetRepeatsNoOldPage` | Lost its mark. It forbids a page and a resolution, and demands the listing | It forbade the alert's name anywhere. |
| `TestPointsThatARecoveryLostAreNotTakenForAnAbsence`, in `test/cluster` | Lost its mark. It watches an Alertmanager, where it read `ALERTS` | The promise is about pages, and `ALERTS` keeps what the report names. |
| Two new ones in `recovered_test.go` | A breach begins 20 s later, and a deadline is 30 s later, than when they were first written | The doubt grew by two windows. The deadline is the documented eleven minutes. |
| The judge of `test/promises` | A spell counts as told if that destination got a report with its labels, start and end, and it began before the recovery was over | As in the first row. |

Second reading: agreed, by reading. A listed spell must have the same labels, start and end, so none can go missing unseen, and W91's test still forbids a repeat. The judge does not ask whether a listed spell that had paged is resolved. Only the ruler's tests do.
No test had a range of over a minute, which [still pages falsely](../bugs/l374-a-long-range-over-lost-points.md).
