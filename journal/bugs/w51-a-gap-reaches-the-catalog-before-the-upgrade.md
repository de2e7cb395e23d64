# W51: a gap could be written to the catalog before the upgrade was finalized

Area: Rules and the pager

## How it showed

We found it by reading [W44's fix](w44-a-gap-is-forgotten.md), and have not seen it in a cluster. A node of the last release cannot decode such a change.

## The cause

The gap of a retired rule was handed to the catalog whatever the cluster version, in the belief that only a Define of version 5 leaves one. But which old rules finish what they have recorded ahead depends on the tenant's other groups.
If those change after the Define, a new leader can evaluate a retired rule, and give it a gap.

## The fix

Only the cluster version decides.

## The test

`TestTheGapOfARetiredRuleReachesTheCatalogOnlyByTheClusterVersion` in `ruler` failed before. It does not go the way above: it has a Define keep the gap, and then lowers the version.

## What it cost

A new leader that has not yet heard of the finalization forgets such a gap, as every node did a moment before.
In the rare case above, a replica of this release keeps the retired rule until the group's next edit, where one of the last release drops it with its last series. The rule then has no alerts and no series.

## What failed first

Nothing.

## How it was attacked

A second reader undid it, and the test failed. They found by reading that one place sends gaps to the catalog, and that it asks the cluster version first. They ran no cluster of mixed releases.
