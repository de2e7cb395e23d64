# W1200: a deleted rule's records lost a promotion's mark

Area: Rules and the pager

## How it showed

It was found by reading. What a rule had recorded from a [promotion's gap](../../docs/regions.md#the-gap) was no longer marked once the rule was deleted or renamed. A rule whose range was shortened ended its mark early.

## The cause

`noteRecordsOfGap` asked the tenant's present rules which metrics are recorded, and how far they reach.

## The fix

While the mark lasts, an edit first has the catalog note the name and the reach of each rule that it changes or deletes. If that fails, so does the edit. The mark goes by those notes and the present rules together, so a new rule that reads a deleted one's records reaches as far back as those do. The notes are copied with the tenant.

A rule that the old cluster got while they were apart had the same fault: its records were filled in with the gap, unmarked. The answer to a yield now names what the groups record that were edited since the copy ended.

| Option | Why not |
|---|---|
| Note all reaches at the promotion | It would parse 400,000 rules while the region is down, and miss a rule that is made and deleted afterwards |
| Keep the former groups' text | Each edit would add a group to the catalog, until somebody accepts the loss |
| Mark every metric after an edit | An edit a month later would mark a month of raw points |

A tenant's notes have 256 KiB, or about 4,000 names. Beyond that a reach is kept for any metric, which marks too much.

The old cluster does not know of the promotion until it yields. So the records of a rule that it both got and lost while they were apart were still filled in unmarked ([W2101](w2101-a-rule-that-came-and-went-during-a-cut.md)).

## The test

`TestRecordsOfAPromotionsGapStayMarkedWhenTheirRulesGo`, in `test/cluster`.
