# K10: a node whose clock is slow, but not behind its logs, rejects good points

Area: Clocks

**This bug is fixed.** The sections after the next describe the votes that its fix replaced.

## How it was closed

A point from the future now gets 503 [while no sender confirms the date](../judging-the-date.md). That changed promise S1, on which the argument below rested. The marked test passes unchanged. A sender that looks like a relay can still lose points, which is [a limit](../../docs/guarantees.md#limits-of-a-wrong-date) that the same page argues.

## How it shows

A single node, or a whole cluster, has a clock that is over 10 minutes slow, and has never run with a later date. That happens at a first start, or when the clock stood still while the machine was off. Points get 400, "too far in the future", and senders drop them.

## The cause

Nothing contradicts the clock except the senders, and the node sees just what a sender with a fast clock would show it.

## What is fixed

Such points get 503 wherever the node has any evidence against its clock, or any reason to suspect it.

- **Its date is before 2026,** when there was no Tidemark, as on a machine whose clock has no battery. Lines without a timestamp then get 503 too. The date is fixed in the source, because a build's own is only as right as the machine that made it.
- **It has been restarted,** and the senders' backlogs run past its time: over ten requests that could be stored were ahead, no more agreed, and no intake's senders vouch for the clock. Some do agree, since each backlog begins at just the time at which the clock stopped.
- **It has had nothing but such points** for 30 s, in over ten requests. That used to hold only for a node that is alone, so a cluster lost points without end. It now holds in a cluster too, unless some intake's senders agree with the time. So one bad sender at an idle intake still gets its 400.

## The tests

`TestANodeWhoseDateIsFromBeforeTheReleaseRejectsAndDatesNoPoint` and `TestARestartedNodeRejectsNoPointOfABacklogThatOutrunsItsClock` are on real processes. `TestAClockThatStoodStillWhileEveryNodeWasOffRejectsNoPoint` and `TestAClusterStopsRejectingOnlyIfNoIntakeHasSendersThatAgree` have a fake clock. Each fails without the fix, except that the second was written later, for K30, and not run so.

## What it cost

A sender whose clock is really fast gets 503 after 30 s and ten requests, and then holds its tenant's alerts, for as long as it is the only one that the cluster has had since it was started.

## What is left, and why it must be

`TestANodeAloneWhoseClockHasAlwaysBeenSlowRejectsNoGoodPoint` is the marked test.

In one history a new node is 11 minutes slow, and its first sender is right. In the other the node is right, and the sender is 11 minutes fast. The disk is empty in both, the clock shows the same time, which is after the release, and the request is the same. The second history demands 400, and that the point is not stored ([promise S1](../../test/promises/PROMISES.md)). A 503 until some sender agrees would never end there, so whoever tries a new node with a wrong unit of time would see retries for ever, and no error. So the node gives the 400 first, and the 503 once it has lasted. That is a choice between two harms, and it costs the first history 30 s of points.

The same two histories exist after a restart, until a backlog has shown the mistake, and for a machine that is resumed with a clock that stood still, which shows no restart. They last for as long as some senders share the slow clock, since the others then look like a minority that is fast. And an intake that holds no replica hears no other intake, so only the first of the three rules protects it.

## What failed first

The rule for a restart first counted only requests that were stored. A sender with one bad point in every request would have had 503 for ever, so the good points beside it now count.

## How it was attacked

A second reader found that the rule for a restart gave 503 to a point from the future on a healthy cluster. That is [K30](k30-future-point-after-a-restart.md), and the rule now needs evidence. The test of the date before the release failed with the program from before the fix.
