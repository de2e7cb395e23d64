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
| `TestAFewClientsThatRepeatHandshakesHoldNoTenant`, `TestAFloodOfHandshakesHoldsNoTenantAtAnotherAddress` | A second tenant, whose page may take 90 s more | The same limit |
| `TestRulesGiveWhatPrometheusDoesOnCompleteData` | Waits for all of a group's rules, and not one, before it compares | |
| The scenario `batches` | The same counts of queries. Those that confirm a change are counted apart | |

All other tests of real processes, and `lab/bench`, keep their limits and meet them under the default. The benchmark keeps evidence of a page once it is 150 s late, and not 90, which fails no run.

The simulation's checks that no watermark passes an undelivered point skip a sender marked `failsUnseen`. Only the new story `TestASenderThatFailsUnseenPagesNobodyWithinItsConfirmation` has one.

## Notices

| Test | Change |
|---|---|
| `TestOneNoticeForEachSetOfLabelsStandsForTheWithheldAlerts` | Runs as it was before an upgrade is finalized. `TestEachRuleThatWouldFireHasANoticeWithItsLabels` plays the same story after that |
| `TestANoticeHasTheLabelsThatItsAlertsTemplatesGive`, `TestACountThatHasLostASeriesWaitsForASilentSourceAndIsNamed` | Expect a notice for each rule, with `tidemark_alert` |

## The second reader's verdict

Agreed, after the three changes below. The checks of false and missed pages in `test/sim/alerts` and `lab/verify` are untouched, and no harness sets `confirm_seconds` to 0 for all its tests. Rule 3 is worked out from the hosts' own scrapes, and gives nothing for a series that ended with a stale marker.

| Test | Verdict |
|---|---|
| The stories that limit a page | **Was less strict.** A page about values could get rule 3's time after an earlier spell, and its story was not then played with 0. It now is |
| Every story's calm end | **Was less strict.** A side lane was first looked at once all alerts had ended, which gave it that time too. It is now also looked at as soon as the main lanes have caught up |
| The two floods of handshakes | **Was less strict.** They are also the check that a flood loses no page, and did not run under the default. Each now has a second tenant with the default, whose limit is 90 s longer. In one run the pages came after 9.6 and 95.2 s |
| `TestFleets` | Agreed. The whole target holds with 0 on the same seeds, and under the default only a page that came within 5 s of its confirmation is excused |
| `TestSimulation` | Agreed. A rule without a side lane has the old limit on every seed, and one with a side lane has only its confirmation more |
| `lab/verify` | Agreed. `test/faults` runs at five times the speed, where it never judged a target, so nothing there has changed. The targets at true speed are run by hand, with and without the flag |
| `test/promises` | Agreed. It counts from the window and not from the gap, so it allows the rule's range more than rule 3 would. A rate's page gets more time only within 117 s of its last spell's end, though without asking whether a gap ended that. The old limits need `--no-confirmation`, which `make check-promises` does not give |
| `TestRareDeltasBesideAnOutageHoldNoPage` | Agreed. 840 s is 730, 105 and 5 |
| `TestRulesGiveWhatPrometheusDoesOnCompleteData` | Agreed. The comparison is the same, and the wait only adds to it |
| The scenario `batches` | Agreed. Both counts are exact |
| The notices | Agreed. They name each rule, and still count the notices and their resolutions |
| The benchmark's evidence | Agreed. It decides only when a diagnosis is saved |
