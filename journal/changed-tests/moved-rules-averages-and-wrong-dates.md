# Tests of moved rules, of averages in a gap and of wrong dates

| Test | It asserted | Now |
|---|---|---|
| `TestARepeatedResolutionSparesTheAlertOfARuleThatHasMoved` | That a rule which moves unchanged resolves and pages again, which is [E348](../bugs/e348-renaming-a-rule-file-resolves-its-alerts-and-pages-again.md) | The successor has another threshold, so there is still a resolution to repeat. The checks are the same |
| `TestAGapJoinsNoTwoBlips`, for `avg_over_time` alone | That the second blip pages by 900 s, while its range has an SDK's gap | By 920 s. The gap can move an average either way ([G148](../bugs/g148-a-restores-gap-pages-through-averages-and-offsets.md)), and leaves the range at 890 s. The check that no two blips are joined is the same |
| `TestOnlyAnAlertThatFiresForLackOfPointsIsHeld`, for `avg_over_time` alone | That an average is not held for an SDK's gap, which is G148 | That it is |
| `TestWhatWasRecordedUnderAFutureDateGivesWayToTheTrueValues`, which was marked | That such records are replaced | `TestWhatWasRecordedUnderAFutureDateIsMarked`: each record that differs is marked ([A14](../bugs/a14-what-rules-recorded-under-a-wrong-future.md)) |
| `TestAnEditDuringACutMarksNoWholeRecords`, which was marked | The rule oracle, without accepting any loss | `TestRulesGiveWhatPrometheusDoesOnCompleteData` is that test now. The name has gone to a short one on fake time |

## The second reader's verdict

By reading, the test of the moved rule is as strict, and the rule oracle is stricter, since it accepts no loss. `TestAGapJoinsNoTwoBlips` has **a looser limit**, by 20 s and for the average alone, which is the price of G148's fix. The row that now holds an average is as exact as before, and its old value asserted that bug. The test of wrong dates is **not as strict** as the marked one, since wrong records may stay if they are marked. It does demand all that the guarantees say, which never promised to replace them, and it checks that a later record is not marked.
