# W17: a recording rule that was moved and relabelled counted its series twice for five minutes

Area: Rules and the pager

## How it showed

The [random edits](../edits-and-holds.md) found it, also without a hold. A recording group was renamed, and its rule got other labels then or soon after. `sum(peak)` was twice the truth for five minutes, and a join on it failed.

## The cause

When a rule goes, its series are not marked stale if another group records the metric, since that would leave a gap. So nobody ended those that the other group did not go on with.

## The fix

The group that loses the rule evaluates the other group's rules once, at its own last window, and marks stale the series that they do not give. A new group that begins behind the present keeps its first definition until the time when it was made. It so takes over the old group's series, and ends them itself after an edit.

## The tests

`TestARuleThatIsMovedAndRelabelledCountsNoSeriesTwice` and `TestAHoldChangesOnlyWhenAPageIsSent`, in `internal/ruler`. Both failed on the code from before the fix.

## What it cost

One more query for each metric that moves. An edit of a new group does not reach the windows before the group was made. The two groups can still overlap for one window, and for longer in a hold, which is [W18](w18-a-rule-moved-in-a-hold-overlaps.md).

## What failed first

Nothing.

## How it was attacked

A second reader moved the rule at random to new and running groups, in either order. With [W19](w19-an-edit-reaches-back-into-a-hold.md), the old series end at the new group's first window, so the two no longer overlap, and a new group no longer needs to keep its first definition.
