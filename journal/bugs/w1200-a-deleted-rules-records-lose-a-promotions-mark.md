# W1200: a deleted rule's records lose a promotion's mark

Area: Rules and the pager

Harm: Wrong answers

Cause: Recovery and standbys

**This bug is open.**

## Known issue

What a rule has recorded from a [promotion's gap](../../docs/regions.md#the-gap) is no longer marked once the rule is deleted or renamed. No test shows it yet.

## The cause

It was found by reading. `noteRecordsOfGap` asks the tenant's present rules which metrics are recorded, and how far they reach. A rule whose range is shortened ends its mark early in the same way. The tenant would have to keep the names and reaches from the promotion until the loss is accepted.
