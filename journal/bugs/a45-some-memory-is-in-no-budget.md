# A45: some memory is in no budget

Area: Tenants, strangers and overload

Harm: Crashes and hangs

Cause: Overload and stalls

**This bug is open.**

## Known issue

Some memory is in no budget: the copy of a dense series' newest samples that is read back to check a retried sample, the state of rules that lag behind their group, a pager's records of what it has sent (7 times the size of its alerts), and its routes (H30).

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: charge it. All tenants retry after an outage.

## What has been tried

Reading back was charged to its tenant's memory for queries, and read smaller parts where that had no room. It passed a test of the shard, but no outside test could try it, so it was left out. It also missed the copy of a head's stream, which does not shrink with the span that is read.

The batches that are read back at once are now [bounded over all tenants](../overloads-that-end.md#memory), by the node's memory. That bounds how many such copies there are, and not their size.

## The test

`TestReadingBackOnePointOfADenseHeadTakesNoMemoryUnasked` in `shard` is marked as expected to fail. Lanes, a pager's lists and routes have none.
