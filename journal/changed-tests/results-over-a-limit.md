# The tests of a rule's result that is over a limit

Two tests in `internal/ruler/rules` demanded the behaviour that was [T293](../bugs/t293-a-large-incident-paged-nobody.md).

| Test | Change | Why |
|---|---|---|
| Two cases of `TestAResultThatCannotBeKeptFailsItsRule` | Became `TestAResultThatIsTooLargeIsCutShortOrOwed`, with the same rules and data | They demanded that a result of over 8 MiB fails its rule. The new test still demands an error, that no more than 8 MiB is kept, and that the recording rule writes nothing. |
| `TestALimitIsTheRulesFaultOnlyIfItLasts` | Expects `over a limit: ` before the same error | The notice goes by that prefix. |

## The second reader's verdict

An outside test of the fixes read both. The old case of an alert was wrong, and that of a recorder is a change of policy. The new test is as strict, except that nothing had replaced the check of what the alert's case writes. It now requires one series of `ALERTS` for each alert that is kept. `TestALimitIsTheRulesFaultOnlyIfItLasts` changed only in its wording.
