# What a restore does to records after a recovery

The second fix of [T233](../bugs/t233-records-of-lost-time.md) has a restore replace provisional records, where it used to name them and exit with 3.

| Test | Change |
|---|---|
| The two that were marked for T233 | They expect exit 0, as their comment had said that they would. Their comparison is unchanged. |
| `TestARestoreKeepsWhatRulesRecordedAndTheManualsStepsMendIt` | It required that the wrong records outlast a restore. It now edits the group first, which is when they must, and requires that of all records up to the edit. |

## The second reader's verdict

None yet.
