# The tests that let a gap pass

[No alert stands on a young gap](../late-samples.md) any more. These tests asserted that some do.

| Test | It asserted | Now |
|---|---|---|
| `TestFleets`, for the alert `HotService`, which is `sum by (service) (max_over_time(load[10s])) > 0` | A page within 20 s, though another host of the service has just died. That host's samples could be late and negative, so the sum is not final | The page may take until that gap is confirmed, by the times that the hosts really measured, as those about missing data may. A spell that follows such a page may wait until that has been shown for its length. No other alert's limit, and no seed or workload, has changed. Without the allowance, 99% took 96 s |
| `TestAnAlertWhoseSeriesAreAllSilentWaitsToo` | That an average pages on a late host's last value | `TestTheLastValueBeforeAGapStartsNoAlert`: it does not, and does if the samples never come |
| `TestARuleWhoseAlertsStayAsTheyAreAsksForNoGaps` | That recorders and standing alerts ask for no gaps | `TestOnlyRulesWithAResultAskForGapsAndAllInOneQuery` has exact counts for both kinds |
| The scenario `batches` | 20 and 12 queries in a hold, and 1 and 6 after it | 23 and 18, and 3 and 9 |
| `TestAValueInALabelLeavesRoomForSendersAndOtherAlerts` | Nothing about gaps, but its series have one sample, and it needs windows at once | It has `confirm_seconds=0` |
| `TestAnAlertOnARangeOfRecordsGoesByThePointsThatHaveComeSince` | That records are audited after their gap was filled by *backfill* | The gap is filled by an ordinary late write, with the same checks. Records are audited only where such a write has reached, and the promise about late data does not cover backfill |
| The simulation's check of the order of windows | That each change of a group moves it on, pages early or redefines it | It may also raise the lane's `LookedAt`, and must then leave its windows as they are |

The ruler's fake engine no longer takes 20 s to count the series of a rule whose own expression crashes its sandbox.

## The second reader's verdict

- `HotService` has **a looser limit in a fault test**. It is narrow, and within the accepted price, but the plan also said that no fault test would get one.
- `TestTheLastValueBeforeAGapStartsNoAlert` is stricter: no expression may page falsely, and each must page if the samples stay away.
- The counts of queries allow more, which is the design's cost and no promise. They are exact.

The old limit was looked at again, and cannot be restored. A host of the service is silent, and the others' sum is over 0. If it is dead, the page is true. If it is 60 s late with a negative value, the page is false. The two look alike for those 60 s, and no sample of the host says that it cannot be negative.
The limit of 20 s still holds for that alert wherever no host of its service has a gap, and for `max` beside a dead host.

A later second reader judged the last three rows, by reading.

- `TestAValueInALabelLeavesRoomForSendersAndOtherAlerts` has the same checks, and is as strict about the limits. It no longer shows that they hold, or that the other alert fires, while gaps are confirmed, as they are by default.
- `TestAnAlertOnARangeOfRecordsGoesByThePointsThatHaveComeSince` is **not as strict**. Its workload changed because the system does less. Records whose gap was filled by backfill were audited, and can now start an alert. This test no longer has that case. The promise about late data did leave out backfill before. But R25 says, with no such exception, that an alert's recording rules are evaluated again.
- The order of windows is as strict. The new case wants `Next` and `Last` unchanged, so a window that is skipped or taken back still fails. No run is required to reach that case.

Another second reader judged the paragraph on the old limit, by reading. No limit of `TestFleets` has changed since 5805f5d4, so it is as strict as it was then. The two histories do look alike, and so no design gives both a page within 20 s and no false one. `HotService` still has **a looser limit** than it first had.
