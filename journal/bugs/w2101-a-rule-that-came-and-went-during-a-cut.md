# W2101: the records of a rule that came and went during a cut are not marked

Area: Rules and the pager

Harm: Wrong answers

Cause: Recovery and standbys

**This bug is open.** It is what [W1200](w1200-a-deleted-rules-records-lose-a-promotions-mark.md) has left, and was found by reading.

## Known issue

If a rule is both created and deleted at the old cluster while that is cut apart from a [promoted one](../../docs/regions.md#the-gap), its records are filled in without a mark. No test shows it yet.

## The cause

The old cluster does not know of the promotion until it yields, so it notes nothing as the rule goes, and the new one never had the rule.
