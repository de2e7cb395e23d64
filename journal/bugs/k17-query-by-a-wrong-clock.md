# K17: a query that named no time was answered by a wrong clock

Area: Clocks

## How it showed

One node of three was outvoted for being two hours ahead. It answered `up` with nothing, and did not mark that answer. So did a node with only the query role.

## The cause

The default time of a query was the machine's.

## The fix

It is the node's time while the machine's is over 5 s from that. Otherwise it stays the machine's, since the node's time follows a small correction slowly, and would hide points that have just been written.

## The tests

`TestAQueryThatNamesNoTimeIsNotAnsweredByAWrongClock`, on real processes, is the case that showed it, and failed without the fix. It waits for the right answer, since a node has only its own clock for the first second or two after a start.

## What it cost

After a real correction by over 5 s, such queries go by the old time until the step is believed.

## What failed first

Nothing.

## How it was attacked

Not beyond the first case.

A second reader asked in those first seconds, and asked a single node that was behind its logs. Both gave wrong answers, which is [K24](k24-query-by-a-time-in-doubt.md).
