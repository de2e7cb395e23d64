# A member's copy, and a deletion that is repeated

Date: 2027-01-10. Status: current.

| Test | Was | Is |
|---|---|---|
| `TestACopyThatStartedBeforeItsOriginalStops` | The copy of a member had neither `--join` nor `--cluster-id`, and a member now refuses to start so | It has the `--cluster-id`. The history and the checks are the same |
| `TestNothingIsRecordedFromPointsThatWereDeletedAfterTheBackup` | Marked for [U1500](../bugs/u1500-rules-record-points-that-a-restore-brought-back.md). It repeated the deletion as soon as that was allowed | It takes the manual's new step. The selector without a metric's name must be refused, and the one with it passes. The check of the records is the same |

## The second reader's verdict

| Test | Verdict |
|---|---|
| `TestACopyThatStartedBeforeItsOriginalStops` | Agreed. Without the flag the copy would stop for another reason, and the test would prove nothing. With it the copy runs, and must still be stopped for being one |
| `TestNothingIsRecordedFromPointsThatWereDeletedAfterTheBackup` | Agreed. It no longer falls back to deleting after the acceptance, and every record must still be 1. A deletion that named no metric must now be repeated with its metrics' names |
