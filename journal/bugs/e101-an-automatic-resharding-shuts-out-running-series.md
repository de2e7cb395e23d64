# E101: the automatic resharding of a tenant on full nodes shuts out its running series

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it. A tenant filled three of four nodes of 256 MiB with 460,000 series, and the balancer widened it to relieve them. Over 95% of its running hosts then got only 503 `memory`, in one run for 23 minutes.

## The cause

The balancer acted at 75% of a node's memory, which is just where the node begins to refuse new series. A moved series is new to its partition, the new partitions were on the same full nodes, and the old copies stayed. The limits made an exception for moved series, but the memory did not.

## The fix

A resharding begins only where both copies fit, the nodes keep that room, and a series that has only moved is let in. [The design](../room-for-resharding.md) has the details.

## The tests

`TestReshardingsBeginExactlyWhereAllTheirCopiesFit` and `TestAWaitingReshardingHasItsPartitionsMovedToNodesWithRoom` in `internal/cluster/balancer`. `TestAReshardingRefusesNoRunningSeriesAndNoEstimateRejectsANewOne` in `internal/intake` fills the nodes at random, and `TestMovedSeriesWaitOnlyAtANodeThatWouldRunOutOfMemory` has the bound.
