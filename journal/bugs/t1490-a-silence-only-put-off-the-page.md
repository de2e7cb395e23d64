# T1490: a silence only put off the page

Area: Rules and the pager

## How it showed

An outside test of the pager's fixes saw it once. An alert that was listed as active was silenced by hand in its `group_wait`. Its data had ended less than a lateness before. It paged when the silence ended.

## The cause

T1302's fix, 89dd33a4, let a new silence count only if it was in force at the alert's end in the data. A user cannot see that end for a lateness.

## The fix

89dd33a4 is undone. The cost is that [T1302](t1302-silences-were-off-by-the-lateness.md) is open again.

## The test

`TestSilencingAnAlertWhoseEndIsOnItsWayLeavesNoPageForLater` in `internal/ruler`.
