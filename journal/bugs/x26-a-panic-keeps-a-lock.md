# X26: a panic that was recovered from could keep a lock for good

Area: Tenants, strangers and overload

## How it showed

A second reader of [X19](x19-a-crash-repeats-itself.md) put a panic into a seal while it lists a tenant's series. The node went on, and the shard stayed locked, so that its log could never have been applied again. A tenant's index stayed locked in the same way. So did the queue through which all rule groups of a partition commit, after a panic while one group's operation was encoded. A crash would have let another node take over.

## The cause

Work that is guarded must release its locks by `defer`, and these three did not. The index's was open to this before, since queries have always recovered from panics.

## The fix

They do now. The other locks that are released without `defer` in `shard`, `ruler`, `pager`, `query` and `intake` were listed and skimmed. Those that guarded work takes mostly copy a few fields, and were left alone. So, at first, were the index's listings and the reading of its lists.

## The tests

`TestASealThatPanicsWhileItListsSeriesReleasesTheShard` in `shard`, `TestAReaderThatPanicsReleasesTheIndex` in `shard/index` and `TestAnOperationThatPanicsAsItIsEncodedStopsNoOtherGroup` in `ruler` are the first cases. Each found the lock held without the fix.

## What it cost

One deferred call for each stride of series, which was not timed.

## What failed first

Nothing.

## How it was attacked

A second reader put panics into the index's listings and lists, which this fix had left. That is [X28](x28-an-index-listing-keeps-its-lock.md), and is fixed. They did not go through the other packages' locks again.
