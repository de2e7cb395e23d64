# T1491: no page came between two mutes

Area: Rules and the pager

## How it showed

An outside test of the pager's fixes saw it once. An alert fired through a gap between two silences that was shorter than the lateness. Its page waited for the end of the second, however long that was.

## The cause

T1302's fix, 89dd33a4, held the page until the data had passed the end of the first silence. By then, the second muted it.

## The fix

89dd33a4 is undone. The cost is that [T1302](t1302-silences-were-off-by-the-lateness.md) is open again.

## The test

`TestAnAlertPagesInAShortGapBetweenTwoSilences` in `internal/ruler`.
