# The marked tests of W23 and C9

| Test | Change | Why |
|---|---|---|
| `TestALatePageOutlastsALongGroupIntervalBehindAProxy` | Lost its mark. Its tenant sets `alertmanager_wait_seconds` | Without that it contradicts the first case of `TestALatePageIsShownForAsLongAsItsAlertmanagersRoutesNeed`, which asserts the limit. |
| `TestALatePageOutlastsALongGroupIntervalThoughItsStatusIsBackOnlyAfterItsEnd` | Became `...IfItsStatusHasAnsweredOnce`. The long turn is demanded if the status answered in the first minute. The old history now asserts the limit | Until the breach ends, that history is the one of `TestAPageThatBeganLateDoesNotOutlastItsSilenceWhileItsRoutesAreAskedFor`, which forbids a wait. |
| W23's other two | Lost their marks | They pass. |
| C9's three, in `internal/heartbeat` | The same steps now assert the limit | [Its page](../bugs/c9-a-silence-after-a-step-of-all-clocks.md#what-is-left) gives, for each, an equal history that needs the opposite. |

Second reading: agreed, by reading. Each old test demanded what an equal history forbids, and that history is kept to assert the limit. C9's three post no silence, so the side that must mute at once rests on the two tests in `test/cluster`.
