# The test of silences and the lateness

`TestTheLatenessDoesNotChangeWhatAMuteCovers` in `internal/ruler` is marked as [T1302](../bugs/t1302-silences-were-off-by-the-lateness.md), since the fix that it came with, 89dd33a4, is undone. Its cases and assertions are as they were.
