# Z34: a stream of deletions shut out a slow write of the same series

Area: Old copies of the catalog, and late calls

The fix of [Z19](z19-abandoned-write.md) caused it, and no release had it. No write is shut out any more, but the bug is open for [one that is stored too late](#what-is-left).

## Known issue

While a tenant keeps deleting series that it still writes, a slow request with one of them can get 503 at its first try. If each try takes seconds, it is then stored only after over 10 s. Nothing is lost. Stop the sender first, or pause between deletions.

## How it showed

On a fake clock, writes took 600 ms to reach their leader, while their tenant deleted the same metric again and again. A sender that retried after each second got 503 for over 10 s, which breaks promise G16. Nothing is lost, and the write succeeds once the deletions pause. Other tenants' writes are not refused.

## The cause

A deletion waits 250 ms for the writes that are under way. A write that takes longer gets 503 if a deletion of one of its points is called meanwhile. Each retry meets a new deletion.

## The fix

Once a leader has refused a write that was over 250 ms old, the tenant's deletions wait longer there: three times the write's age, but from 3 to 9 s. That lasts for three such waits, or [longer for a sender that retries seldom](z37-deletions-shut-out-a-sender-that-retries-seldom.md), and holds for those that are already waiting too. The retry then either gets ahead of a deletion, or is clearly later than its call.
A running node keeps no request for over 9 s, which is why the wait grows no further. The rule for refusing is as it was, and nothing is dropped, so a wrong guess still costs only time.

A deletion of series now has 19 s in place of 10, so that it does not fail for its own wait. A leader's room for recent deletions goes by when it noted them, since their calls can be 9 s older.

On three real nodes, two clients deleted a metric without a pause. A third wrote it, a second after each answer, through a node with a delay to its peers. Each case was run once, for 25 s in the first two columns and 60 s in the last.

| Delay | Writes taken at first | With a fixed wait of 3 s | Now |
|---|---|---|---|
| 200 ms | 0 of 8 | 13 of 15 | Not run |
| 400 ms | 0 of 5 | 7 of 9 | 29 of 31 |
| 600 ms | 0 of 4 | 1 of 4 | 22 of 24 |
| 800 ms | Not run | Not run | 20 of 21 |

Now no two were refused in a row, and the deletions that we printed, which were one client's, all got 204. So did deletions through the node with 600 ms, which took up to 12.9 s.

## What is left

The first try is still refused, and so is one whenever the longer wait has ended, or at a new leader. If each try takes seconds, the two take over the 10 s of promise G16. Deletions that wait for the writes under way [were tried, and taken back](#what-failed-first). Those that always wait for 9 s would have the same cost, for every tenant at all times.

A write that overlaps a deletion may be ordered before it, so a leader could leave out the named points and acknowledge the rest. We did not build that. It would help a write that waited at its intake, but not one on a link whose round trip is longer than a deletion lasts. Take a deletion at the leader, and a round trip of 4 s:

- All of the delay is on the way to the leader. The write reached its intake before the call, and its client has gone, so its points must not be stored.
- All of it is on the way back. The write was sent after the 204, so by promises D2 and G1 it must not be acknowledged unless its points are stored.

Each node sees the same messages at the same times of its own monotonic clock. Only 503 is right in both, unless clocks are compared or the deletion lasts longer.

## The tests

`TestAStreamOfDeletionsShutsOutNoFarWriteOfTheirOwnSeries` in `internal/intake` was the marked test, and asserts what it did. It and `TestAStreamOfDeletionsShutsOutNoSlowExemplarOfTheirOwnSeries` fail without the fix. `TestDeletionsWaitLongerForAWhileAfterOneHasOvertakenASlowWrite` in `internal/partition` guards that the longer wait ends, and that a write from before the call is still refused.
`TestAStreamOfDeletionsShutsOutNoWriteOfTheirOwnSeriesThatTakesSeconds` was marked next, and passes unchanged. It and `TestAStreamOfDeletionsShutsOutNoPointOfTheirOwnSeriesThatTakesSeconds` fail with a fixed wait of 3 s.
`TestDeletionsWaitLongerForASlowerWriteButNotForEver` and `TestLongDeletionsThatHaveWaitedLongestAreStillToldApart` are in `internal/partition`. The longer time for a deletion has no test but the run above. The fault run with seed 11, which deletes series, kept its promises with the fix.
`TestAWriteThatTakesSecondsIsTakenInTimeDuringDeletionsOfItsSeries` shows what is left, and is marked as expected to fail.

## What it cost

For 9 to 27 s after such a refusal, each of the tenant's deletions takes from 3 to 9 s. One write that has waited for 3 s at a paused node is enough for the longest. A node works on two of the tenant's at a time, so more of those that queue can get 503.
A deletion of series whose partition has no majority gets its 503 after 19 s. A node of an earlier build still gives it 10 s, so there it can get 503 for the wait.

## What failed first

A fixed wait of 3 s, for 9 s. A write that took longer with its round trips was still refused at every try.

For what is left, a leader asked every intake to answer once the tenant's open writes had ended, and waited for that for up to 9 s, but not for a silent intake. The commit is "intake: try having a deletion wait for the writes that intakes have under way", and the next takes it back.
The marked test passed. But on three real nodes, one client that had stopped halfway through a write of another metric then held up every deletion of its tenant. Each figure is of three deletions in one run.

| | A deletion takes | With the attempt |
|---|---|---|
| No fault | 0.3 s | 0.3 s |
| One node has been paused for 4 s | 0.3 s | 0.3 s |
| One upload has stalled | 0.3 s | 9.05 s |

A node works on two of a tenant's deletions at a time, and lets others wait for only 10 s, so a tenant with one slow sender would get 503 for those that queue. An intake could leave out the writes that it has decoded and that have no such series. It cannot do so for one whose body is still to come, which may or may not have one: the deletion must wait for both, or overtake both.
A write at a silent intake was not waited for either, so the promise would still not have been kept for all. The attempt also cost every write a lock that all of a node's writes share, and each deletion a call from each of its partitions to each intake. Four tests in `internal/intake` that have a deletion pass a write failed, and would have had to be rewritten.

## How it was attacked

A second reader attacked the fixed wait. They had a deletion that waits 250 ms pass one that waits 3 s, on a fake clock. A write from before either call was refused, and one from after both was not. The slow one is then dated just after the quick one, which can only refuse more. `TestDeletionsThatWaitForDifferentTimesOvertakeEveryWriteFromBeforeTheirCalls` keeps that, and fails if the dates are not kept in order.

The rest they only read, and they ran no real processes. Followers and a new leader date a deletion by the short wait, which is never too early. A deletion that is sent to a leader again keeps its first date, and waits again. The longer wait holds no lock, and no place that another tenant needs, so a tenant can slow only its own deletions.

Another attacked the wait that grows, and found [Z37](z37-deletions-shut-out-a-sender-that-retries-seldom.md), and that promise G16 is still broken. On a fake clock they had up to 60 clients delete at once with selectors of 45 KiB, and up to 20 with 600 KiB. Of eight far writes of other series, only the first was refused each time.
They also ran one real node of 755861b2 with two of this build, and left a write at a paused node of each kind. It got 503, and the point stayed deleted. The next deletions took up to 9.3 s, and got 204 through either build.
