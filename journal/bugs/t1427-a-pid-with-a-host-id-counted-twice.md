# T1427: the batched retry of a process without `host.name` counted twice

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it.

## How it showed

A resource with `process.pid` and `host.id` or `container.id` was repeated in one request, and counted twice.

## The cause

The fix of [A8](a8-deltas-count-twice-if-a-collector-batches.md) took only `host.name` for a pid's place.

## The fix

It takes all three.

## The tests

`TestTheBatchedRetryOfAProcessThatItsHostAndPidNameCountsOnce` in `test/cluster`.
