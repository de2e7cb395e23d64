# A45: some memory is in no budget

Area: Tenants, strangers and overload

Harm: Crashes and hangs

Cause: Overload and stalls

**This bug is open.**

## Known issue

The state of rules that lag behind their group is in no budget. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: charge it. All tenants retry after an outage.

## What has been tried

Reading back was charged to its tenant's memory for queries, and read smaller parts where that had no room. It passed a test of the shard, but no outside test could try it, so it was left out. It also missed the copy of a head's stream, which does not shrink with the span that is read.

The batches that are read back at once are now [bounded over all tenants](../overloads-that-end.md#memory), by the node's memory. That bounds how many such copies there are, and not their size.

## What has been fixed

A read-back or a seal now copies only those segments of a dense series that have a point in its span, and counts them towards its 32 MiB. So a shorter span takes less. `TestReadingBackOnePointOfADenseHeadTakesNoMemoryUnasked` in `shard` was marked as expected to fail, and passes.
`TestAStreamWithinASpanHasItsPointsAndFewOthers` in `head` compares such copies with plain lists.

Selecting series [takes a budget as a parameter](../a-budget-is-a-parameter.md).

The review also named two things that were bounded already, by a reading of the code. A pager's records count towards its memory, and [their lists](../fourth-attack.md#a-records-list) are about as large as its alerts. Routes went with cluster version 9.
