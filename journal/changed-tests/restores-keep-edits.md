# The tests in which a restore undid an edit

A restore used to replace whatever had been edited since its backup, which was [T408](../bugs/t408-restore-undid-later-edits.md). It now does so only with `--replace`. Three tests edit something after the backup and expect the backup's back. Each has gained that flag in one command, and keeps all its assertions.

| Test | What it edits |
|---|---|
| `TestARestoreReplacesATenantsSettings` | Two settings |
| `TestARestoreBringsBackNoRetentionRuleThatWouldDeletePoints` | The retention rules |
| The test of the pager's commands and backup, in `pager_test.go` | The pager of a later tenant of the name |

`restore_edits_slow_test.go` asserts what happens without the flag.

`TestARestoreGoesOnPastWhatTheClusterRefuses` has its two restores in the other order, with the same assertions. A group that the cluster has already is no longer sent, since that could undo an edit of that moment, and so it could not be refused.

The nodes of `TestAnArchiveIsTakenOnlyFromTheSameCluster` now send their cluster's ID inside a real archive, since anything else is [refused as cut](../bugs/t640-a-cut-archive-passed.md). It asserts the same ID.

`TestAReplayFillsInChainedRulesUpToTheLiveOnes` creates its reading group before `rules apply`, which [now loads recorders first](../bugs/t648-readers-before-recorders.md). That had swapped the groups' phases, and moved the alert by a second. Its assertions are the same.

## The second reader's verdict

An outside test of the fixes read the six. It found four as strict as they were, and two slightly weaker. Both cases have since been put back.

- `TestARestoreBringsBackNoRetentionRuleThatWouldDeletePoints` checked D25's case of a whole cluster only with `--replace`. It now restores without the flag first.
- The pager's test no longer covered a later tenant of the name without the flag. It now runs both ways. Without the flag that tenant's pager stays and is named, and the backup's comes once it is deleted.
