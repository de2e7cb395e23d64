# G224: a resharding mixes two writers that had been told apart

Area: Tenants, strangers and overload

## How it showed

An outside test of b448b4f7 found it, and f5a61808 has it too. Two counters near 1,000,000 and near 0 had been stored apart. After `partitions=8`, the series itself had 1000023, 23 and 1000024, and its increase was 1,046,304 for 40.

## The cause

To its new partition the series is new, and a leader looks for a half only in its own shard.

## The fix

For five minutes after a series has moved, the intake asks its former partition whether the request's writer has a half there. If so it sets a bit in the writer's variant, which the new leader takes for a live half of its own. It asks only for metrics that the catalog has noted to have several writers, so other tenants pay nothing, which leaves [G431](g431-a-move-before-the-note-mixes-two-writers.md). If that partition does not answer, the request gets 503.

Starting every moved series out split would have given it to whichever writer came first, which is the wrong one half of the time. Reading the half by a query needs the replica label, which may be turned off.

## The test

`TestWritersStayApartThroughAResharding` in `internal/intake`.
