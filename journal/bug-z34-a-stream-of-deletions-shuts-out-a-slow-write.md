# Z34: a stream of deletions shuts out a slow write of the same series

It is narrowed, and still open. It is a cost of the fix of [Z19](bug-z19-abandoned-write.md), which we keep, since deleted points that come back are worse than a refusal.

## How it showed

On a fake clock, writes took 600 ms to reach their leader, while their tenant deleted the same metric again and again. A sender that retried after each second got 503 for over 10 s, which breaks promise G16. Nothing is lost, and the write succeeds once the deletions pause. Other tenants' writes are not refused.

## The cause

A deletion waits 250 ms for the writes that are under way. A write that takes longer gets 503 if a deletion of one of its points is called meanwhile. Each retry meets a new deletion.

## The fix

Once a leader has refused a write that was over 250 ms old, the tenant's deletions wait 3 s there, for the next 9 s. The retry then either gets ahead of a deletion, or is clearly later than its call. The rule for refusing is as it was, and nothing is dropped, so a wrong guess still costs only time.

On three real nodes, two clients deleted a metric without a pause. A third wrote it for 25 s, a second after each answer, through a node with a delay to its peers. Each case was run once.

| Delay | Writes taken before | Now |
|---|---|---|
| 200 ms | 0 of 8 | 13 of 15, and no two refused in a row |
| 400 ms | 0 of 5 | 7 of 9, and no two refused in a row |
| 600 ms | 0 of 4 | 1 of 4 |

## What is left

A write that takes over 3 s, with its round trips, can still be refused at every try. The wait cannot grow much, since a deletion has 10 s and may wait twice. A write of any of the tenant's series fares the same if over a MiB of deletions come while it is held up, since the leader [has no room](bug-z33-long-deletions-shut-out-other-series.md) to tell what those name.

A write that overlaps a deletion may be ordered before it, so a leader could leave out the named points and acknowledge the rest. We did not build that. It would help a write that waited at its intake, but not one on a link whose round trip is longer than a deletion lasts. Take a deletion at the leader, and a round trip of 4 s:

- All of the delay is on the way to the leader. The write reached its intake before the call, and its client has gone, so its points must not be stored.
- All of it is on the way back. The write was sent after the 204, so by promises D2 and G1 it must not be acknowledged unless its points are stored.

Each node sees the same messages at the same times of its own monotonic clock. Only 503 is right in both, unless clocks are compared or the deletion lasts longer.

## The tests

`TestAStreamOfDeletionsShutsOutNoFarWriteOfTheirOwnSeries` in `internal/intake` was the marked test, and asserts what it did. It and `TestAStreamOfDeletionsShutsOutNoSlowExemplarOfTheirOwnSeries` fail without the fix. `TestDeletionsWaitLongerForAWhileAfterOneHasOvertakenASlowWrite` in `internal/partition` guards that the longer wait ends, and that a write from before the call is still refused.
`TestAStreamOfDeletionsShutsOutNoWriteOfTheirOwnSeriesThatTakesSeconds` shows what is left, and is marked as expected to fail. The fault run with seed 11, which deletes series, kept its promises with the fix.

## What it cost

For 9 s after such a refusal, each of the tenant's deletions takes 3 s. A node works on two of the tenant's at a time, so more of those that queue can get 503. The slow sender still gets one 503 whenever the 9 s have passed, and at a new leader.

## What failed first

Nothing.

## How it was attacked

A second reader had a deletion that waits 250 ms pass one that waits 3 s, on a fake clock. A write from before either call was refused, and one from after both was not. The slow one is then dated just after the quick one, which can only refuse more. `TestDeletionsThatWaitForDifferentTimesOvertakeEveryWriteFromBeforeTheirCalls` keeps that, and fails if the dates are not kept in order.

The rest they only read, and they ran no real processes. Followers and a new leader date a deletion by the short wait, which is never too early. A deletion that is sent to a leader again keeps its first date, and waits again. The longer wait holds no lock, and no place that another tenant needs, so a tenant can slow only its own deletions.
