# The tests of a leap's trial, and of the grace for short stops

Date: 2027-01-10. Status: current.

[Each source now confirms a leap](../each-source-confirms-a-leap.md) for itself, by what the partitions have stored. And no stop of over a minute counts towards a point's age ([K19](../bugs/k19-wrong-date-that-nobody-contradicts.md)).

| Test | Change | Why |
|---|---|---|
| `TestABacklogThroughATrueStopConfirmsTheDateForATenantThatIsAlwaysLate` | Replaced by `TestATenantThatIsAlwaysLateConfirmsATrueStopAtOnce` | Its tenant was on time before the stop and ten minutes late after it, and another tenant's backlog had to confirm the date for it. That demand is T1223. The new tenant is late before too. It has the same limit of 30 s, from the second minute on and not only at the tenth, needs no other tenant, and must have no answer marked |
| The test cluster of `internal/heartbeat` | An accepted point is also stored in the partitions, and `checkPresent` also asks them, as a node does | The trial has moved from the intake to the partitions. No story, time or limit changed |
| `TestNodesThatRestartAheadKeepTheTrueTimeOrMarkTheirAnswers`, marked as A33 | Merged into `TestNoClocksOutvoteTheSenders` | That has the same seeds and now the same demand, also for clocks that are three minutes ahead |
| `TestShortOutagesPutOffNoExpiryUntilTheyAddUp` | Replaced by `TestNoOutageCountsTowardsAnAge` | It asserted the grace, which was K19 |
| The other tests that allowed for `timeline.Grace` | Allow for nothing | They are stricter by 15 minutes |

## The second reader's verdict

| Test | Verdict |
|---|---|
| `TestABacklogThroughATrueStopConfirmsTheDateForATenantThatIsAlwaysLate` | Agreed. Its tenant was not always late, and the test demanded that another tenant speak for it. That history now has pages ten minutes later, as [the twins](../each-source-confirms-a-leap.md#what-cannot-be-told-apart) say. The limit is the same, and is checked more often |
| The test cluster | Agreed. It does what a partition and a node do |
| `TestNodesThatRestartAheadKeepTheTrueTimeOrMarkTheirAnswers` | Agreed, and stricter. The seeds are the same, and the exception for fast clocks is gone. The other marked tests of A33, T1223 and K19 have moved, and lost their marks |
| `TestShortOutagesPutOffNoExpiryUntilTheyAddUp`, and those that allowed for the grace | Agreed, and stricter |
