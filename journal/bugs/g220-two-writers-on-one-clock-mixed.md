# G220: two writers with the same timestamps took turns in their series

Area: Tenants, strangers and overload

An outside test of b448b4f7 found it. No release had it.

## How it showed

Two counters stamped the same whole seconds, and which came first changed now and then. The second of each two values got 400, but the series switched its writer six times. A complete answer had an increase of 3,020,151 for 840.

## The cause

A point whose millisecond was taken went to the half that had it, and counted as no difference. So each change of order passed for a rollback. The first such point also met a sample whose value the leader did not know, and its writer passed for a mirror.

## The fix

The second millisecond with two values parts the writers, and any such millisecond ends their credit as mirrors. One alone may be a process and its successor.

## The test

`TestWritersWithTheSameTimesSettleOnOne` in `internal/intake`.
