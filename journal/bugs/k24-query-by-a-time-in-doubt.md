# K24: a query that named no time was answered by a time that was in doubt

Area: Clocks

## How it showed

This was left by the fix of [K17](k17-query-by-a-wrong-clock.md). A node started two hours ahead and was asked at once. It answered with nothing, and called that complete. A single node that knew itself to be two hours behind its logs did the same for as long as that lasted.

## The cause

The query took the node's time, and did not ask whether that was in doubt.

## The fix

Such an answer is marked incomplete, and its warning says why. A node that is ready, and has only yet to compare its clock, first waits for that, so that a query just after an ordinary start is not marked. A node that is not ready does not wait, since it may be cut off. A 503 would have withheld an answer that is nearly always right.

## The tests

`TestNoQueryIsAnsweredByAClockThatHasYetToBeCompared` and `TestAQueryByADateThatIsBehindTheLogsIsMarked`, on real processes, are the cases that showed it. Each failed twice of twice without the fix.

## What it cost

Such a query can take a second or two longer just after a start. On a storage node without an intake that led no partition it took 8 s and was marked, until [K27](k27-a-follower-never-learns-the-time.md) was fixed. A query that names its time is not affected.

## What failed first

Nothing.

## How it was attacked

Not beyond those cases.

A second reader asked a real node with only the query role over and over from its start, two hours ahead, two hours behind and 400 days ahead. Queries that name their time, series and label values were right from the first answer, and a query without a time was right after five seconds. Before an upgrade is finalized that query was still wrong, which is [K26](k26-own-clock-before-finalizing.md).
