# K19: a wrong date that no sender contradicts is believed in the end

Area: Clocks

## How the rest was fixed

`timeline.Grace` is gone, so no stop or step of over a minute counts towards a point's age. A partition without a clock, such as one that was reset, is told of the cluster's leaps in its first tick, from cluster version 11 on.
`TestAStepForwardsExpiresNoPointEarly` and `TestAPartitionThatIsResetUnderAWrongDateKnowsOfTheLeap` fail without that. The cost is that expired points stay longer by the length of each stop.

The next two sections are from before, when points expired up to 15 minutes early and a reset partition believed a wrong date.

## Two histories

A node starts with a date 14 minutes after its logs', and its senders share that date. In the first history all were off for that long, and promise D8 demands that the points which have expired meanwhile be hidden. In the second they were off for a second, and those points must stay. `timeline.Grace` chooses the first for up to 15 minutes. Without it no point would go early, but D8 would have to allow for every short stop.
`TestAStepForwardsExpiresNoPointEarly` is the marked test. The second reader showed that one answer can serve both, so this can be fixed.

The reset has no twin, since other partitions know of the leap. It has not been run. A fix would have the reset partition begin with their leaps, which changes what `recover` writes.

## The second reader's verdict

An outside test of the fixes to the clocks read the two histories. Not agreed: the evidence is the same, but the answers need not differ, since D8 already says that long stops do not count towards a point's age and names no length, so keeping the points 14 minutes longer serves both histories at the price of one word in D8 and a sentence in docs/storage.md ("as soon as"). The 15 minutes are a choice (timeline.Grace); the pair covers only a restart whose senders share the date, not a step while the node runs (monotonic time shows that there was no stop), senders that keep the true time, or the reset partition.

## As it was closed

**What was left of this bug had been settled,** as a [limit](../../docs/guarantees.md#limits-of-a-wrong-date). The sections after the next describe the probation that [running time](../running-time.md) replaced.

## How it was settled

Points are now hidden and refused by the time that the cluster has run, which fixes the marked test's case. Each remaining effect has a twin history with a right clock, the same disk and the same requests.

| Effect | Its twin | What the twin demands |
|---|---|---|
| A date that is ahead for a whole retention, and that senders share, expires points of the true time | A true stop | Points from before a stop must expire some day. |
| It ends silences, and turns tokens away | A true stop | A silence that stayed would mute a real page, and the token has expired. |
| A date that is behind revives tokens | A wrong date that is set right | Refusing them would lock out every sender. |
| A hold after a correction skips windows | An old date that is set right | Evaluating them would page for the past. |
| A slow node rejects a sender that also has points of the node's time | A relay with one fast agent | A 503 would stop the relay's good points. |

`TestADateThatStaysForAWholeRetentionIsBelieved`, `TestATokenGoesByAWrongDateButGetsNo401ForIt` and `TestAFastAgentDoesNotStopTheQueueThatItShares` assert the limits on points and tokens. Those on silences and windows are known by reading. Ordinary use meets none, since each needs most nodes' clocks to be wrong.

Second reading: agreed for the five rows, whose twins hold. The rows on silences and windows have no test. Two more cases had been counted in, but have no twin, and so are no limits. A date that no sender shares was believed too, which is [fixed](k13-wrong-date-for-six-hours.md). A backlog that is spread over many nodes is [K372](k372-a-backlog-over-many-slow-nodes.md), also fixed. The fifth row [has since been widened](../judging-the-date.md#what-cannot-be-told-apart), with a reading of its own.

## How it showed

A single node, or a whole cluster, has a wrong date, and most of its senders share it. If the date was ahead for six hours, points were dropped by it.

## The cause

The nodes have no other witnesses to the time than each other, their logs and their senders. We had concluded that nothing could be done. But to hide a point and to drop it are two acts, and only the first is promised for the moment of its expiry.

## The fix

Each partition keeps a timeline: the steps of over 15 minutes that its clock has made. A point is hidden by the date, as before. It is dropped only once the partition has *run* for its whole retention since the time that it bears, which no such step can hasten. So the points come back when the date is set right, however long it was wrong, unless they would have expired by then anyway.

The timeline follows from the log, and is in the snapshot. A record on each node would not have done, since a node that joins under the wrong date has none, and may come to lead.

## The tests

`TestALeapDropsNoPointBeforeItsRetentionHasBeenRunThrough` leaps by 31 days, seals and merges, and sets the date right. It fails without the fix. `TestATimelineCountsOnlyTheTimeThatItRanThrough` and `TestASnapshotKeepsTheLeapsOfTheClockOnceEveryNodeCanReadThem` were written with it. No test has real processes, since those would have to run for six hours.

## What it cost

After a true stop, expired points keep their space for longer by the length of the stop, or by one retention at most. Nothing was written meanwhile, so the disk holds no more than before the stop. An old date that was believed and then corrected counts as a stop too, and there it can come to hold twice as much. The snapshot has a new field from cluster version 4. Before that, a restart or a new replica may forget a step.

## What is left, and why it must be

`TestALeapThatEverySenderSharesHidesAndRefusesNoPoint` is the marked test. The other effects were found by reading.

Take two histories of a node with a retention of 15 days. In the first it is off for 31 days. In the second it is off for a second, and it and its senders then have a date that is 31 days ahead. Its disk, its clocks and every request are the same in both, so it must act alike. The build's date and the stored points bound the time only from below, and monotonic time starts anew with the machine. No waiting helps, since the two stay the same for as long as the date stays wrong.

- **Older points are hidden.** In the first history they must be, by [promise D8](../../test/promises/PROMISES.md). To mark the answers instead would stop every rule that reads so far back, for a whole retention, after each true stop.
- **Points from before the leap get 400,** as from a sender whose clock is right. In the first history they are beyond the retention, and a 503 would have their sender repeat them for ever, with all its newer points behind them.
- **Silences end, and tokens expire.** In the first history a silence that stayed would mute a real page.
- If the date is then set right, and a tenant is soon held for as long as the date was ahead, the rules skip some of that hold's windows.

A date that is *behind* is the mirror. A node whose date was wrong and is set right looks just like one whose date was right and is set back. So once the senders agree, or after 10 minutes without any, tokens that had expired work again. In the first of those histories they have not expired, and refusing them would lock out every sender.

Only a witness from outside, such as an operator who confirms each leap, could tell the histories apart.

## What failed first

Nothing that we built. On paper, a second clock that never leaps would have kept points longer by the sum of all stops, for ever.

## How it was attacked

A second reader saw the first test fail without the fix, and found no way round the two histories. By reading, a step of up to 15 minutes does count as time that was run through, and so drops points that much early. This page had said that no date could. Many such steps add up, but `TestSmallLeapsAddUp` shows that the node's own time then holds the drop back, for six hours.
