# An oracle that dropped a team's equal limit

`TestATeamsLimitIsNeverLooserThanTheOperators` expected a team's limit to vanish if it equalled the administrator's. That was the bug [T372](../bugs/t372-a-teams-limit-vanishes.md). It now expects the limit to outlast the administrator's raise.

## The second reader's verdict

An outside test of the fixes to teams' controls read it. Stricter about what is now promised: an equal limit must outlast the administrator's raise, and the checks of the ceiling and of the value in force are unchanged. But no test calls `OwnChanges` with `keepEqual=false` any more, which version 9 entries use, so the old oracle should stay as a second case.

The old oracle has since been restored as that second case.
