# A moved rule of two servers

`TestAMoveNamesEachRuleThatWillDiffer` required a warning that a moved recording rule would lose its external label. Since the third fix of [T144](../bugs/t144-recorded-series-doubled-by-the-move.md) that rule keeps the label, so the warning would be false.

The test now stores the metric of a second server too, so that the rule still differs. Its assertions are the same. `TestTheReadersOfAMovedRulePageAsInPrometheusInAnyOrderAndAfterARestore` requires no warning, and one series, in the former case.

No second reader has checked this yet.
