# T340: two small writes of one tenant crash a majority of the nodes

Area: Tenants, strangers and overload

An outside test of clients found it, on real processes.

## How it showed

A tenant sent two deltas of an exponential histogram for one millisecond, one of them with the offset -2³¹. Then it sent a number for that millisecond.
The leader exited with "index out of range". The intake sent the batch on to the next leader, which exited too, and other tenants got 503.

## The cause

To compare the number, the leader added the deltas up, and Prometheus's arithmetic overflowed. That half is [A76](a76-bucket-indexes-that-overflow.md).
The other half is that reading back ran in a goroutine of its own. The recovery around a call's handler covers no goroutine that the handler starts.

**The rule:** a panic in work on a tenant's data fails that work, and nothing else.

## The fix

`crashguard.Catch` turns a panic into an error. `Guard.Run` now rests on it, and so does the new `Guard.Contain`, which counts and logs a panic under its tenant's name.

- In `intake/forward`, every goroutine that works on batches starts through `workOn`. It gives back their memory, and answers 503. Admitting a batch is contained too, since a panic there failed the other tenants' batches in the same message.
- We went through the node's `go` statements for others that touch a tenant's points or settings. Now contained are the storing of exemplars beside the points, the count of series that relabelling drops, the calls of a query's fan-out, the extract of a tenant's backup, and a restore's replay.
- Applying the log is [A44](a44-a-panic-in-applying-the-log.md).

We did not use `Guard.Run` for writes. It sets aside work that has ended the process, by name, and a write has no name but its tenant's. One doubtful crash would have refused all of a tenant's writes for five minutes.
Nor does a panic get 400, since the input is not known to be invalid, and the sender would drop it.

Nothing checks that a new goroutine is contained. A stack overflow cannot be contained at all.

## What it costs

A deferred call for each batch, which we did not measure. No format changes.

## The tests

`TestAPanicInReadingBackFailsOnlyItsWrite` in `intake` plants a panic for one tenant. Its write gets 503, its neighbour's get 204, and no memory stays taken.

`TestOddHistogramsAndDeltasAreStoredOrRefusedAndCanBeRead` in `test/cluster` sends seeded odd points in seven encodings to a few series and times, so that they are compared with one another.
It then runs 48 queries and both kinds of remote read, before and after sealing. `-odd.seeds` runs more seeds.
