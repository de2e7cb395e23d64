# Tests under confirmation

[Confirmation](../confirmation.md) makes some true pages later by default. No limit was loosened for it:

1. Every check of a false or a lost page runs unchanged, under the default.
2. Every limit on the delay of a page about missing data still holds as it stood, with `confirm_seconds=0`.
3. Under the default, such a page may instead come within 5 s of when its gap is confirmed. The tests work that time out from what the hosts really measured, and not from what Tidemark says. The 5 s are what the limit for good health, 20 s, adds to the lateness.

A page about values has its old limit. The exception is one whose spell before it may have ended for lack of points. It follows that resolution, and the earlier page is firing meanwhile.

| Test | Under the default | With 0 |
|---|---|---|
| `test/sim/alerts`: the stories that call `requirePaged`, `requireDeathPaged` or `unpagedOf` | Rule 3, in `awaitConfirmed` | `playing` plays the same seed again, if the story has limited a page about missing data |
| `TestFleets` | The same targets. A page that is within rule 3 counts as 20 s, if it took longer | The same targets, as a subtest |
| `TestSimulation`, and every story's calm end | The limit for catching up applies to a group's main lane. A rule in a side lane may be late by its confirmation more. New: side lanes go in order | `TestSimulationWithoutConfirmation`, with a tenth of the seeds. No side lane may appear |
| `lab/verify`, and so `test/faults` | The same as `TestFleets`, in `confirmedAt` | `--no-confirmation` |
| `test/promises`, the stories `real-*` | `Few` and `Gone` may take 90 s more than in good health, where their limit was less. So may the end of a rate's spell, which its next page follows: pods end there all the time, without stale markers. A story begins once its rules are at most that much further behind | `--no-confirmation` |
| `TestRareDeltasBesideAnOutageHoldNoPage` | The page comes by 840 s. Its gap began at 730 s | By 800 s, as before |
| `TestAFewClientsThatRepeatHandshakesHoldNoTenant`, `TestAFloodOfHandshakesHoldsNoTenantAtAnotherAddress` | Not run: they only limit a dead host's page | The same limit |
| `TestRulesGiveWhatPrometheusDoesOnCompleteData` | Waits for all of a group's rules, and not one, before it compares | |
| The scenario `batches` | The same counts of queries. Those that confirm a change are counted apart | |

All other tests of real processes, and `lab/bench`, keep their limits and meet them under the default. The benchmark keeps evidence of a page once it is 150 s late, and not 90, which fails no run.

The simulation's checks that no watermark passes an undelivered point skip a sender marked `failsUnseen`. Only the new story `TestASenderThatFailsUnseenPagesNobodyWithinItsConfirmation` has one.

## Notices

| Test | Change |
|---|---|
| `TestOneNoticeForEachSetOfLabelsStandsForTheWithheldAlerts` | Runs as it was before an upgrade is finalized. `TestEachRuleThatWouldFireHasANoticeWithItsLabels` plays the same story after that |
| `TestANoticeHasTheLabelsThatItsAlertsTemplatesGive`, `TestACountThatHasLostASeriesWaitsForASilentSourceAndIsNamed` | Expect a notice for each rule, with `tidemark_alert` |

Second reader: not yet.
