# W99: a rule's results stood still under a leader with an old catalog

Area: Rules and the pager

## How it showed

In an attack on [W81's fix](w81-a-failing-recorder-moves.md), which caused it, in the simulated world. A recording rule failed at cluster version 8. Its partition then had a leader that had yet to learn of the finalization, and the rule worked again.
Another rule of the metric was deleted in a gap. Their reader was held for five minutes, and a breach never paged.

## The cause

That leader wrote no results, so the state went on saying that the rule was failing.

## The fix

Results in the state show that the upgrade has been finalized, so every leader keeps up those that a rule already has.

## The test

`TestALeaderThatHasNotLearntOfTheFinalizationKeepsARulesResultsTrue`, in `internal/ruler`, misses its page without the fix.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader played the other side, a rule that begins to fail under such a leader. `TestALeaderThatHasNotLearntOfTheFinalizationSaysThatARuleHasBegunToFail` passes, and pages falsely without the fix. They also saw the first test fail without it.
By reading, the fix writes nothing before version 8, since only a leader that knew of it can have written a rule's first result. A rule that has had none gets none under such a leader, as before the finalization.
