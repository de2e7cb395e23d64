# W2101: the records of a rule that came and went during a cut were not marked

Area: Rules and the pager

## How it showed

It was what [W1200](w1200-a-deleted-rules-records-lose-a-promotions-mark.md) had left, and was found by reading. If a rule was both created and deleted at the old cluster while that was cut apart from a [promoted one](../../docs/regions.md#the-gap), its records were filled in without a mark.

## The cause

The old cluster does not know of the promotion until it yields, so it noted nothing as the rule went, and the new one never had the rule.

## The fix

A cluster that is followed cannot tell a cut from a promotion. So before any edit that changes or deletes a rule, it has the catalog note the metric, its reach and the time. The answer to a yield names those since the copy ended. That also covers a range that was lengthened and shortened again.

It costs such an edit one more change of the catalog, and the first one a parse of the tenant's groups. That was not measured. Writes and queries do nothing more.

The notes have 16 KiB a tenant, or about 200 metrics. Beyond that the oldest become one for any metric. So raw series are marked too only if over 200 metrics lose a rule in a cut, or in the minute before it.

| Option | Why not |
|---|---|
| Keep only the time and the longest reach of the last edit | One edit in a cut would mark every raw series until the loss is accepted |
| Note edits only while the standby is silent | A promotion can come between two rounds |
| Drop the notes that a standby has confirmed | There may be several standbys, and the bound is needed anyway |

## The tests

`TestRecordsOfARuleThatCameAndWentDuringACutAreMarked` in `test/cluster`, and `TestRetiredRulesStayBoundedAndCoverEveryEdit` in `internal/tenant`.
