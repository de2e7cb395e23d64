# Senders in turns are refused

Five marked tests in `test/cluster` wanted two senders that take turns to get 2xx, and a series each. [That design doubled sums](../senders-that-take-turns.md), and [the one that replaced it](../one-writer.md) refuses one sender instead.

| Test | Now |
|---|---|
| `TestTheWorkersOfOneInstanceShareNoSeries`, `TestVersionsThatTakeTurnsShareNoSeries`, `TestBucketsThatTakeTurnsShareNoSeries`, `TestHiddenResourcesThatTakeTurnsShareNoSeries` | `TestOneOfTwoSendersInTurnsIsRefusedUntilASettingKeepsThemApart` has all four and scopes, on three nodes. It wants the 400 that names the setting, one true rate and a warning. After the setting it wants the old tests' rate of 2, from exactly two series. |
| `TestTwoSpellingsInSeparateRequestsShareNoSeries` | It wanted the second point refused, which would refuse every program that renames a metric. It now wants every point of one spelling refused after the third switch, and a warning. |
| `TestSendersInTurnsKeepTheirPointsAtTheLimitOfLabels` | Its senders report one counter, since two different ones are refused. It still wants all 20 points. |
| `TestASettingThatPartsTwoSendersEndsAllTheirFormerSeries` | It allows `conflicting_senders` before the setting. |
| `TestOddHistogramsAndDeltasAreStoredOrRefusedAndCanBeRead` | It writes a few series in every format by turns, and lists the refusals that it may get. `conflicting_senders` is now among them. |
| The end of the test of translated names in `agents_test.go` | It wanted a warning for the first change of spelling at one node. That warning is gone, and the tests above take its place. |

In `internal/shard`, `appendAndReadBack` stands for a leader, and now [compares old points first](../comparing-before-the-log.md), as a leader does. A retry of the first value is therefore no longer hidden by the refused one, so `conflictOracle.stored` reports a histogram by its count where it used to demand that there be none.

## The second reader's verdict

| Test | Verdict |
|---|---|
| The four that share no series | Agreed. They were marked, and demanded the design that was undone. The new test ends with their rate of 2, and adds the refusal, a true rate before it, and the warning |
| `TestTwoSpellingsInSeparateRequestsShareNoSeries` | Agreed. It was marked. It now allows three mixed points, which cannot be told from a renaming and its rollback, but fixes that number and demands the warning |
| `TestSendersInTurnsKeepTheirPointsAtTheLimitOfLabels` | Agreed. It is about the limit on labels, and its two counters would now be refused for another reason |
| `TestASettingThatPartsTwoSendersEndsAllTheirFormerSeries` | Agreed. Only that one refusal is allowed, and only before the setting |
| `TestOddHistogramsAndDeltasAreStoredOrRefusedAndCanBeRead` | Agreed. It allowed clear refusals before. Every format must still store something, and a retry of a stored request must still get its 2xx |
| The test of translated names, and `TestOldLabelsWarnJustWhereTwoResourcesBecomeOneSeries` | Agreed. They demanded a warning that one node guessed at. A single change of spelling now passes unremarked, as a renaming should |
| `appendAndReadBack` and `conflictOracle.stored` | Agreed. A histogram's count is now compared with what was acknowledged, so a refused histogram still fails the test |
