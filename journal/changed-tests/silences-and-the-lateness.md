# The test of silences and the lateness

`TestTheLatenessDoesNotChangeWhatAMuteCovers` in `internal/ruler` is marked as [T1302](../bugs/t1302-silences-were-off-by-the-lateness.md), since the fix that it came with, 89dd33a4, is undone. Its cases and assertions are as they were.

## The second reader's verdict

The cases and assertions are unchanged, and the mark is right for a bug that is open again. But it is less strict as a guard: one mark covers the whole table, and every case fails with the same words, so a case that passes today could break unseen. Marking only the cases that fail would mend that.
