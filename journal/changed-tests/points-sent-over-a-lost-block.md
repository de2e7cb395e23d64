# Points that are sent over a lost block

Three tests in `test/cluster/lost_block_slow_test.go` send a lost block's points again before it is given up, and then check that rules go on. They waited for 2xx.

Since [A1](../bugs/a1-a-second-value-is-acknowledged.md) that write gets 503: the block may be put back, and its values would then hide the acknowledged ones. The tests now demand that 503, with its reason.
All their later assertions stay, including that the points are read once the block is given up.
They send the points as backfill, as a restore does, since a refused live write would hold the tenant's alerts.

`TestARestoreBringsBackDeletedThingsUnlessItFillsInALostBlock` removes a block from the bucket after a first restore. That restore now leaves the block in the cache, so giving it up was rightly refused. The test now restarts the node, which empties the cache. Its assertions are the same.

## The second reader's verdict

An outside test of the fixes read the change, and did not run it. The old tests were wrong only in expecting 2xx. **The new ones were not as strict:** sending backfill hid T880, which now has a marked test with a live write.
