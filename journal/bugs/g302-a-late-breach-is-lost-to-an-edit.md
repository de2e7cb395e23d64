# G302: a late breach never pages if its rule is changed, renamed or moved in the next minutes

Area: Late data

Harm: Lost pages

Cause: Senders that fail unseen

**A part of this bug is open.**

## Known issue

A breach among late samples never pages if it is over, and its rule is changed, renamed or moved while those samples are still on their way.

## How it showed

An outside test of 5805f5d4 found it, in 2 of 2 runs, and its control passed. A host's breach came 60 s late, and 30 s after that its rule got a label, a new name or another group. Nobody was paged.

## The cause

A look knows only the present revision, and comes two to four minutes after the samples.

## The fix

A revision has a last look at its changed rules before it gives way. It cannot wait for the late writes to cease, so it checks each alert's own gaps, as a window does.

Samples that come after that have no rule to judge them. To keep each old revision for `confirm_seconds` would cover most, but its lane could then not go on with the new one, or would need two states.

## The test

`TestALateBreachPagesThoughItsRuleIsEditedAfterItsPointsHaveCome` and `TestALastLookPagesForNoHalfOfABacklog`. `TestALateBreachPagesThoughItsRuleIsEditedWhileItsPointsAreOnTheirWay` is an expected failure.
