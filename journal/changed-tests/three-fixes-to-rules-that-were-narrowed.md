# The tests of three fixes to rules that were narrowed

Each fix had caused a regression. None of these tests was in a release.

| Test | Change | Why |
|---|---|---|
| `TestARecorderThatIsTurnedToANewInputRecordsNoDefaultInItsPlace` | Two of its four expressions moved, unchanged, to a test that is marked as T900 | [T1100](../bugs/t1100-a-recorder-with-a-default-stopped.md) |
| `TestAReplayFillsInAllThatItsRangesRead` | Replaced by `TestAReplayLeavesOutTheRangesThatReachBeforeWhatIsRecorded`, which also allows no partial sum | It required points before `--from`: [T1101](../bugs/t1101-a-replay-doubled-the-past-before-from.md) |
| `TestMovedRulesGoOnWithTheSeriesOfPrometheus` | Marked as T144. Its checks of the warnings and of `diff` are in two unmarked tests | `apply` adds no labels: [T1103](../bugs/t1103-apply-copied-a-namesakes-label.md) |
| `TestWhichRulesGetTheLabelAndWhichAreNamed` | Now `TestWhichRulesAreNamed`. A rule whose stored series would split must be named | The same |

## The second reader's verdict

A second reader found that the marked tests of T900 and T144 keep their assertions, and that `TestWhichRulesAreNamed` is as strict about what is now promised, which is less: both false pages are known issues again. The replay's new test is stricter about `--from`, and still allows no partial sum. But it has dropped the rule `b offset 30m`, so no test of the replay has a reader that reaches before `--from` by an offset. Nor does it count the windows of `short` and `long`, so one right point of each would pass, where the old test required all eleven of its last rule; it is as strict only once both checks are back.

Both checks are back. The replay's test has the reader with `offset 30m`, and requires the count and the sum of all eleven windows of it and of both ranges.

A second reader found both checks back, so the replay's test is as strict as the old one. The reader with an offset must have no point after the short replay, and it and both ranges must have eleven windows with the right sum after the long one. The count of eight also pins which windows of `short` the first replay may leave out.

Another reader found both checks back: the reader with `offset 30m` must store nothing at first, and then all three readers must have eleven windows with the right sum. The test also counts the eight windows of `short` in the first replay. It is now as strict as the old one.
