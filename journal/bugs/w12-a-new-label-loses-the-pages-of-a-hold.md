# W12: changing an alert's labels during a hold lost the pages of the hold

Area: Rules and the pager

## How it showed

A host breached for 60 s in an outage, and the group got a label before that ended. The breach never paged.

## The cause

A rule is known by its name and labels. The old rule was dropped with its windows, and the new one judged no time before the edit.

## The fix

The rule state now knows the name of each alerting rule. A new rule takes over the start of a dropped one of the same name.

## The tests

`TestALabelThatIsAddedDuringAHoldLosesNoPage`, in `internal/ruler`, is the case that showed the bug. It failed on the code from before the fix.

## What it cost

Two new fields, at cluster version 3. A group has its names only once it has been sent at that version. A breach that had paged early pages again with the new labels.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case that showed the bug again, and it passed. A renamed group and a changed expression still lost their pages, which is [W19](w19-an-edit-reaches-back-into-a-hold.md). Since that fix, this one serves only where the catalog keeps no revision. The test runs both ways.
