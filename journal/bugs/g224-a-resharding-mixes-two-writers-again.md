# G224: a resharding mixes two writers that had been told apart

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open.**

## Known issue

If a series that has two senders moves in a resharding, their first switch is mixed again, so a rate spikes once. Answers and rules warn with `rejected:`.

## How it showed

An outside test of b448b4f7 found it, and f5a61808 has it too. Two counters near 1,000,000 and near 0 had been stored apart. After `partitions=8`, the series itself had 1000023, 23 and 1000024, and its increase was 1,046,304 for 40.

## The cause

To its new partition the series is new, and a leader looks for a half only in its own shard.

## What was considered

A moved series could start out split, but whichever writer came first would hold it, which is the wrong one half of the time. The new leader must be told the holder by the former one. That has not been built. `TestWritersStayApartThroughAResharding` in `internal/intake` is marked as expected to fail.
