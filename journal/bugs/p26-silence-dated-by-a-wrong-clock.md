# P26: a silence was dated by a clock that had yet to be compared, and muted nothing

Area: Checking the fixes

## How it showed

`tidemark-lab verify --items --faults wrong-date,wrong-date-and-kill,clock-ahead,clock-behind --speed 2 --duration 4m --seed 270204` had a false page. A node started two hours ahead while another was dead.
It acknowledged a silence that it had received 0.4 s after its start, and the silenced alert paged. In the log, the silence began two hours later. It was listed as active all the same.

## The cause

The fix of [K1](k1-pagers-by-a-wrong-clock.md) has a pager's leader refuse changes while its own time is in doubt. But the times in a silence or an alert are filled in by the node that the client asks,
and that one did not look at its doubt. It learned the right time half a second later.

## The fix

The pager's API waits until its node's time is no longer in doubt, for up to 8 s, and otherwise answers 503. That covers listings too, which would show silences and alerts as ended. Reading and deleting the configuration need no time, and do not wait.
Having the leader fill in the times would change what a node sends to it, and would not mend the listings.

## The tests

`TestASilenceIsNotDatedByAClockThatHasYetToBeCompared` in `test/cluster` failed without the fix, with three silences of three beginning two hours late. [The journal of the check](../promise-check-after-the-fixes.md) has the rerun of the seed.

## What it cost

Such requests wait for the first moments after a node's start. A node whose clock is behind its logs answers them with 503, where it listed silences by that clock.

## What failed first

The first tests passed without the fix. They looked for a silence in the state `pending`, but one that was saved at a wrong time is listed as `active`.

## How it was attacked

By reading: a node with only the query role never compared its clock, and would have waited for ever. So this fix needs that of [K16](k16-node-without-replicas.md). The story `roles` has such nodes.

A second reader killed three real nodes and started only two, to see whether the wait could last. The silences were served after 3 s. No clock was wrong in that run.
