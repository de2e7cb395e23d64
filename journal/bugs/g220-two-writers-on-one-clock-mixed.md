# G220: two writers with the same timestamps took turns in their series

Area: Tenants, strangers and overload

## How it showed

An outside test of b448b4f7 found it. No release had it. Two counters stamped the same whole seconds, and which came first changed now and then. The second of each two values got 400, but the series switched its writer six times. A complete answer had an increase of 3,020,151 for 840.

## The cause

A point whose millisecond was taken went to the half that had it, and counted as no difference. So each change of order passed for a rollback. The first such point also met a sample whose value the leader did not know, and its writer passed for a mirror.

Once that was mended, the stored series kept to one writer, but a query still read six switches. Where the other writer comes first, the holder's samples are the ones that get 400, and the read filled those holes from the other half, as it does for a pair.

## The fix

The second millisecond with two values parts the writers, and any such millisecond ends their credit as mirrors. One alone may be a process and its successor.

A range now keeps to one writer: the most preferred that is running at its end. If that writer has a hole at the range's start, a rate reaches back to its last sample before, so it does not dip. A plain selector shows the newest sample of either, and its answer is marked. [The design](../second-writers-apart.md#writers-on-one-clock) has the options that lost.

## The tests

`TestWritersWithTheSameTimesSettleOnOne` in `internal/intake`, `TestARangeDoesNotAlternateBetweenWritersThatShareAClock` in `internal/query`, and `TestAQueryKeepsToOneOfTwoWritersWithTheSameTimes` in `test/cluster`.
