# A40: the usage series have a gap after an outage, so `absent` on them pages

Area: Rules and the pager

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: treat it as an SDK's gap.

## The cause

The usage series are written every 15 s, and a write that fails is not tried again. So they drop points as an SDK does. But they have no source that could say so.

## The fix

A series without a source whose name begins with `tidemark_tenant_` has its gaps judged as an SDK's are. Giving them a source would have made them count among the tenant's senders.

## The test

`TestOnlyTheUsageSeriesAmongThoseWithoutASourceDropPoints`, and `TestTheGapThatAnOutageLeavesInTheUsageSeriesIsListedAndNotPaged`, which kills a real node. With a retry horizon of 8 s that paged, since the next point had not come when the hold ended. As for an SDK, the horizon must exceed the interval, which the default does.
