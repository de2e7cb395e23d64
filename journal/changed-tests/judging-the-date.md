# The tests of a verdict for each sender

[The cluster now judges its date once](../judging-the-date.md), and a `clock_ahead` holds the watermark.

| Test | Change | Why |
|---|---|---|
| `TestNoWrongClockOfTheNodeCostsASenderAPoint` | Replaced by three tests of backlogs on slow nodes, by K22's test, and by two that assert limits | **This is less strict.** It demanded an hour's wait for a sender that has only points from the future, even beside a sender that agrees with the node. A relay with a fast agent sends the same, so it demanded K371. |
| `TestAFastAgentDelaysASharedQueueOnceAtMost` | Replaced by `TestFastAgentsNeverStopARelayWhileOtherSendersKeepPace` and `TestFastAgentsStopTheOnlyRelayForMinutesAtMost` | It allowed 65 minutes. These allow none and ten, with more intakes and more fast agents. |
| `TestASenderThatIsFarAheadLosesOneMinuteInEachLongestWait` | Became `TestASlowClusterWithoutWitnessesRejectsOnceAndThenWaitsForAnHour` | It asserts the new limit. Its first draft allowed one glance for the whole cluster, and now allows one for each intake. |
| `TestABacklogThatIsSpreadOverSlowNodesLosesNoPoint` | Lost its mark. The intakes can ask each other | It also has up to 20 senders, and runs for an hour. |
| `TestASenderWithAFastClockIsDelayedAndHoldsNothing` | Renamed. It demands the hold, and its end | The lack of a hold was K371. |
| `TestAnAgentWhoseClockJumpsAheadWithholdsNoAlert` | Has a second tenant, whose clock is right | A cluster's only sender cannot be told from a node whose clock stood still. `TestAJumpOfTheClustersOnlySenderIsAwaited` has the old history. |
| `TestAPointFromTheFutureIsRejectedOnceItsSenderShowsASecondClock` | Renamed | It is otherwise the same. |

Second reading: agreed, with two tests added. The old test's sender beside a local agent cannot be served together with K371's relay, so dropping that demand is right, and the other rows are as strict or stricter.
But the old test let a backlog go in pieces between another sender's requests. The replacements sent each backlog whole, and suspended only a cluster of one node. That hid [K503](../bugs/k503-a-late-backlog-vouches-for-a-slow-clock.md) and K372's remainder.
`TestALateBacklogCostsTheSendersThatWaitNoPoint` and `TestABacklogThatRunsPastSuspendedNodesLosesNoPoint` demand those again. The bursts of `TestBurstsThatAreAheadDoNotKeepUpADoubtForEver` now cover every minute, since steady ones no longer raise the doubt that it bounds. A third reader agrees with that reason, and did not run the old bursts.
