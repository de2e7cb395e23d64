# Which clock to believe

Date: 2027-01-01. Status: current, but the limit on points from the future [has been replaced](judging-the-date.md), and so has [the clock of retention](running-time.md).

**Problem.** A watermark is a time. If a node's clock jumps ahead, every rule finds no data for the minutes that it skipped, and pages. In
[the model](late-data.md) that came before the system, clocks that were stepped 10 minutes ahead for 5 s caused 75,000 false pages.

## Where to stop a jump

- **At the partition.** The plan was that a partition's clock may advance no faster than monotonic time. But after an outage it has to jump, so this needs an exception for every kind of outage. It was not built.
- **At the source.** An intake's time is its wall clock at the start, plus the monotonic time since. A step of the wall clock then changes nothing. This is what runs.

That leaves two cases. A step may be a correction, so it is believed once the senders' timestamps have agreed with it for 30 s; that also works on a single node. And a node may start
with a wrong clock. The leaders hear all intakes' clocks, and one that is far from their median takes no writes.

In `TestFaults`, stepping all clocks 10 minutes ahead for 5 s now gives [no false page and no delay](watermarks.md#does-each-rule-earn-its-place).

## Five more places

We had protected the watermark, and then found that other parts still trusted the wall clock.

| Where | What happened | What it goes by now |
|---|---|---|
| [How long a late page stays firing](paging-after-an-outage.md#a-bug-in-the-hold) | It was taken back before anyone was paged, in 6 of 23 fault runs. | Monotonic time, or the partitions' clock (f97a80b) |
| [When a new rule group begins](scheduling-rules.md#a-groups-first-window) | An `absent` rule fired for 15 minutes in which nothing had been due. | The intake's time (68f2f04) |
| The limit on points from the future | When a clock was corrected 15 minutes forward, the senders that agreed with it were rejected. So they could not confirm it, and lost their points for the ten minutes of the trial. | The later of the two clocks (6f53956) |
| [The date of an intake's loss](alert-simulation.md#bugs-found) | A lone node froze its watermarks for ten minutes. | The last time that the leader heard (b156bd7) |
| The scheduler's memory of where it was | See below. | The partition's clock (34aa09a) |

Retention was careful from the start: a point expires only when both the machine's clock and the partition's say so.

## A node that starts with the wrong date

A single node has nobody to tell it that its date is wrong, and if that is ahead, it pages. All that can be done is to recover when the date is set back.

The partitions' clocks did follow, but nothing above them did. In the scenario `wrong-date`, a new group paged at once for data that was not due. The old groups
waited an hour for their next window, and missed a real breach.

The cure compares no wall clocks. A window is evaluated only behind its own partition's clock, so an evaluated window that is *ahead* of that clock proves that the clock has gone back. The leader then
logs an entry that rewinds the group, and the scheduler forgets what it had learnt. A real node was taken 5 minutes ahead and back, and paged for the next breach and for nothing else.

Senders' clocks are another matter, which [the page on watermarks](watermarks.md#slow-clocks) tells.
