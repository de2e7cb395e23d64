# The tests of expressions that got plans

Many tests reached Prometheus's engine by an expression that had no plan. Sorts, scalars, `label_join`, `count_values`, `@ end()` and counts of histograms now have plans, so those tests needed other expressions. No fault, limit, timing or seed changed.

The second reader read the diff, and looked at the path that the engine reports for expressions of the new forms.

| Test | Change | Second reading |
|---|---|---|
| `TestABatchAnswersTheQueriesThatItCan` | `count(2 * native)` and `+sort(…)` | As strict. It still asserts which queries leave the batch. |
| `requireSum`, and the tests of a resharding, of lagging series and of filters | More expressions | Stricter. `+sort(sum(up))` is mixed, and `sum(sort(up))` raw. |
| `requireValue` of pairs, and `TestAGraphThatNeedsTheEngineAgreesWithItsRules` | A `+` before the sort | As strict. Both reach the engine. |
| `"engine"` in `test/promises/load.py` | Multiplies by `min_of(1, 1)` | As strict. It is mixed, and the judge expects the same values. |
| `TestQueriesThatMakeTheirOwnDataRunOutOfMemory` | `+sort`, and a case of `label_join` | **Weaker, and mended.** Its case of `count_values` had got a plan unnoticed. It now runs both ways. |
| `TestAPairsDeltasAreAddedUpOnce` | None | **Weaker, and mended.** With a plan for `@ end()`, no case reached the engine. Each now runs both ways. |
| `TestPrometheusCorpus` | The floor of mixed cases fell from 100 to 25 | **Weaker, and undone.** 286 cases are mixed. |

The other changes in `internal/query` add cases or touch benchmarks.
