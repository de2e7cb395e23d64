# G220: two writers with the same timestamps took turns in their series

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open.**

## Known issue

If two senders of a series use the same timestamps, and which comes first varies, its values alternate between theirs, though its rate is one sender's. The later of each two gets 400.

## How it showed

An outside test of b448b4f7 found it. No release had it. Two counters stamped the same whole seconds, and which came first changed now and then. The second of each two values got 400, but the series switched its writer six times. A complete answer had an increase of 3,020,151 for 840.

## The cause

A point whose millisecond was taken went to the half that had it, and counted as no difference. So each change of order passed for a rollback. The first such point also met a sample whose value the leader did not know, and its writer passed for a mirror.

## What was considered

The rate is fixed: the second millisecond with two values parts the writers, and any such millisecond ends their credit as mirrors. One alone may be a process and its successor. `TestWritersWithTheSameTimesSettleOnOne` in `internal/intake` shows that the stored series then keeps to one writer, and the outside test reads an increase of 847.

But it still reads six switches among the raw samples. Where the other writer comes first, the holder's samples are the ones that get 400, and a query presumably fills that gap from the half that is stored apart. Storing both values would close the gap, but the second of two values must be refused.
