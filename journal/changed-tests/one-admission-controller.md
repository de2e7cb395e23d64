# The tests of the loops that one controller replaced

[The controller](../admission.md) goes by a new input, the delay, and the tests that named the old windows' sizes could not stay as they were.

| Test | Change | Why |
|---|---|---|
| The machine of the tests in `internal/scheduler` | Also has a delay: 100 ms times the sixth power of its pressure. In the mill it is a quarter of the time that the writes which are ready need, or 100 ms under a noise of 100%. | It had none. With only the power, the mill's delay jumped between 0 and 100 ms, and `TestAnOverloadWaitsOutsideAndFallsOnThoseWhoBroughtIt` had a write of 12 ticks where it allows 9. No load or limit of a test of writes has changed. |
| `TestQueriesStartFewAtATimeOnlyWhileProcessorsAreShort` | Another tenant waits not at all, where it waited 40 ms. It also counts the queries that start. | A tenant now holds only half of a window. |
| `TestABacklogOfGroupsStartsFewAtATimeAndHoldsUpNobodyElse` | 4 groups start and not 8, and another tenant's waits not at all. **All 500 must start within 3 s at a delay of 5 ms, and no longer in an overload.** | In an overload, live writes go first. |
| `TestRulesThatCatchUpLeaveABusyMachineToOthers` | Its rules ask to be admitted, as the ruler's do. **They get 1 core of 8, where they got 0.3 to 0.9.** | All rules together are no longer paced by what was usual, which kept them from catching up. One core is the guarantee of old windows. `TestManyTenantsLargeRulesLeaveABusyMachineToOthers` is new. |
| "An intake that cannot read its requests for long is lost", in `internal/heartbeat/testdata/scenarios/unseen-senders` | It is starved for 25 s and not 10. | It is now meant to go on serving for 15 s. Three new scenarios have the watermark stay behind meanwhile, also if it dies. |

Second reading: agreed, with one assertion added.
The test of a backlog had ceased to show that groups start at all during an overload, which is still promised. It now requires the guarantee's pace there. Its other changes are stricter.
Rules that catch up are held to their documented guarantee within 1%, and a small query still waits for none of them. The scenario of the intake keeps its outcome at the new bound, and the new ones keep the watermark behind the unread request before it.
