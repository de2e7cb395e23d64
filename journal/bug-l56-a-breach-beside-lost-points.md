# L56: a short breach beside points that a recovery has lost never pages

**This bug is open.** The fix of [L55](bug-l55-a-recovery-leaves-short-answers.md) brought it.

## How it showed

A recovery lost a minute of a host's points. Half a minute later the host breached `load > 5` for a minute, and all those points arrived. No page came.

## The cause

An alert is withheld while its rule may read a gap that lost points explain. Nothing says how old the point is that an instant selector has used, so that lasts two minutes beyond the gap, and up to a sixteenth of the span more. A window is judged only once.
A series that was lost altogether shows no gap. So a rule that pages for an absence, and any rule of a partition that was reset, is withheld for the whole span. So is a total of which one series stopped in the span, and every reader of a recording rule that is in doubt.

## Why it is open

A first form of the fix withheld from the first gap to the recovery, and was narrowed to this. For an absence in the span no fix is possible, since it looks just like lost points.
For a threshold, one is left to try: let an alert fire if the points that are there prove it. The fix stays meanwhile. Without it every host of the span may page falsely, and a breach that lasts still pages.

## The tests

`TestAShortBreachSoonAfterLostPointsPages` in `ruler` shows it, and is marked as expected to fail.

## How it was attacked

No second reader has attacked it yet.
