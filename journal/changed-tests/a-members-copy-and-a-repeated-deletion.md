# A member's copy, and a deletion that is repeated

Date: 2027-01-10. Status: current.

| Test | Was | Is |
|---|---|---|
| `TestACopyThatStartedBeforeItsOriginalStops` | The copy of a member had neither `--join` nor `--cluster-id`, and a member now refuses to start so | It has the `--cluster-id`. The history and the checks are the same |
| `TestNothingIsRecordedFromPointsThatWereDeletedAfterTheBackup` | Marked for [U1500](../bugs/u1500-rules-record-points-that-a-restore-brought-back.md). It repeated the deletion as soon as that was allowed | It takes the manual's new step. The selector without a metric's name must be refused, and the one with it passes. The check of the records is the same |

Second reader: not yet.
